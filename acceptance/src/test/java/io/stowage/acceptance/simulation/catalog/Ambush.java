package io.stowage.acceptance.simulation.catalog;

import io.stowage.acceptance.simulation.machine.World;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Delays a Commit until just after another coordinator has taken its job over. Random delays hardly
 * ever deliver a Commit between a takeover and the new owner's Begin, where only the takeover's
 * fencing can reject it.
 */
public final class Ambush {
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(30);
  private static final Duration SOONEST = Duration.ofNanos(1000);
  private static final Duration LATEST = Duration.ofMillis(100);

  private record Held(long job, Runnable delivery) {}

  private final World world;
  private final List<LongConsumer> waiting = new ArrayList<>();
  private final List<Held> held = new ArrayList<>();

  Ambush(World world) {
    this.world = world;
  }

  /**
   * Delays the next Commit, and passes its job's id to the callback, so that the job's coordinator
   * can be killed.
   */
  public void lay(LongConsumer onSprung) {
    waiting.add(onSprung);
  }

  void pass(Request<?> request, Runnable delivery) {
    if (request instanceof JobCommand.Commit commit && !waiting.isEmpty() && !world.isCalm()) {
      Held caught = new Held(commit.job(), delivery);
      held.add(caught);
      world.after(LONGEST_HOLD, () -> release(caught));
      LongConsumer onSprung = waiting.removeFirst();
      world.after(Duration.ZERO, () -> onSprung.accept(commit.job()));
    } else {
      delivery.run();
    }
  }

  void takenOver(long job) {
    for (Held commit : held) {
      if (commit.job() == job) {
        world.count("commit delivered just after a takeover");
        world.after(world.between(SOONEST, LATEST), () -> release(commit));
      }
    }
  }

  private void release(Held commit) {
    if (held.remove(commit)) {
      commit.delivery().run();
    }
  }
}
