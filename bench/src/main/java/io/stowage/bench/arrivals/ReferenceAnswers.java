package io.stowage.bench.arrivals;

import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.runner.DependencyOrderedJobRunner;
import io.stowage.bench.runner.ParallelTableLoader;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Computes the checksums of the right answers to a set's jobs, before the night. */
final class ReferenceAnswers {
  private static final int CLUSTER_JOBS_AT_ONCE = 8;

  /** A system that runs the jobs and keeps their outputs. */
  private interface Reference {
    TableChecksum run(WorkloadJob job) throws SQLException;
  }

  private interface Dropper {
    void drop(String table) throws SQLException;
  }

  private ReferenceAnswers() {}

  /** DuckDB makes the tables itself, so nothing that a cluster does can affect these answers. */
  static FreightTableSet byDuckDb(FreightTableSet set, Path scratch)
      throws SQLException, IOException, InterruptedException {
    try (DuckDbDatabase duckDb =
        DuckDbDatabase.onDisk(scratch, Runtime.getRuntime().availableProcessors())) {
      ParallelTableLoader.loadAll(set.tables(), duckDb::load);
      Reference reference =
          job -> {
            duckDb.execute("CREATE TABLE " + job.name() + " AS " + job.query());
            return TableChecksum.of(job.name(), duckDb.columns(job.name()), duckDb::query);
          };
      return set.answeredBy(
          "DuckDB", answers(set, 1, reference, table -> duckDb.execute("DROP TABLE " + table)));
    }
  }

  /**
   * For a set that is beyond DuckDB's reach. The cluster has its tables, and runs the jobs with
   * another planner than the night's. This finds what depends on the plan or on faults, but no
   * mistake that both planners share.
   */
  static FreightTableSet byPlanner(FreightTableSet set, StowageSystemUnderTest cluster)
      throws IOException, InterruptedException {
    Reference reference =
        job -> {
          cluster.submit(set.inSchema(StowageSystemUnderTest.statement(job)));
          String output = set.qualified(job.name());
          return TableChecksum.of(output, cluster.columns(output), cluster::longQuery);
        };
    return set.answeredBy(
        cluster.planner(),
        answers(set, CLUSTER_JOBS_AT_ONCE, reference, table -> cluster.drop(set.qualified(table))));
  }

  private static List<TableChecksum> answers(
      FreightTableSet set, int atOnce, Reference reference, Dropper dropper)
      throws IOException, InterruptedException {
    List<WorkloadJob> jobs = set.jobs("reference", set.distinctJobs());
    JobOutputReferenceCounter readers = new JobOutputReferenceCounter(jobs);
    Map<WorkloadJob, TableChecksum> checksums = new ConcurrentHashMap<>();
    DependencyOrderedJobRunner.JobAction answer =
        job -> {
          checksums.put(job, reference.run(job));
          for (String spent : readers.finish(job)) {
            dropper.drop(spent);
          }
        };
    for (DependencyOrderedJobRunner.JobRun run :
        DependencyOrderedJobRunner.run(jobs, atOnce, answer)) {
      if (run.failure() != null) {
        throw new IOException(
            "found no right answer to %s: %s"
                .formatted(set.qualified(run.job().name()), run.failure()));
      }
    }
    return jobs.stream().map(checksums::get).toList();
  }
}
