package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.layout.RoutingInterval;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailedCommandTest {
  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver driver = new CatalogTestDriver(catalog, 2);

  /** A commit first needs its time once it has published the table, so a null stands for a bug. */
  @Test
  @SuppressWarnings("NullAway")
  void aMemberThatRestartsAfterABugAgreesWithOneThatDoesNot() {
    var _ = driver.write("t", w(0), w(1));
    CatalogTestDriver.RunningJob job = driver.start("t");
    var file = CatalogTestDriver.file(job, 0, RoutingInterval.ALL, w(0), w(1));
    var commit =
        new JobCatalogCommand.Commit(
            job.job(),
            job.attempt(),
            new TableChange.Replace(CatalogTestDriver.unpartitioned(file)),
            Map.of(),
            JobMetrics.NONE);

    assertThatThrownBy(() -> catalog.state.apply(commit, null))
        .isInstanceOf(NullPointerException.class);

    // The catalog compares each further command with that of a member which has loaded a snapshot.
    assertThat(driver.files("t").getFirst().id()).isEqualTo(file.id());
    var _ = driver.write("u", w(0), w(1));
    assertThat(driver.cancel(job.job()).ended()).isTrue();
    var _ = driver.write("t", w(0), w(1));
  }
}
