package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.WorkerId;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of one file is written on six workers, and loses replicas before it is committed. */
class OutputCommitterTest {
  private static final String CREATE =
      "CREATE OR REPLACE TABLE t UNPARTITIONED PARTITIONS 1 AS SELECT 1 AS k";

  @TempDir Path folder;

  @Test
  @Timeout(45)
  void holdersThatDoNotAnswerAreReplacedAndNeverAssumed() {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      List<WorkerId> vanished = homeOfT(cluster).subList(1, 3);
      cluster.busy.addAll(vanished);

      cluster.connect().run(CREATE);

      assertThat(cluster.manifest("t").files().getFirst().holders())
          .filteredOn(holder -> !vanished.contains(holder))
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(45)
  void aCommitSucceedsIfAllWorkersAnswerLate(boolean inTransaction) {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      cluster.slow.addAll(cluster.engine().workers());
      SessionTestClient client = cluster.connect();

      (inTransaction ? List.of("BEGIN", CREATE, "COMMIT") : List.of(CREATE)).forEach(client::run);

      assertThat(cluster.manifest("t").files().getFirst().holders()).hasSizeGreaterThanOrEqualTo(2);
      assertThat(client.run("TABLE t")).isEqualTo("1");
    }
  }

  /** Which member is the second holder at first is a race, so each is tried. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @Timeout(45)
  void aTransactionTurnsToTheThirdHolderIfTheSecondDoesNotAnswer(int member) {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      SessionTestClient client = cluster.connect();
      client.run("BEGIN");
      client.run(CREATE);
      List<WorkerId> home = homeOfT(cluster);
      AtomicBoolean asked = new AtomicBoolean();
      cluster.first().interceptor =
          (request, call) ->
              request instanceof CatalogQuery.ListWrittenHolders && !asked.getAndSet(true)
                  ? List.of(List.of(home.getFirst(), home.get(member)))
                  : call.get();
      cluster.busy.add(home.get(member));

      assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderThatHasDiedUnnoticedIsNotOneOfTheTwoMachines(boolean vanishes) {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      List<WorkerId> dying = homeOfT(cluster).subList(1, 3);
      AtomicBoolean deferred = new AtomicBoolean();
      cluster.first().interceptor =
          (request, call) -> {
            if (request instanceof JobCatalogCommand.Commit && !deferred.getAndSet(true)) {
              dying.forEach(vanishes ? cluster.busy::add : cluster.engine()::kill);
              return new CommitReply.Deferred(0);
            }
            return call.get();
          };
      cluster.connect().run(CREATE);
      assertThat(cluster.manifest("t").files().getFirst().holders())
          .filteredOn(holder -> !dying.contains(holder))
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void aCopyThatTheFirstSparesDoNotTakeGoesToTheNext() {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      List<WorkerId> home = homeOfT(cluster);
      cluster
          .first()
          .before(
              JobCatalogCommand.Commit.class,
              () -> {
                home.subList(1, 3).forEach(cluster::killAndDeclareDead);
                cluster.takingNoCopies.addAll(
                    cluster.catalog().topology().spares(home.subList(0, 1), 2));
              });
      SessionTestClient client = cluster.connect();
      client.run(CREATE);
      assertThat(client.lastJob("retries")).isEqualTo("0");
    }
  }

  @Test
  @Timeout(45)
  void aThirdCopyThatStallsDoesNotHoldUpTheCommit() {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      List<WorkerId> home = homeOfT(cluster);
      cluster
          .first()
          .before(
              JobCatalogCommand.Commit.class,
              () -> {
                home.subList(1, 3).forEach(cluster::killAndDeclareDead);
                cluster.stallingCopies.add(
                    cluster.catalog().topology().spares(home.subList(0, 1), 2).getFirst());
              });

      cluster.connect().run(CREATE);

      assertThat(cluster.manifest("t").files().getFirst().holders())
          .doesNotContainAnyElementsOf(cluster.stallingCopies)
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @Test
  @Timeout(45)
  void holdersThatHaveFallenSilentAreReplacedAndNotWaitedFor() {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      List<WorkerId> paused = homeOfT(cluster).subList(1, 3);
      cluster.first().interceptor =
          (request, call) ->
              request instanceof JobCatalogCommand.Commit && cluster.silent.addAll(paused)
                  ? new CommitReply.Deferred(0)
                  : call.get();

      cluster.connect().run(CREATE);

      assertThat(cluster.manifest("t").files().getFirst().holders())
          .filteredOn(holder -> !paused.contains(holder))
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void replicasOnWorkersThatHaveAllRestartedStillCount() {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      cluster
          .first()
          .before(
              JobCatalogCommand.Commit.class,
              () -> cluster.engine().workers().forEach(cluster::restart));
      SessionTestClient client = cluster.connect();

      client.run(CREATE);

      assertThat(client.lastJob("retries")).isEqualTo("0");
      assertThat(client.run("SELECT k FROM t")).isEqualTo("1");
    }
  }

  @Test
  void aWorkerThatHasRestartedWithoutItsReplicaIsNotListedForIt() {
    try (var cluster = new InMemoryTestCluster(folder, 6)) {
      List<WorkerId> emptied = homeOfT(cluster).subList(1, 3);
      cluster.takingNoCopies.addAll(emptied);
      cluster
          .first()
          .before(
              JobCatalogCommand.Commit.class,
              () -> {
                for (WorkerId worker : emptied) {
                  cluster.restart(worker);
                  var store = cluster.engine().link(worker).store();
                  store.inventory().forEach(entry -> store.delete(entry.id()));
                }
              });

      cluster.connect().run(CREATE);

      var file = cluster.manifest("t").files().getFirst();
      assertThat(file.holders())
          .hasSizeGreaterThanOrEqualTo(2)
          .allMatch(holder -> cluster.engine().link(holder).store().hasSynced(file.id()));
    }
  }

  private static List<WorkerId> homeOfT(InMemoryTestCluster cluster) {
    return cluster.catalog().topology().placement().homeOfPartition("t", 0, 1).members();
  }
}
