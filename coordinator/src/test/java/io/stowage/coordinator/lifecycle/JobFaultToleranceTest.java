package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.coordinator.membership.MembershipService;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.sql.bind.ParameterValue;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobFaultToleranceTest extends InMemoryClusterTestBase {
  private static final String INSERT = "INSERT INTO t SELECT * FROM t";

  private static StowageException noAnswer() {
    return new StowageException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "no answer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyAnswerMayBeLostOnce(boolean asOneMessage) {
    makeT("");
    Set<CatalogRequest<?>> seen =
        Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));
    cluster.first().interceptor =
        (request, call) -> {
          Object answer = call.get();
          if (request instanceof JobCatalogCommand && seen.add(request)) {
            throw noAnswer();
          }
          return answer;
        };
    String sql = INSERT + "; SELECT count(*) FROM t";
    assertThat(asOneMessage ? client.message(sql) : client.run(sql)).isEqualTo("2000");
    // One message is one transaction, whose COMMIT is a job too.
    assertThat(client.run("SELECT count(*) FROM system.jobs")).isEqualTo(asOneMessage ? "4" : "3");
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("2000");
  }

  @Test
  void anUnreachableCatalogMeansAnUnknownOutcomeThatIsResolvedLater() {
    makeT("");
    for (String key : List.of("", "k")) {
      cluster.first().interceptor =
          (request, call) -> {
            if (request instanceof JobCatalogCommand.Commit
                || request instanceof JobCatalogCommand.Abort) {
              throw noAnswer();
            }
            return call.get();
          };
      assertThat(client.error("SET job_key = '%s'; %s".formatted(key, INSERT))).startsWith("40003");
      cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
      InMemoryTestCluster.eventually(
          () -> client.lastJob("state").equals(key.isEmpty() ? "cancelled" : "done"));
    }
    assertThat(client.run("SET job_key = 'k'; " + INSERT + "; SELECT count(*) FROM t"))
        .isEqualTo("2000");
  }

  @Test
  void aFileWhoseReceiptIsLostIsCopiedAgainWithoutRunningAgain() {
    AtomicBoolean fired = new AtomicBoolean();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.Commit commit && !fired.getAndSet(true)) {
            commit.change().files().getFirst().holders().stream()
                .skip(1)
                .forEach(cluster::killAndDeclareDead);
          }
          return call.get();
        };
    makeT("UNPARTITIONED PARTITIONS 1");
    assertThat(client.lastJob("retries")).isEqualTo("0");
    assertThat(
            cluster
                .catalog()
                .topology()
                .liveMachines(cluster.manifest("t").files().getFirst().holders()))
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void aJobOutlastsAMomentWithoutWorkers() {
    makeT("PARTITIONED BY HASH (k)");
    List<WorkerId> workers = cluster.engine().workers();
    cluster
        .first()
        .before(
            JobCatalogCommand.Submit.class,
            () -> {
              workers.forEach(cluster.engine()::kill);
              cluster
                  .first()
                  .before(
                      JobCatalogCommand.Begin.class,
                      () -> workers.forEach(cluster.engine()::restart));
            });
    assertThat(client.run(INSERT)).isEqualTo("INSERT 0 1000");
    assertThat(client.lastJob("retries")).isEqualTo("1");
  }

  @Test
  void aDamagedCopyIsReadElsewhereAndGivenUp() {
    makeT("REPLICATED");
    DataFile file = cluster.manifest("t").files().getFirst();
    file.holders().stream()
        .skip(1)
        .forEach(holder -> cluster.engine().link(holder).store().delete(file.id()));
    InMemoryTestCluster.eventually(
        () -> {
          assertThat(client.run("SELECT count(DISTINCT k) FROM t")).isEqualTo("1000");
          return cluster.manifest("t").files().getFirst().holders().size() < 4;
        });
  }

  @Test
  void noCopyIsGivenUpByAJobThatCouldReadNone() {
    makeT("REPLICATED");
    client.run("CREATE TABLE u REPLICATED AS SELECT * FROM t");
    DataFile file = cluster.manifest("t").files().getFirst();
    file.holders().forEach(holder -> cluster.engine().link(holder).store().delete(file.id()));
    assertThat(client.error("SELECT count(DISTINCT k) FROM t")).contains("file");

    awaitEarlierReportsOfDamage(file);
    assertThat(cluster.manifest("t").files().getFirst().holders()).containsAll(file.holders());
  }

  @Test
  void noCopyIsGivenUpForThatOfAHolderWhichHasDiedUnnoticed() {
    makeT("REPLICATED");
    client.run("CREATE TABLE u REPLICATED AS SELECT * FROM t");
    DataFile file = cluster.manifest("t").files().getFirst();
    WorkerId dead = file.holders().getFirst();
    file.holders().stream()
        .skip(1)
        .forEach(holder -> cluster.engine().link(holder).store().delete(file.id()));
    cluster.engine().kill(dead);
    assertThat(client.error("SELECT count(DISTINCT k) FROM t")).matches("(53000|XX001) .*");

    cluster.engine().restart(dead);
    awaitEarlierReportsOfDamage(file);
    assertThat(cluster.manifest("t").files().getFirst().holders()).containsAll(file.holders());
  }

  /** Another job has given that copy up, but it stays on its disk while this one runs. */
  @Test
  void noCopyIsGivenUpForOneThatHasBeenGivenUpItself() {
    makeT("REPLICATED");
    DataFile file = cluster.manifest("t").files().getFirst();
    WorkerId intact = file.holders().getFirst();
    List<WorkerId> others = file.holders().subList(1, file.holders().size());
    others.forEach(holder -> cluster.engine().link(holder).store().delete(file.id()));
    long incarnation = cluster.catalog().topology().worker(intact).orElseThrow().incarnation();
    var earlier = new ReplicaReport(intact, incarnation, incarnation, List.of(file.id()));
    AtomicBoolean reported = new AtomicBoolean();
    cluster.first().interceptor =
        (request, call) -> {
          if (!(request instanceof ReplicaCatalogCommand.DropDamagedReplicas)) {
            return call.get();
          }
          cluster.catalog().call(new ReplicaCatalogCommand.DropDamagedReplicas(List.of(earlier)));
          Object answer = call.get();
          reported.set(true);
          return answer;
        };
    InMemoryTestCluster.eventually(
        () -> {
          try {
            client.run("SELECT count(DISTINCT k) FROM t");
          } catch (StowageException _) {
            // It began after the only intact copy was given up.
          }
          return reported.get();
        });
    assertThat(cluster.manifest("t").files().getFirst().holders()).isEqualTo(others);
  }

  /**
   * A report waits while the file's holders verify it, one after another. Each verifies in order,
   * and reports reach the catalog in order, so once one about table u has, so have earlier ones.
   */
  private void awaitEarlierReportsOfDamage(DataFile file) {
    for (int round = 0; round < file.holders().size(); round++) {
      file.holders().forEach(holder -> cluster.engine().link(holder).verify(List.of(file)).join());
    }
    DataFile later = cluster.manifest("u").files().getFirst();
    later.holders().stream()
        .skip(1)
        .forEach(holder -> cluster.engine().link(holder).store().delete(later.id()));
    InMemoryTestCluster.eventually(
        () -> {
          assertThat(client.run("SELECT count(DISTINCT k) FROM u")).isEqualTo("1000");
          return !cluster.manifest("u").files().getFirst().holders().containsAll(later.holders());
        });
  }

  @Test
  void oneMachineCanBeReadFromButNotWrittenTo() {
    makeT("REPLICATED");
    cluster.engine().workers().stream().skip(1).forEach(cluster::killAndDeclareDead);
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1000");
    assertThat(client.error(INSERT)).startsWith("53000").contains("two machines");
    assertThat(client.lastJob("state")).isEqualTo("refused");
  }

  @Test
  void aJobWhoseDataIsGoneSaysSoAndOthersRun() {
    makeT("UNPARTITIONED PARTITIONS 1");
    InMemoryTestCluster.eventually(
        () -> cluster.manifest("t").files().getFirst().holders().size() == 3);
    cluster.manifest("t").files().getFirst().holders().forEach(cluster::killAndDeclareDead);
    assertThat(client.error("TABLE t")).contains("no copy of file", "\"t\"");
    assertThat(client.run("SELECT count(*) FROM generate_series(1, 3)")).isEqualTo("3");
  }

  @Test
  void aResultThatBreaksEndsInAnErrorThatIsNotAnUnknownOutcome() {
    makeT("PARTITIONED BY HASH (k)");
    try (ResultRowStream rows = ((StatementReply.Rows) client.reply("TABLE t")).rows()) {
      cluster.engine().workers().forEach(cluster.engine()::kill);
      assertThatThrownBy(rows::next)
          .isInstanceOfSatisfying(
              StowageException.class, e -> assertThat(e.state()).isEqualTo(SqlState.IO_ERROR));
    }
    assertThat(client.lastJob("state")).isEqualTo("failed");
  }

  @Test
  void anInternalErrorIsRetriedWithTheNaivePlan() {
    makeT("PARTITIONED BY HASH (k)");
    cluster
        .first()
        .before(
            CatalogQuery.ReadTables.class,
            () -> {
              throw new StowageException(
                  SqlState.INTERNAL_ERROR, "a rejection planted by the test");
            });
    client.run("CREATE TABLE u AS SELECT k FROM t GROUP BY k");
    assertThat(client.lastJob("retries, exchanges, output_rows")).isEqualTo("1|1|1000");
    plantedFallbacks =
        "the naive plan was run after an internal error: a rejection planted by the test";
  }

  @Test
  void aSuccessorThatIsDeclaredDeadAdoptsTheSameJobAgain() {
    makeT("");
    InMemoryTestCluster.TestCoordinator successor = cluster.addCoordinator(0);
    try (var owner = new InMemoryTestCluster.PausePoint();
        var firstAdoption = new InMemoryTestCluster.PausePoint()) {
      cluster.first().before(JobCatalogCommand.Commit.class, owner::stay);
      var _ = client.start("SET job_key = 'k'; " + INSERT);
      owner.awaitArrival();
      cluster.declareDead(cluster.first());
      successor.before(JobCatalogCommand.Commit.class, firstAdoption::stay);
      successor.tick();
      firstAdoption.awaitArrival();
      cluster.declareDead(successor);
      successor.tick();
      InMemoryTestCluster.eventually(
          () -> cluster.manifest("t").table().statistics().rows() == 2000);
    }
  }

  @Test
  void aDelayedGarbageQueryDoesNotBringADiscardedReplicaBack() {
    makeT("");
    InMemoryTestCluster.eventually(
        () -> cluster.manifest("t").files().getFirst().holders().size() == 3);
    DataFile file = cluster.manifest("t").files().getFirst();
    List<FileId> shown = List.of(file.id());
    WorkerId holder = file.holders().getFirst();
    long incarnation = cluster.catalog().topology().worker(holder).orElseThrow().incarnation();
    var member =
        new CoordinatorApi.WorkerIncarnation(holder, incarnation, cluster.first().view.origin());
    var membershipService =
        new MembershipService(
            cluster.catalog(),
            cluster.first().view,
            _ -> {
              throw noAnswer();
            },
            () -> Duration.ZERO);
    cluster
        .catalog()
        .call(
            new ReplicaCatalogCommand.DropDamagedReplicas(
                List.of(new ReplicaReport(holder, incarnation, incarnation, shown))));

    CoordinatorApi.DeletionVerdict verdict =
        membershipService.findGarbage(member, incarnation, shown, List.of());
    membershipService.confirmDiscarded(member, verdict.asOf(), verdict.revoked());
    membershipService.findGarbage(member, incarnation, shown, List.of());

    assertThat(verdict.revoked()).isEqualTo(shown);
    assertThat(cluster.manifest("t").files().getFirst().holders()).doesNotContain(holder);
  }

  @Test
  void aDeadCoordinatorsWritesAreFinishedOnceAndItsReadsFail() {
    makeT("");
    InMemoryTestCluster.TestCoordinator successor = cluster.addCoordinator(0);
    StatementReply.Rows unread = (StatementReply.Rows) cluster.connect().reply("TABLE t");
    InMemoryTestCluster.PausePoint frozen = new InMemoryTestCluster.PausePoint();
    cluster.first().before(JobCatalogCommand.Commit.class, frozen::stay);
    client.run("SET job_key = 'k'");
    ParameterValue limit = new ParameterValue.Typed(Literal.bigint(10));
    var first =
        CompletableFuture.supplyAsync(
            () -> client.run(INSERT + " WHERE k <= $1", limit), Thread::startVirtualThread);
    frozen.awaitArrival();
    cluster.declareDead(cluster.first());
    successor.tick();
    SessionTestClient other = successor.connect("ann");
    InMemoryTestCluster.eventually(
        () ->
            other
                .run("SELECT state, coordinator FROM system.jobs WHERE id > 3 ORDER BY id")
                .equals("failed|c1\ndone|c1"));
    frozen.close();
    assertThat(first.join()).isEqualTo("INSERT 0 10");
    unread.rows().close();
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1010");
  }

  @Test
  void aTakeoverDoesNotRestartTheTimeout() {
    try (var hold = cluster.holdTasks()) {
      client.run("SET statement_timeout = '1h'");
      var _ = client.start(MAKE_T.formatted(""));
      hold.awaitArrival();
      cluster.advanceClock(Duration.ofHours(1));
      cluster.declareDead(cluster.first());

      cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED).tick();

      InMemoryTestCluster.eventually(
          () -> cluster.catalog().allJobs().anyMatch(job -> job.state() == JobState.CANCELLED));
    }
  }
}
