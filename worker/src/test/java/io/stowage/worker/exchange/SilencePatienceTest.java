package io.stowage.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.SilentWorkerException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SilencePatienceTest {
  private final AtomicLong seconds = new AtomicLong();
  private final AtomicInteger tries = new AtomicInteger();
  private final SilencePatience patience =
      new SilencePatience(() -> TimeUnit.SECONDS.toNanos(seconds.get()));

  /** Each try takes three seconds. */
  private CompletableFuture<String> callSenderThatWakesAt(long second) {
    return patience.call(
        () -> {
          tries.incrementAndGet();
          return seconds.addAndGet(3) >= second
              ? CompletableFuture.completedFuture("rows")
              : CompletableFuture.failedFuture(new SilentWorkerException(new WorkerId("w")));
        });
  }

  @Test
  void receiversThatHaveJustStartedGiveUpAtOnce() {
    assertThat(callSenderThatWakesAt(5)).isCompletedExceptionally();
    assertThat(tries).hasValue(1);
  }

  @Test
  void thoseThatHaveRunForLongerThanThePauseOutlastIt() {
    seconds.set(10);
    assertThat(callSenderThatWakesAt(19).join()).isEqualTo("rows");
  }

  @Test
  void noneWaitsForLongerThanFifteenSeconds() {
    seconds.set(3600);
    assertThatThrownBy(callSenderThatWakesAt(9999)::join)
        .hasCauseInstanceOf(SilentWorkerException.class);
    assertThat(seconds).hasValue(3615);
  }

  @Test
  void otherFailuresAndCancellationEndTheCall() {
    seconds.set(10);
    assertThat(patience.call(() -> CompletableFuture.failedFuture(new IllegalStateException())))
        .isCompletedExceptionally();
    var underWay = new CompletableFuture<String>();
    patience.call(() -> underWay).cancel(false);
    assertThat(underWay).isCancelled();
  }
}
