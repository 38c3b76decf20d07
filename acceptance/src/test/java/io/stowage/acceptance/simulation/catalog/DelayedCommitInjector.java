package io.stowage.acceptance.simulation.catalog;

import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Delays a Commit until just after another coordinator has taken its job over. Random delays hardly
 * ever deliver a Commit between a takeover and the new owner's Begin, where only the takeover's
 * fencing can reject it.
 */
public final class DelayedCommitInjector {
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(30);
  private static final Duration SOONEST = Duration.ofNanos(1000);
  private static final Duration LATEST = Duration.ofMillis(100);

  private record DelayedCommit(long job, Runnable delivery) {}

  private final SimulationEventLoop simulation;
  private final List<LongConsumer> waiting = new ArrayList<>();
  private final List<DelayedCommit> held = new ArrayList<>();

  DelayedCommitInjector(SimulationEventLoop simulation) {
    this.simulation = simulation;
  }

  /**
   * Delays the next Commit, and passes its job's id to the callback, so that the job's coordinator
   * can be killed.
   */
  public void delayNextCommit(LongConsumer onDelayed) {
    waiting.add(onDelayed);
  }

  void deliverOrDelay(CatalogRequest<?> request, Runnable delivery) {
    if (request instanceof JobCatalogCommand.Commit commit
        && !waiting.isEmpty()
        && !simulation.faultsHaveEnded()) {
      DelayedCommit caught = new DelayedCommit(commit.job(), delivery);
      held.add(caught);
      simulation.after(LONGEST_HOLD, () -> release(caught));
      LongConsumer onDelayed = waiting.removeFirst();
      simulation.after(Duration.ZERO, () -> onDelayed.accept(commit.job()));
    } else {
      delivery.run();
    }
  }

  void takenOver(long job) {
    for (DelayedCommit commit : held) {
      if (commit.job() == job) {
        simulation.count("commit delivered just after a takeover");
        simulation.after(simulation.between(SOONEST, LATEST), () -> release(commit));
      }
    }
  }

  private void release(DelayedCommit commit) {
    if (held.remove(commit)) {
      commit.delivery().run();
    }
  }
}
