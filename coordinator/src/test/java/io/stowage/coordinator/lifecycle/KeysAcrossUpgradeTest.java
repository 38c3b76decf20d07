package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.session.ParameterOrigin;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.sql.bind.ParameterValue;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aKeyStandsForTheSearchPathThatAViewReads() {
    String write = "SET job_key = 'k'; INSERT INTO s.t TABLE s.v";
    client.run(
        "CREATE SCHEMA s; CREATE TABLE s.t (name TEXT); CREATE VIEW s.v AS SELECT current_schema()");
    client.run("SET search_path = s; " + write + "; " + write);
    assertThat(cluster.connect().error(write)).startsWith("22023");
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anExecuteWithArgumentsCanBeRepeatedAfterTheUpgrade(int writes) {
    executeUnderKey(writes, "7");
    finalizeUpgrade();

    executeUnderKey(writes, "7");
    assertThat(client.run("SELECT sum(k) FROM t")).isEqualTo(Integer.toString(7 * writes));
    assertThatThrownBy(() -> executeUnderKey(writes, "8"))
        .hasMessageContaining("different parameters");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SET search_path = s         | INSERT INTO t VALUES (1)
          SET search_path = s         | BEGIN; INSERT INTO t VALUES (1); DELETE FROM t WHERE k = 2; COMMIT
          SET TIME ZONE 'Europe/Oslo' | INSERT INTO t VALUES (1)
          """)
  void aKeyStandsForTheSettingsBeforeAndAfterTheUpgrade(String setting, String work) {
    client.run("CREATE SCHEMA s; CREATE TABLE s.t (k INTEGER)");
    String keyed = "SET job_key = 'k'; " + work;
    client.run(keyed);
    Runnable sendBoth =
        () -> {
          cluster.connect().run(keyed);
          assertThat(cluster.connect().error(setting + "; " + keyed)).startsWith("22023");
        };
    sendBoth.run();
    finalizeUpgrade();
    sendBoth.run();
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @Test
  void theRepeatOfAFailedTransactionWithOneWriteGetsItsError() {
    client.run("INSERT INTO t VALUES (0)");
    String start = "SET job_key = 'k'; BEGIN; INSERT INTO t SELECT 1 / k FROM t";
    assertThat(client.error(start)).startsWith("22012");
    client.run("ROLLBACK");
    client.run("UPDATE t SET k = 1");

    assertThat(cluster.connect().error(start + "; COMMIT")).startsWith("22012");
    finalizeUpgrade();
    assertThat(cluster.connect().error(start + "; COMMIT")).startsWith("22012");
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @Test
  void aKeyStandsForTheRowsThatItsTransactionCopies() {
    Consumer<String> load =
        rows -> {
          client.run("SET job_key = 'k'; BEGIN; " + INSERT);
          client.copy("COPY t FROM STDIN", rows);
          client.run("COMMIT");
        };
    load.accept("2\n");
    load.accept("2\n");
    assertThatThrownBy(() -> load.accept("3\n")).hasMessageContaining("different rows");
    assertThat(client.run("SELECT sum(k) FROM t")).isEqualTo("3");
  }

  /** The release before ran a keyed message as separate jobs, and gave the key to the first. */
  @Test
  void aKeyThatNamesOnlyTheFirstWriteComesWithAWarning() {
    String second = "INSERT INTO t VALUES (2)";
    List.of("SET job_key = 'k'", INSERT, second).forEach(client::run);

    assertThatThrownBy(() -> client.message("SET job_key = 'k'; " + INSERT + "; " + second))
        .hasMessageContaining("belongs to job")
        .hasMessageContaining("look at what has been written");
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("2");
  }

  /** As the gateway runs an EXECUTE. Several are put in a transaction. */
  private void executeUnderKey(int writes, String argument) {
    client.run(writes == 1 ? "SET job_key = 'k'" : "SET job_key = 'k'; BEGIN");
    for (int i = 0; i < writes; i++) {
      var _ =
          client
              .session()
              .execute(
                  client.session().parse("INSERT INTO t VALUES ($1)").getFirst(),
                  List.of(new ParameterValue.Untyped(Optional.of(argument))),
                  new ParameterOrigin(List.of(), Optional.of("words of " + argument)));
    }
    if (writes > 1) {
      client.run("COMMIT");
    }
  }

  private void finalizeUpgrade() {
    cluster
        .catalog()
        .call(
            new MembershipCatalogCommand.RaiseClusterVersion(SoftwareRelease.KEY_OUTCOMES_VERSION));
    cluster.first().tick();
  }
}
