package io.stowage.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.protocol.engine.ExecutionEngine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class TaskSlotPoolTest {
  @Test
  void aSideQueryRunsWhileJobsHoldEverySlot() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (TaskSlotPool slots = new TaskSlotPool("test", 1)) {
      slots.of(1).execute(release::join);
      var job = CompletableFuture.runAsync(() -> {}, slots.of(2));
      var look =
          CompletableFuture.runAsync(() -> {}, slots.of(ExecutionEngine.FIRST_UNLISTED_ATTEMPT));
      assertThat(look).succeedsWithin(Duration.ofSeconds(30));
      assertThat(job).isNotDone();
      release.complete(null);
    }
  }

  @Test
  void anAttemptThatHasWaitedLongRunsBesideOneThatHoldsEverySlot() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (TaskSlotPool slots = new TaskSlotPool("test", 1)) {
      CompletableFuture<Void> holding = new CompletableFuture<>();
      slots
          .of(1)
          .execute(
              () -> {
                holding.complete(null);
                release.join();
              });
      holding.join();
      var own = CompletableFuture.runAsync(() -> {}, slots.of(1));
      var first = CompletableFuture.runAsync(() -> {}, slots.of(2));
      var second = CompletableFuture.runAsync(() -> {}, slots.of(2));
      slots.relieveStarvedAttempts();
      assertThat(first).isNotDone();
      slots.relieveStarvedAttempts();
      assertThat(CompletableFuture.allOf(first, second)).succeedsWithin(Duration.ofSeconds(30));
      assertThat(own).isNotDone();
      release.complete(null);
    }
  }

  @Test
  void aUserWhoHasNoThreadRunsBesideOneWhoHoldsEverySlotAndExtraThread() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    Semaphore started = new Semaphore(0);
    try (TaskSlotPool slots = new TaskSlotPool("test", 1)) {
      for (int attempt = 1; attempt <= 8; attempt++) {
        slots
            .of(attempt, "ann")
            .execute(
                () -> {
                  started.release();
                  release.join();
                });
      }
      started.acquireUninterruptibly();
      slots.relieveStarvedAttempts();
      slots.relieveStarvedAttempts();
      started.acquireUninterruptibly();
      var other = CompletableFuture.runAsync(() -> {}, slots.of(9, "bob"));
      slots.relieveStarvedAttempts();
      try {
        assertThat(other).succeedsWithin(Duration.ofSeconds(30));
        assertThat(started.availablePermits()).isZero();
      } finally {
        release.complete(null);
      }
    }
  }

  @Test
  void aSideQueryRunsWhileOthersHaveTasksThatDoNotEnd() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    long first = ExecutionEngine.FIRST_UNLISTED_ATTEMPT;
    try (TaskSlotPool slots = new TaskSlotPool("test", 1)) {
      for (int task = 0; task < 100; task++) {
        slots.of(first + task % 44).execute(release::join);
      }
      assertThat(CompletableFuture.runAsync(() -> {}, slots.of(first + 44)))
          .succeedsWithin(Duration.ofSeconds(30));
      release.complete(null);
    }
  }
}
