package io.stowage.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.link.SilentWorkerException;
import io.stowage.protocol.link.TaskFaultException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SenderCallsTest {
  private static final WorkerId SENDER = new WorkerId("sender");
  private static final WorkerId OTHER = new WorkerId("other");
  private static final TaskOutput OUTPUT =
      new TaskOutput(1, SENDER, RoutingInterval.ALL, DataSize.ZERO);

  private final AtomicLong seconds = new AtomicLong();
  private final SenderCalls calls = new SenderCalls(() -> TimeUnit.SECONDS.toNanos(seconds.get()));
  private Runnable onTry = () -> {};
  private RuntimeException failure = new SilentWorkerException(SENDER);

  /** Each try takes three seconds. */
  private CompletableFuture<String> callSenderThatWakesAt(long second) {
    return calls.call(
        OUTPUT,
        onSend -> {
          onSend.run();
          onTry.run();
          return seconds.addAndGet(3) >= second
              ? CompletableFuture.completedFuture("rows")
              : CompletableFuture.failedFuture(failure);
        });
  }

  private void move(int from, int to, WorkerId worker) {
    calls.redirect(new Redirection(0, List.of(new Redirection.Move(from, to, worker)), List.of()));
  }

  @Test
  void receiversThatHaveJustStartedWaitOnlyForNews() {
    assertThat(callSenderThatWakesAt(5)).isCompletedExceptionally();
    assertThat(seconds).hasValue(3);
  }

  @Test
  void thoseThatHaveRunForLongerThanThePauseOutlastIt() {
    seconds.set(10);

    assertThat(callSenderThatWakesAt(19).join()).isEqualTo("rows");
  }

  @Test
  void noneWaitsForLongerThanFifteenSecondsWithoutNews() {
    seconds.set(3600);

    assertThatThrownBy(callSenderThatWakesAt(9999)::join)
        .hasCauseInstanceOf(SilentWorkerException.class);
    assertThat(seconds).hasValue(3615);
  }

  @Test
  void aSenderThatIsKnownToBeAbsentIsAwaited() {
    failure = TaskFaultException.lost(SENDER, "is down", null);
    onTry = () -> calls.redirect(new Redirection(0, List.of(), List.of(SENDER)));

    assertThat(callSenderThatWakesAt(18).join()).isEqualTo("rows");
  }

  @Test
  void aMoveEndsTheCallsThatCanFollowIt() {
    var underWay = new CompletableFuture<String>();
    var result =
        calls.callUnlessMoved(
            List.of(OUTPUT),
            onSend -> {
              onSend.run();
              return underWay;
            });
    assertThat(calls.awaitedSenders()).isEmpty();
    seconds.set(1);
    assertThat(calls.awaitedSenders()).containsExactly(SENDER);

    move(1, 2, OTHER);

    assertThat(result.join()).isEmpty();
    assertThat(underWay).isCancelled();
    assertThat(calls.awaitedSenders()).isEmpty();
  }

  @Test
  void anOutputMayMoveOnAndBack() {
    move(1, 2, OTHER);
    move(2, 3, OTHER);
    assertThat(calls.placeOf(OUTPUT).task()).isEqualTo(3);

    move(3, 1, SENDER);
    assertThat(calls.placeOf(OUTPUT)).isEqualTo(OUTPUT);
  }

  @Test
  void otherFailuresAndCancellationEndTheCall() {
    seconds.set(10);
    assertThat(
            calls.call(
                OUTPUT, _ -> CompletableFuture.failedFuture(TaskFaultException.dropped(SENDER, 1))))
        .isCompletedExceptionally();

    var underWay = new CompletableFuture<String>();
    calls.call(OUTPUT, _ -> underWay).cancel(false);
    assertThat(underWay).isCancelled();
  }
}
