package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.WorkerId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements that publish, rewrite or give up stored rows, while something is amiss. */
class HousekeepingFaultsTest extends InMemoryClusterTestBase {
  private static final String ADD_LAYOUT = "ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)";

  @Override
  int workers() {
    return 3;
  }

  @BeforeEach
  void makeThreeCopies() {
    makeT("PARTITIONED BY HASH (k)");
    InMemoryTestCluster.eventually(
        () -> {
          cluster.repair();
          return cluster.manifest("t").files().stream()
              .allMatch(file -> file.holders().size() == 3);
        });
  }

  @Test
  void rowsOnOneMachineAreNeitherClonedNorRestored() {
    String version = client.run("SELECT max(version) FROM system.table_history WHERE name = 't'");
    SessionTestClient other = cluster.connect();
    other.run("BEGIN; CREATE TABLE late CLONE t");
    cluster.killAndDeclareDead(new WorkerId("w0"));
    cluster.killAndDeclareDead(new WorkerId("w1"));

    assertThat(
            List.of(
                client.error("CREATE TABLE c CLONE t"),
                client.error("ALTER TABLE t RESTORE FOR VERSION AS OF " + version),
                other.error("COMMIT")))
        .allMatch(error -> error.startsWith("53000"));

    client.run("CREATE TABLE IF NOT EXISTS t CLONE t");
    cluster.restart(new WorkerId("w1"));
    assertThat(client.run("CREATE TABLE c CLONE t; SELECT count(*) FROM c")).isEqualTo("1000");
  }

  @Test
  void norAreThoseOfATemporaryTable() {
    cluster.killAndDeclareDead(new WorkerId("w0"));
    SessionTestClient other = cluster.connect();
    client.run("CREATE TEMP TABLE staged AS TABLE t");
    other.run("CREATE TEMP TABLE staged AS TABLE t; BEGIN; CREATE TABLE late CLONE staged");
    cluster.killAndDeclareDead(new WorkerId("w1"));

    assertThat(client.error("CREATE TABLE c CLONE staged")).startsWith("53000");
    assertThat(other.error("COMMIT")).startsWith("53000");
  }

  @Test
  void aCommitDoesNotBringBackALayoutThatWasLost() {
    client.run(ADD_LAYOUT);
    client.run("BEGIN; ALTER TABLE t ADD COLUMN more INT");
    DataFile lost = layoutFiles().getFirst();
    cluster
        .catalog()
        .dropDamaged(
            lost.holders().stream()
                .map(
                    holder ->
                        new ReplicaReport(
                            holder,
                            cluster.catalog().topology().worker(holder).orElseThrow().incarnation(),
                            0,
                            List.of(lost.id())))
                .toList());
    assertThat(layoutFiles()).isEmpty();

    client.run("COMMIT");
    client.run("ALTER TABLE t REFRESH LAYOUT by_v");

    assertThat(layoutFiles()).map(DataFile::id).isNotEmpty().doesNotContain(lost.id());
  }

  private List<DataFile> layoutFiles() {
    return cluster.manifest("t").part(new TablePart.InLayout("by_v")).files();
  }

  @Test
  void aCompactThatHasEndedHistoryGetsNoDefiniteError() {
    client.run("DELETE FROM t WHERE k = 9");
    cluster
        .first()
        .before(
            CatalogQuery.FindUnmetGoals.class,
            () -> {
              throw new StowageException(SqlState.QUERY_CANCELED, "cancelled");
            });

    assertThat(client.error("ALTER TABLE t COMPACT")).startsWith("40003").contains("57014");
  }

  @Test
  void aDropAfterACancelledCompactCanBeUndone() {
    client.run("DELETE FROM t WHERE k = 9");
    String rows = client.run("SELECT count(*), sum(k) FROM t");
    cluster
        .first()
        .before(
            CatalogQuery.FindUnmetGoals.class,
            () -> {
              throw new StowageException(SqlState.QUERY_CANCELED, "cancelled");
            });
    assertThat(client.error("ALTER TABLE t COMPACT")).startsWith("40003");

    client.run("DROP TABLE t");
    client.run("UNDROP TABLE t");

    assertThat(client.run("SELECT count(*), sum(k) FROM t")).isEqualTo(rows);
  }

  @Test
  void aCompactNamesTheWorkerThatMayStillHaveTheRows() {
    cluster.killAndDeclareDead(new WorkerId("w2"));
    client.run("TRUNCATE t");

    var done = (StatementReply.Done) client.reply("ALTER TABLE t COMPACT");

    assertThat(done.tag().notice().orElse("")).contains("w2 (absent worker)");
    cluster.restart(new WorkerId("w2"));
    assertThat(client.run("SELECT count(*) FROM system.unerased_copies")).isEqualTo("0");
  }

  @Test
  void andOneThatWasStoppedBeforeItsDrainHadEmptiedItsDisks() {
    String named = "SELECT kind, holder FROM system.unerased_copies";
    var worker = new WorkerId("w2");
    cluster.catalog().call(new MembershipCatalogCommand.Drain(worker, true));
    cluster.killAndDeclareDead(worker);
    client.run("TRUNCATE t");
    client.run("ALTER TABLE t COMPACT");
    assertThat(client.run(named)).isEqualTo("absent worker|w2");

    // The operator has wiped its disks.
    cluster.catalog().call(new MembershipCatalogCommand.Drain(worker, true));
    assertThat(client.run(named)).isEmpty();

    cluster.restart(worker);
    cluster.killAndDeclareDead(worker);
    assertThat(client.run(named)).isEqualTo("absent worker|w2");

    cluster.restart(worker);
    cluster.catalog().call(new MembershipCatalogCommand.Drain(worker, true, true, true));
    cluster.killAndDeclareDead(worker);
    assertThat(client.run(named)).isEmpty();
  }

  @Test
  void andOneThatHasGivenUpADisk() {
    var worker = new WorkerId("w2");
    WorkerSpec whole = cluster.catalog().topology().worker(worker).orElseThrow().spec();
    var spec =
        new WorkerSpec(
            worker,
            whole.address(),
            whole.machine(),
            "",
            whole.cores(),
            whole.memory(),
            whole.release(),
            "",
            1);
    cluster.catalog().call(new MembershipCatalogCommand.RegisterWorker(spec, "again"));
    cluster.restart(worker);
    client.run("TRUNCATE t");

    var done = (StatementReply.Done) client.reply("ALTER TABLE t COMPACT");

    assertThat(done.tag().notice().orElse("")).contains("w2 (failed disk)");
  }

  @Test
  void aChangeOfTypeKeepsTheThirdCopy() {
    cluster.first().interceptor =
        (request, call) ->
            request instanceof JobCatalogCommand.Commit commit
                ? cluster
                    .catalog()
                    .call(
                        new JobCatalogCommand.Commit(
                            commit.job(),
                            commit.attempt(),
                            commit
                                .change()
                                .withFiles(
                                    commit.change().files().stream()
                                        .map(file -> file.heldBy(file.holders().subList(0, 2)))
                                        .toList()),
                            commit.newcomers(),
                            commit.metrics()))
                : call.get();

    assertThat(client.error("ALTER TABLE t ALTER COLUMN v TYPE TEXT")).startsWith("53000");

    cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
    client.run("ALTER TABLE t ALTER COLUMN v TYPE TEXT");
    assertThat(cluster.manifest("t").files()).allMatch(file -> file.holders().size() == 3);
  }
}
