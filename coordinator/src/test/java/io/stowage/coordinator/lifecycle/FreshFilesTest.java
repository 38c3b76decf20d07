package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three tables are each listed on another pair of workers, and no third copy is reported. */
class FreshFilesTest extends InMemoryClusterTestBase {
  private static final String JOIN =
      "SET broadcast = off; SELECT count(*) FROM w0 JOIN w1 USING (k) JOIN w2 USING (k)";

  @Override
  int workers() {
    return 3;
  }

  @BeforeEach
  void writeTables() {
    for (WorkerId late : cluster.engine().workers()) {
      cluster.first().interceptor =
          (request, call) ->
              switch (request) {
                case JobCatalogCommand.Commit commit ->
                    cluster.catalog().call(without(late, commit));
                case ReplicaCatalogCommand.AddReplicas _ ->
                    throw new StowageException(SqlState.CONNECTION_FAILURE, "the report is late");
                default -> call.get();
              };
      cluster.silent.add(late);
      client.run(
          "CREATE TABLE %s PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 5000) k"
              .formatted(late));
      cluster.silent.clear();
    }
  }

  private static JobCatalogCommand.Commit without(WorkerId late, JobCatalogCommand.Commit commit) {
    List<DataFile> files =
        commit.change().files().stream()
            .map(it -> it.heldBy(it.holders().stream().filter(id -> !id.equals(late)).toList()))
            .toList();
    return new JobCatalogCommand.Commit(
        commit.job(),
        commit.attempt(),
        commit.change().withFiles(files),
        commit.newcomers(),
        commit.metrics(),
        commit.dependency());
  }

  private void leaveLaterJobsAlone() {
    long last = cluster.manifest("w2").files().getFirst().id().attempt();
    cluster.first().interceptor =
        (request, call) ->
            request instanceof ReplicaCatalogCommand.AddReplicas added
                    && added.copies().stream().anyMatch(report -> report.asOf() <= last)
                ? 0
                : call.get();
  }

  @Test
  void theyAreJoinedInPlace() {
    assertThat(client.run(JOIN)).isEqualTo("5000");
    assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isLessThan(500);
  }

  @Test
  void soTheyAreWhenTheirDeletionVectorsWentOnlyToTheListedHolders() {
    leaveLaterJobsAlone();
    for (WorkerId table : cluster.engine().workers()) {
      client.run("DELETE FROM %s WHERE k %% 50 = 0".formatted(table));
    }

    assertThat(client.run(JOIN)).isEqualTo("4900");
    assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isLessThan(500);
  }

  @Test
  void aJobListsTheCopiesThatItReliedOnBeforeItPublishes() {
    leaveLaterJobsAlone();

    client.run(
        "SET broadcast = off; DELETE FROM w0 USING w1, w2 WHERE w0.k = w1.k AND w1.k = w2.k AND w0.k % 50 = 0");

    assertThat(cluster.manifest("w0").files())
        .allSatisfy(file -> assertThat(file.holders()).hasSize(3))
        .allSatisfy(file -> assertThat(file.readers()).hasSizeGreaterThan(1));
  }

  @Test
  void copiesThatWereLostSinceTheirWritersMadeThemAreNotReliedOn() {
    for (WorkerId late : cluster.engine().workers()) {
      var store = cluster.engine().link(late).store();
      for (DataFile file : cluster.manifest(late.name()).files()) {
        for (WorkerId holder : file.holders()) {
          var id = file.id();
          cluster.engine().link(holder).awaitCopies(id.attempt(), List.of(id.task())).join();
        }
        store.delete(file.id());
      }
    }

    assertThat(client.run(JOIN)).isEqualTo("5000");
    assertThat(client.lastJob("retries")).isEqualTo("0");
    assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isGreaterThan(5000);
  }
}
