package io.stowage.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApi;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobComplaintsTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final long INCARNATION = 7;

  private final JobComplaints list = new JobComplaints();
  private long attempts;

  @Test
  void oneAttemptIsNotEnough() {
    list.report(A, INCARNATION, 1);
    list.report(A, INCARNATION, 1);
    assertThat(listed()).isEmpty();

    list.report(A, INCARNATION, 2);
    assertThat(listed()).containsExactly(A);
  }

  @Test
  void theWorkerThatMostAttemptsGaveUpComesFirst() {
    giveUp(A, 2);
    giveUp(B, 3);
    assertThat(listed()).containsExactly(B, A);
  }

  @Test
  void aWorkerThatFailsAgainIsLeftOutForLonger() {
    giveUp(A, 2);
    assertThat(heartbeatsUntilTriedAgain()).isEqualTo(60);
    giveUp(A, 2);
    assertThat(heartbeatsUntilTriedAgain()).isEqualTo(120);

    for (int i = 0; i < JobComplaints.FIRST_HEARTBEATS; i++) {
      list.heartbeat(A);
    }
    giveUp(A, 2);
    assertThat(heartbeatsUntilTriedAgain()).isEqualTo(60);
  }

  @Test
  void aRestartedWorkerStartsAfresh() {
    giveUp(A, 2);
    assertThat(list.listed(_ -> INCARNATION + 1)).isEmpty();
  }

  @Test
  void aWorkerIsTakenBackSoonAfterItsLinksWorkAndLaterAfterARelapse() {
    cutOff();
    probe(10, false);
    assertThat(listed()).containsExactly(A);
    probe(JobComplaints.FIRST_PROBES, true);
    assertThat(listed()).isEmpty();

    cutOff();
    probe(4 * JobComplaints.FIRST_PROBES - 1, true);
    assertThat(listed()).containsExactly(A);
    probe(1, true);
    assertThat(listed()).isEmpty();
  }

  @Test
  void pingsDoNotClearAWorkerThatHasDeclinedOrHung() {
    giveUp(A, 2);
    probe(100, true);
    assertThat(listed()).containsExactly(A);
  }

  private void cutOff() {
    list.reportCutOff(A, INCARNATION, ++attempts, Map.of(B, List.of(A)));
    list.reportCutOff(A, INCARNATION, ++attempts, Map.of());
  }

  /** The coordinator itself always reaches both. */
  private void probe(int times, boolean linkWorks) {
    var worker =
        (WorkerApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {WorkerApi.class},
                (_, method, _) ->
                    linkWorks || method.getName().equals("renew")
                        ? CompletableFuture.allOf()
                        : CompletableFuture.failedFuture(new IOException("no answer")));
    IntStream.range(0, times).forEach(_ -> list.probe(_ -> worker));
  }

  private void giveUp(WorkerId worker, int times) {
    for (int i = 0; i < times; i++) {
      list.report(worker, INCARNATION, ++attempts);
    }
  }

  private int heartbeatsUntilTriedAgain() {
    int heartbeats = 0;
    for (; !listed().isEmpty(); heartbeats++) {
      list.heartbeat(A);
    }
    return heartbeats;
  }

  private List<WorkerId> listed() {
    return list.listed(_ -> INCARNATION);
  }
}
