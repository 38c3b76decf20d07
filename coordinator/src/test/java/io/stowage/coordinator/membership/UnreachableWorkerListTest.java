package io.stowage.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.WorkerId;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreachableWorkerListTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final long INCARNATION = 7;

  private final UnreachableWorkerList list = new UnreachableWorkerList();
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

    for (int i = 0; i < UnreachableWorkerList.FIRST_HEARTBEATS; i++) {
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
