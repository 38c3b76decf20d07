package io.stowage.scheduler;

import static io.stowage.scheduler.UnevenFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.scheduler.Facts.Condition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a job waits for can be had from another worker, in about a healthy one's time. */
final class UnevenFleetTest {
  private static final int TASKS_PER_WORKER = 8;

  /** Heartbeats are off by up to a fifth, and show queues that delay nothing. */
  private static UnevenFleet noisyFleet(int workers, long seed) {
    var fleet = new UnevenFleet(workers, seed);
    for (UnevenFleet.Node node : fleet.nodes) {
      node.reported =
          new Condition(1, fleet.random.nextDouble(0.8, 1.2), fleet.random.nextDouble(1.5), false);
    }
    return fleet;
  }

  private static void slowDown(UnevenFleet.Node node, boolean isLagging) {
    node.speed = 0.25;
    node.reported = new Condition(1, node.reported.speed() / 4, node.reported.queue(), isLagging);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threeInAHundredAtAQuarterOfTheSpeedCostAFifthAtMost(boolean areLagging) {
    long equal = new UnevenFleet(1000, 0).runJob(2, TASKS_PER_WORKER, SECOND / 4);
    for (int seed = 0; seed < Integer.getInteger("scheduler.seeds", 3); seed++) {
      UnevenFleet fleet = noisyFleet(1000, seed);
      fleet
          .random
          .ints(0, 1000)
          .distinct()
          .limit(30)
          .boxed()
          .toList()
          .forEach(i -> slowDown(fleet.nodes.get(i), areLagging));

      long time = fleet.runJob(2, TASKS_PER_WORKER, SECOND / 4);

      assertThat((double) time / equal).as("seed %d", seed).isLessThanOrEqualTo(1.2);
      assertThat((double) fleet.hedgedTime / fleet.neededTime).isLessThan(0.01);
    }
  }

  @Test
  void tasksAreEvenedOutAtOnceThoughTheirTimesAreGuessedFarTooLow() {
    UnevenFleet fleet = noisyFleet(1000, 1);
    fleet.guessedShare = 0.2;
    for (int i = 0; i < 1000; i += 33) {
      slowDown(fleet.nodes.get(i), true);
    }

    fleet.runJob(1, TASKS_PER_WORKER, SECOND / 4);

    assertThat(fleet.recalledTasks).isZero();
    assertThat(fleet.nodes).allMatch(node -> node.startedTasks <= TASKS_PER_WORKER + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {SECOND / 100, SECOND / 4, 3 * SECOND})
  void equalWorkersRepeatNothingHoweverTheirHeartbeatsDiffer(long taskTime) {
    UnevenFleet fleet = noisyFleet(100, 1);

    long time = fleet.runJob(3, TASKS_PER_WORKER, taskTime);

    assertThat(fleet.hedgedTime + fleet.recalledTasks).isZero();
    assertThat((double) time).isLessThan(1.1 * 3 * TASKS_PER_WORKER * taskTime);
  }

  @Test
  void aShortStageCostsOneMessageForEachWorker() {
    UnevenFleet fleet = noisyFleet(50, 1);

    fleet.runJob(1, TASKS_PER_WORKER, SECOND / 10);

    assertThat(fleet.sentMessages).isEqualTo(50);
  }

  @Test
  void aLaggingWorkerGetsNothing() {
    UnevenFleet fleet = noisyFleet(20, 1);
    slowDown(fleet.nodes.getFirst(), true);

    fleet.runJob(2, 2, SECOND / 100);

    assertThat(fleet.nodes.getFirst().startedTasks).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatNobodyKnowsToBeSlowIsRelieved(boolean sharesWork) {
    UnevenFleet fleet = noisyFleet(20, 1);
    fleet.sharesWork = sharesWork;
    fleet.nodes.getFirst().speed = 0.25;

    assertThat(fleet.runJob(1, 16, SECOND)).isLessThan(24 * SECOND);
  }

  @Test
  void aTaskIsHedgedAsSoonAsItsWorkerIsKnownToBeSlow() {
    UnevenFleet fleet = new UnevenFleet(20, 1);
    UnevenFleet.Node slow = fleet.nodes.getFirst();
    slow.speed = 0.1;
    fleet.after(SECOND, () -> slow.reported = new Condition(1, 0.1, 0, true));

    assertThat(fleet.runJob(1, 1, 10 * SECOND)).isLessThan(23 * SECOND);
  }

  @Test
  void anOnlyTaskThatWaitsBehindOtherJobsIsRecalled() {
    UnevenFleet fleet = new UnevenFleet(20, 1);
    fleet.nodes.getFirst().otherJobs = 2;
    fleet.nodes.getFirst().takenUntil = 3600 * SECOND;

    assertThat(fleet.runJob(1, 1, SECOND)).isLessThan(4 * SECOND);
    assertThat(fleet.recalledTasks).isOne();
  }

  @Test
  void aTaskThatOtherJobsCrowdOutIsHedged() {
    UnevenFleet fleet = new UnevenFleet(20, 1);
    fleet.nodes.getFirst().otherJobs = 9;

    assertThat(fleet.runJob(1, 1, 10 * SECOND)).isLessThan(45 * SECOND);
  }

  @Test
  void equallyCrowdedWorkersRepeatNothing() {
    UnevenFleet fleet = new UnevenFleet(100, 1);
    for (UnevenFleet.Node node : fleet.nodes) {
      node.otherJobs = 3;
      node.reported = new Condition(1, 1, 4, false);
    }

    fleet.runJob(3, 2, SECOND);

    assertThat(fleet.hedgedTime + fleet.recalledTasks).isZero();
  }

  @Test
  void aTaskThatIsMerelyLargeIsNotHedged() {
    UnevenFleet fleet = noisyFleet(20, 1);
    List<UnevenFleet.Split> splits = fleet.newStage(1, SECOND);
    splits.getFirst().time = 10 * SECOND;

    fleet.run(splits);

    assertThat(fleet.hedgedTime).isZero();
  }

  @Test
  void hedgesStayWithinTheirBudgetWhenManyWorkersSlowDown() {
    UnevenFleet fleet = new UnevenFleet(300, 1);
    for (int i = 0; i < 300; i += 3) {
      UnevenFleet.Node slow = fleet.nodes.get(i);
      slow.speed = 0.1;
      fleet.after(SECOND, () -> slow.reported = new Condition(1, 0.1, 0, true));
    }

    fleet.runJob(1, 1, 10 * SECOND);

    assertThat((double) fleet.hedgedTime / fleet.neededTime).isBetween(0.02, 0.06);
  }

  @ParameterizedTest
  @EnumSource(names = {"LAGGING", "SILENT"})
  void outputsOnASlowSenderAreMadeAgainAndItsReadersRedirected(TaskNode.Output state) {
    UnevenFleet fleet = new UnevenFleet(40, 1);
    long first = fleet.runJob(1, 2, SECOND);
    fleet.after(1, () -> fleet.makeSlowSender(fleet.nodes.getFirst(), 60 * SECOND, state));

    assertThat(fleet.runJob(1, 2, SECOND) - first).isLessThan(12 * SECOND);
    assertThat(fleet.hedgedTime).isLessThan(5 * SECOND);
    assertThat(fleet.sentMessages).as("each reader is sent once").isLessThan(2 * 40 + 10);
  }

  @Test
  void aTaskCostsNoMoreAmongAHundredThousandThanAmongAThousand() {
    double few = questionsPerTask(100, 10);

    assertThat(questionsPerTask(100, 1000)).isLessThan(1.25 * few);
    assertThat(questionsPerTask(10_000, 10)).isLessThan(1.25 * few);
  }

  private static double questionsPerTask(int workers, int tasksPerWorker) {
    UnevenFleet fleet = noisyFleet(workers, 1);
    for (int i = 0; i < workers; i += 10) {
      slowDown(fleet.nodes.get(i), false);
    }
    fleet.runJob(1, tasksPerWorker, SECOND / 10);
    return (double) fleet.questions / (tasksPerWorker * workers);
  }
}
