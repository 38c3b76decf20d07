package io.stowage.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.link.WorkerPace;
import io.stowage.protocol.link.WorkerSpeed.Cause;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Forty workers, two on each machine, whose measurements are noisy. */
class WorkerSpeedEstimatorTest {
  private static final int WORKERS = 40;

  private final Random random = new Random(1);
  private final WorkerSpeedEstimator estimator = new WorkerSpeedEstimator();
  private final ClusterTopology topology = register();
  private NetworkLinkLoad link = NetworkLinkLoad.IDLE;

  private static ClusterTopology register() {
    Catalog catalog = new InMemoryCatalog(InstantSource.fixed(Instant.EPOCH));
    for (int i = 0; i < WORKERS; i++) {
      var spec =
          new WorkerSpec(
              id(i), NodeAddress.loopback(9), "m" + i / 2, "", 1, 1, SoftwareRelease.CURRENT, "");
      long incarnation =
          catalog.call(new MembershipCatalogCommand.RegisterWorker(spec, "t" + i)).incarnation();
      catalog.call(
          new MembershipCatalogCommand.ReportInventory(
              id(i), incarnation, List.of(), Optional.empty(), Optional.empty()));
    }
    return catalog.topology();
  }

  private static WorkerId id(int worker) {
    return new WorkerId("w" + worker);
  }

  private double noisy(double value) {
    return value * random.nextDouble(0.75, 1.25);
  }

  private WorkerPace busy(double share) {
    return new WorkerPace(1, noisy(share), noisy(1e-4), noisy(1e-3), noisy(2e-3));
  }

  private static WorkerPace idle() {
    return new WorkerPace(0, 0, 1e-4, 1e-4, 1e-3);
  }

  private void pass(int seconds, IntFunction<WorkerPace> paces) {
    for (int second = 0; second < seconds; second++) {
      for (int i = 0; i < WORKERS; i++) {
        estimator.heard(id(i), 1, WorkerLoad.of(link).with(paces.apply(i)));
      }
      estimator.estimate(topology);
    }
  }

  @Test
  void aStarvedWorkerIsSlowWithinSecondsStaysSoAndComesBackByItsTrials() {
    pass(10, _ -> busy(0.8));
    pass(4, i -> busy(i == 6 ? 0.2 : 0.8));
    for (int second = 0; second < 100; second++) {
      assertThat(estimator.slowWorkers()).containsExactly(id(6));
      pass(1, i -> i == 6 ? new WorkerPace(0.1, noisy(0.025), 1e-4, 1e-3, 2e-3) : busy(0.8));
    }
    assertThat(estimator.speedOf(id(6)).relative()).isBetween(0.2, 0.4);
    assertThat(estimator.speedOf(id(6)).slowness()).contains(Cause.CONTENTION);

    pass(2, i -> i == 6 ? new WorkerPace(0.1, 0.1, 1e-4, 1e-3, 2e-3) : busy(0.8));
    assertThat(estimator.slowWorkers()).isEmpty();
  }

  @Test
  void nobodyIsSlowWhileAllFareAlikeHoweverThatChanges() {
    for (int phase = 0; phase < 200; phase++) {
      double share = random.nextDouble(0.05, 1);
      int working = random.nextInt(WORKERS / 4, WORKERS + 1);
      for (int second = random.nextInt(10); second >= 0; second--) {
        pass(1, i -> i < working ? busy(share) : idle());
        assertThat(estimator.slowWorkers()).as("phase %d", phase).isEmpty();
      }
    }
  }

  @Test
  void noAmountOfOurOwnWorkMakesAWorkerSlowButAStrangersDoes() {
    for (int phase = 0; phase < 50; phase++) {
      int crowd = random.nextInt(2, WORKERS / 3);
      pass(5, i -> i < crowd ? sharing(1.0 / crowd) : busy(1));
      assertThat(estimator.slowWorkers()).as("%d on one core", crowd).isEmpty();
    }

    pass(5, i -> i < 4 ? sharing(0.2 / 4) : busy(1));
    assertThat(estimator.slowWorkers()).containsExactlyInAnyOrder(id(0), id(1), id(2), id(3));
  }

  private WorkerPace sharing(double share) {
    double used = noisy(share);
    return new WorkerPace(1, used, 1e-4, 1e-3, 2e-3, new WorkerPace.Processors(7, used));
  }

  @Test
  void oneBadSecondAndAProcessorOfHalfTheSpeedAreNotSlowness() {
    pass(10, _ -> new WorkerPace(1, 1, 1e-4, 0, 0));
    pass(1, i -> new WorkerPace(1, i == 0 ? 0.01 : 1, i == 2 ? 2e-4 : 1e-4, 0, 0));

    assertThat(estimator.slowWorkers()).isEmpty();
    assertThat(estimator.speedOf(id(2)).relative()).isEqualTo(0.5);
  }

  @Test
  void anIdleWorkerSharesTheFateOfItsMachine() {
    pass(10, i -> i == 1 ? idle() : busy(i == 0 ? 0.2 : 0.9));

    assertThat(estimator.slowWorkers()).containsExactlyInAnyOrder(id(0), id(1));
  }

  @Test
  void stallsAndLateAnswersShowWithoutAnyWorkButAFullLinkIsOnlyAQueue() {
    IntFunction<WorkerPace> paces =
        i -> new WorkerPace(0, 0, 0, i == 0 ? 0.025 : 1e-4, i == 2 ? 0.2 : 1e-3);
    pass(1, paces);
    assertThat(estimator.speedOf(id(0)).slowness()).contains(Cause.STALLS);
    assertThat(estimator.speedOf(id(2)).slowness()).contains(Cause.NETWORK);

    link = new NetworkLinkLoad(1);
    pass(1, paces);
    assertThat(estimator.slowWorkers()).containsExactly(id(0));

    link = NetworkLinkLoad.IDLE;
    pass(4, paces);
    assertThat(estimator.slowWorkers()).containsExactly(id(0));
  }

  @Test
  void aSlowDiskMakesItsWorkerSlowUnlessAllAreAlike() {
    pass(1, i -> busy(0.8).withDiskSeconds(i == 3 ? 0.5 : noisy(0.02)));
    assertThat(estimator.slowWorkers()).containsExactly(id(3));
    assertThat(estimator.speedOf(id(3)).slowness()).contains(Cause.DISK);

    pass(1, _ -> busy(0.8).withDiskSeconds(noisy(0.5)));
    assertThat(estimator.slowWorkers()).isEmpty();
  }

  @Test
  void aQuickProcessorDoesNotExcuseASlowDisk() {
    pass(10, i -> busy(i == 3 ? 0.8 : 0.2).withDiskSeconds(i == 3 ? 0.5 : 0.002));

    assertThat(estimator.speedOf(id(3)).slowness()).contains(Cause.DISK);
  }

  @Test
  void fewerThanHalfAreEverSlow() {
    pass(10, i -> new WorkerPace(1, i % 3 == 0 ? 0.1 : 1, 1e-4, i % 3 == 1 ? 0.1 : 0, 0));

    assertThat(estimator.slowWorkers()).hasSize(WORKERS / 2 - 1);
  }

  @Test
  void aRestartedWorkerStartsAfresh() {
    pass(10, i -> busy(i == 0 ? 0.1 : 0.9));
    estimator.heard(id(0), 2, WorkerLoad.IDLE);
    pass(1, i -> busy(i == 0 ? 0.1 : 0.9));

    assertThat(estimator.slowWorkers()).isEmpty();
  }
}
