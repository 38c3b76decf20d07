package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.FAILURE;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job that began before an upgrade was finalized may have published without saying so. */
class UnrecordedPublicationTest {
  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private CatalogTestDriver driver;
  private long earlier;
  private int copies;

  @BeforeEach
  void finalizeWhileAJobRuns() {
    catalog.call(
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 3, 4)));
    driver = new CatalogTestDriver(catalog, 2, new SoftwareRelease("next", 4, 5));
    earlier = beginCopy();
    catalog.call(
        new MembershipCatalogCommand.RaiseClusterVersion(SoftwareRelease.PUBLICATIONS_VERSION));
  }

  @Test
  void onlyALaterJobIsCancelledForCertain() {
    long later = beginCopy();
    assertThat(driver.cancel(earlier).failure()).contains(FAILURE.withOutputInDoubt());
    assertThat(driver.cancel(later).failure()).contains(FAILURE);
  }

  @Test
  void norDoesANewOwnerKnowThatItPublishedNothing() {
    CoordinatorId other = driver.coordinator("c1");
    catalog.call(new MembershipCatalogCommand.DeclareCoordinatorDead(driver.coordinator));
    catalog.call(new JobCatalogCommand.TakeOver(other, 1));
    JobRecord ended =
        catalog.call(
            new JobCatalogCommand.Abort(
                earlier, Optional.of(other), JobState.FAILED, FAILURE, JobMetrics.NONE));
    assertThat(ended.failure()).contains(FAILURE.withOutputInDoubt());
  }

  private long beginCopy() {
    JobSubmission plain = driver.submission("COPY", Optional.empty());
    var copy =
        new JobSubmission(
            plain.token(),
            plain.coordinator(),
            plain.key(),
            plain.fingerprint(),
            plain.user(),
            plain.userSince(),
            plain.text(),
            List.of(),
            false,
            Map.of(JobSubmission.WRITES_OUTSIDE, "true"),
            Optional.empty(),
            Optional.empty());
    var submit = new JobCatalogCommand.Submit(copy, Optional.of(driver.intent("t" + ++copies)));
    return ((SubmitReply.Recorded) catalog.call(submit)).job().id();
  }
}
