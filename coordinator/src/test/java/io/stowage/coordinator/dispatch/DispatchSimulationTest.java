package io.stowage.coordinator.dispatch;

import static io.stowage.coordinator.dispatch.SimulatedFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A fault costs the work that was on that worker, and nothing else. */
final class DispatchSimulationTest {
  private static final int SEEDS = Integer.getInteger("dispatch.seeds", 300);

  @Test
  void noFinishedTaskIsRunAgainWhileItsOutputCanBeRead() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var fleet =
          new SimulatedFleet(random.nextInt(5, 13), random.nextLong(SECOND / 5, 2 * SECOND));
      injectFaults(fleet, random, random.nextLong(2 * SECOND, 20 * SECOND), 30);

      assertThatCode(() -> fleet.runJob(random.nextInt(1, 5), random.nextInt(1, 40)))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void noReaderGivesUpForASendersFault() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var fleet =
          new SimulatedFleet(random.nextInt(5, 13), random.nextLong(SECOND / 5, 2 * SECOND));
      fleet.patience = 3 * SECOND;
      injectFaults(fleet, random, random.nextLong(2 * SECOND, 20 * SECOND), 30);
      assertThatCode(() -> fleet.runJob(random.nextInt(2, 5), random.nextInt(1, 40)))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
      assertThat(fleet.failedFetches).as("seed %d", seed).isZero();
    }
  }

  @Test
  void noFinishedTaskIsRunAgainAmongWorkersWhoseSpeedsAndQueuesChange() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var fleet =
          new SimulatedFleet(random.nextInt(5, 13), random.nextLong(SECOND / 5, 2 * SECOND));
      fleet.surrenders = true;
      injectFaults(fleet, random, random.nextLong(2 * SECOND, 20 * SECOND), 30);
      for (int i = 0; i < 30; i++) {
        SimulatedFleet.Node node = fleet.nodes.get(random.nextInt(fleet.nodes.size()));
        fleet.after(
            random.nextLong(60 * SECOND),
            () -> {
              node.slowness = random.nextBoolean() ? 1 : random.nextInt(2, 10);
              node.sendingTime = (node.slowness - 1) * SECOND;
              node.queue = random.nextExponential();
            });
      }
      if (random.nextBoolean()) {
        fleet.nodes.getFirst().unreached.add(fleet.nodes.getLast());
      }

      assertThatCode(() -> fleet.runJob(random.nextInt(1, 5), random.nextInt(1, 80)))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  /** At most two workers have a fault at a time. */
  private static void injectFaults(
      SimulatedFleet fleet, SplittableRandom random, long gap, int count) {
    for (int i = 0; i < count; i++) {
      fleet.after(
          i * gap + random.nextLong(gap),
          () -> {
            SimulatedFleet.Node node = fleet.nodes.get(random.nextInt(fleet.nodes.size()));
            long time = random.nextLong(SECOND / 2, 10 * SECOND);
            if (node.isWell() && fleet.nodes.stream().filter(it -> !it.isWell()).count() < 2) {
              switch (random.nextInt(4)) {
                case 0 -> node.pause(time);
                case 1 -> node.seemSilent(time);
                case 2 -> node.stop(random.nextLong(5 * SECOND), time);
                default -> node.crash(time);
              }
            }
          });
    }
  }

  @Test
  void aJobDoesNotWaitForAPausedWorker() throws InterruptedException {
    var fleet = new SimulatedFleet(12, SECOND);
    fleet.after(5 * SECOND / 2, () -> fleet.nodes.getFirst().pause(100 * SECOND));

    fleet.runJob(3, 24);

    assertThat(fleet.nanos()).isLessThan(15 * SECOND);
  }

  @Test
  void aJobDoesNotWaitForASlowSender() throws InterruptedException {
    var fleet = new SimulatedFleet(12, SECOND);
    SimulatedFleet.Node sender = fleet.nodes.getFirst();
    sender.sendingTime = 100 * SECOND;
    fleet.after(2 * SECOND, () -> sender.slowness = 10);

    fleet.runJob(2, 24);

    assertThat(fleet.nanos()).isLessThan(12 * SECOND);
    assertThat(fleet.launches).filteredOn(launch -> launch.share().stage() == 0).hasSize(24 + 2);
  }

  @Test
  void theOutputsOfAWorkerThatReturnsStillCount() throws InterruptedException {
    var fleet = new SimulatedFleet(6, 10 * SECOND);
    fleet.after(12 * SECOND, () -> fleet.nodes.getFirst().pause(3 * SECOND));

    fleet.runJob(2, 6);

    assertThat(fleet.nanos()).isLessThan(24 * SECOND);
  }

  @Test
  void aCrashRepeatsOnlyThatWorkersTasksAndEachOnAnotherWorker() throws InterruptedException {
    var fleet = new SimulatedFleet(12, SECOND);
    SimulatedFleet.Node victim = fleet.nodes.getFirst();
    fleet.after(9 * SECOND / 2, () -> victim.crash(100 * SECOND));

    fleet.runJob(2, 48);

    assertThat(fleet.launches)
        .filteredOn(launch -> launch.share().stage() == 0 && launch.at() > 0)
        .hasSize(4)
        .map(SimulatedFleet.Launch::worker)
        .doesNotHaveDuplicates();
  }

  @Test
  void aJobOutlivesMoreRestartsThanThereAreWorkers() throws InterruptedException {
    var fleet = new SimulatedFleet(4, SECOND);
    for (int i = 0; i < 100; i++) {
      SimulatedFleet.Node node = fleet.nodes.get(i % 4);
      fleet.after((i + 1) * SECOND * 10, () -> node.stop(SECOND, 2 * SECOND));
    }

    fleet.runJob(1, 200);

    assertThat(fleet.launches)
        .anyMatch(
            launch ->
                launch.at() > 20 * SECOND && launch.worker().equals(fleet.nodes.getFirst().id));
  }
}
