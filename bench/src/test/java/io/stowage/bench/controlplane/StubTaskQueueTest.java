package io.stowage.bench.controlplane;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StubTaskQueueTest {
  @Test
  void tasksWaitForACoreAndTheAnswerForTheRoundTrip() {
    var now = new AtomicLong();
    var queue = new StubTaskQueue(new StubPace(2, 1, Duration.ofNanos(5)).slowedBy(10), now::get);

    assertThat(queue.enqueue(List.of(10L, 30L, 10L))).hasNanos(305);
    now.set(150);
    assertThat(queue.load().tasksPerCore()).isEqualTo(1);
    assertThat(queue.enqueue(List.of(1L))).hasNanos(65);
  }
}
