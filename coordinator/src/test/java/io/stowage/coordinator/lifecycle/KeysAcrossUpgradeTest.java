package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At version 4, a repeat may reach a coordinator of the release before, which must know it. */
class KeysAcrossUpgradeTest {
  private static final String INSERT = "INSERT INTO t VALUES (1)";

  @ParameterizedTest
  @CsvSource({"SET job_key = 'k', BEGIN, COMMIT", "BEGIN, SET job_key = 'k', " + INSERT})
  void aKeyStandsForWhatThatReleaseTakesItFor(
      String first, String second, String named, @TempDir Path folder) {
    var founder =
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 3, 4));
    try (var cluster = new InMemoryTestCluster(folder, 3, catalog -> catalog.call(founder))) {
      SessionTestClient client = cluster.connect();
      client.run("CREATE TABLE t (k INTEGER)");
      List<String> transaction = List.of(first, second, INSERT, "COMMIT");

      transaction.forEach(client::run);
      var ann = cluster.catalog().call(new CatalogQuery.ReadUser("ann")).orElseThrow().principal();
      var holder = cluster.catalog().call(new JobCatalogCommand.FindKeyHolder(ann, "k"));
      assertThat(holder.orElseThrow().statement()).contains(JobSubmissionCodec.digestOf(named));

      transaction.forEach(client::run);
      cluster
          .catalog()
          .call(new MembershipCatalogCommand.RaiseClusterVersion(SoftwareRelease.KEY_OUTCOMES_VERSION));
      cluster.first().tick();
      transaction.forEach(client::run);
      assertThat(client.run("TABLE t")).isEqualTo("1");
    }
  }
}
