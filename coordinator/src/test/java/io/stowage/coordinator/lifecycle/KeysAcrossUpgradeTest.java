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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys that are first used at cluster version 4. */
class KeysAcrossUpgradeTest {
  private static final String INSERT = "INSERT INTO t VALUES (1)";

  private InMemoryTestCluster cluster;
  private SessionTestClient client;

  @BeforeEach
  void start(@TempDir Path folder) {
    var founder =
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 3, 4));
    cluster = new InMemoryTestCluster(folder, 3, catalog -> catalog.call(founder));
    client = cluster.connect();
    client.run("CREATE TABLE t (k INTEGER)");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"SET job_key = 'k', BEGIN, COMMIT", "BEGIN, SET job_key = 'k', " + INSERT})
  void aKeyStandsForWhatTheReleaseBeforeTakesItFor(String first, String second, String named) {
    List<String> transaction = List.of(first, second, INSERT, "COMMIT");

    transaction.forEach(client::run);
    var ann = cluster.catalog().call(new CatalogQuery.ReadUser("ann")).orElseThrow().principal();
    var holder = cluster.catalog().call(new JobCatalogCommand.FindKeyHolder(ann, "k"));
    assertThat(holder.orElseThrow().statement()).contains(JobSubmissionCodec.digestOf(named));

    transaction.forEach(client::run);
    finalizeUpgrade();
    transaction.forEach(client::run);
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @Test
  void aTransactionThatWasOpenWhileTheUpgradeWasFinalizedCanBeRepeated() {
    String start = "SET TIME ZONE 'Europe/Oslo'; SET job_key = 'k'; BEGIN; " + INSERT;
    String rest = INSERT + "; COMMIT";
    client.run(start);
    finalizeUpgrade();
    client.run(rest);

    client.run(start);
    client.run(rest);
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("2");
  }

  private void finalizeUpgrade() {
    cluster
        .catalog()
        .call(
            new MembershipCatalogCommand.RaiseClusterVersion(SoftwareRelease.KEY_OUTCOMES_VERSION));
    cluster.first().tick();
  }
}
