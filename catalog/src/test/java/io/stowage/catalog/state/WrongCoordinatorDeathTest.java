package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand.RegisterCoordinator;
import io.stowage.protocol.rpc.NodeAddress;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job has outlived one coordinator for certain, so one more death would make it a suspect. */
class WrongCoordinatorDeathTest {
  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver driver = new CatalogTestDriver(catalog, 2);
  private CoordinatorId owner;

  @BeforeEach
  void takeAJobOver() {
    driver.start("t");
    declareDead(driver.coordinator);
    owner = register("a", "process-of-a", 1);
    takeOver(owner);
  }

  @Test
  void aCoordinatorThatReturnsBeforeTheTakeoverHasNotDied() {
    for (int n = 2; n < 6; n++) {
      declareDead(owner);
      owner = register("a", "process-of-a", n);
      assertThat(takeOver(owner).crashHistory().takeovers()).isOne();
    }
  }

  @Test
  void norHasOneThatReturnsAfterItHoweverOftenItSaysSo() {
    CoordinatorId other = register("b", "process-of-b", 1);
    declareDead(owner);
    assertThat(takeOver(other).crashHistory().needsIsolation()).isTrue();

    for (int n : new int[] {2, 2, 3}) {
      register("a", "process-of-a", n);
      assertThat(takeOver(other).crashHistory().takeovers()).isOne();
    }
  }

  @Test
  void aJobUnderWhichCoordinatorsKeepFreezingBecomesASuspect() {
    int freezes = 0;
    JobRecord job;
    do {
      declareDead(owner);
      freezes++;
      owner = register("a", "process-of-a", 1 + freezes);
      job = takeOver(owner);
    } while (!job.crashHistory().needsIsolation() && freezes < 100);

    assertThat(freezes).isEqualTo(11);
  }

  @Test
  void aCoordinatorThatWasStartedAgainHasDied() {
    assertThat(takeOver(register("a", "another-process", 1)).crashHistory().needsIsolation())
        .isTrue();
  }

  private CoordinatorId register(String name, String process, int n) {
    return catalog.call(
        new RegisterCoordinator(
            name, NodeAddress.loopback(1), "m", RegisterCoordinator.tokenOf(process, n)));
  }

  private void declareDead(CoordinatorId coordinator) {
    catalog.call(new MembershipCatalogCommand.DeclareCoordinatorDead(coordinator));
  }

  private JobRecord takeOver(CoordinatorId newOwner) {
    return Iterables.getOnlyElement(catalog.call(new JobCatalogCommand.TakeOver(newOwner, 1)));
  }
}
