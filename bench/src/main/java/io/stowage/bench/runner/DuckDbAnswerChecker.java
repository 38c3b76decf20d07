package io.stowage.bench.runner;

import io.stowage.bench.reference.AnswerDifference;
import io.stowage.bench.reference.CsvToTableComparison;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the tables that jobs published against DuckDB. DuckDB creates its own input tables and
 * runs its own chain of jobs, so nothing that a system under test produced can affect the expected
 * answers. It creates the tables at the first check, and computes a job list's answers once for all
 * the systems that run it.
 */
public final class DuckDbAnswerChecker implements AnswerChecker, AutoCloseable {
  private static final int CHECKS_AT_ONCE = 8;

  private final List<WorkloadTable> tables;
  private final DuckDbDatabase reference;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private boolean loaded;
  private BenchmarkJobList current = new BenchmarkJobList(List.of(), List.of());

  /** The reference keeps its files in {@code scratch}. */
  public DuckDbAnswerChecker(List<WorkloadTable> tables, Path scratch) throws SQLException {
    this.tables = List.copyOf(tables);
    reference = new DuckDbDatabase(scratch, Runtime.getRuntime().availableProcessors());
    // The systems under test may be on this machine too.
    reference.execute("SET GLOBAL memory_limit = '30%'");
  }

  @Override
  public String reference() {
    return "DuckDB";
  }

  @Override
  public String conclusion() {
    return "Every answer was right.";
  }

  @Override
  public Map<String, String> check(
      SystemUnderTest system, BenchmarkJobList jobList, List<WorkloadJob> published)
      throws SQLException, IOException, InterruptedException {
    prepareFor(jobList);
    Map<String, String> wrong = new ConcurrentHashMap<>();
    DependencyOrderedJobRunner.JobAction check =
        job -> {
          answer(job);
          compare(system, job)
              .ifPresent(difference -> wrong.put(job.name(), difference.description()));
        };
    for (DependencyOrderedJobRunner.JobRun run :
        DependencyOrderedJobRunner.run(published, CHECKS_AT_ONCE, check)) {
      if (run.failure() != null) {
        wrong.put(run.job().name(), "could not be checked: " + run.failure());
      }
    }
    return wrong;
  }

  private void prepareFor(BenchmarkJobList jobList)
      throws SQLException, IOException, InterruptedException {
    if (!loaded) {
      ParallelTableLoader.loadAll(tables, reference::load);
      loaded = true;
    }
    if (!jobList.equals(current)) {
      for (String table : answered) {
        reference.execute("DROP TABLE " + table);
      }
      answered.clear();
      current = jobList;
      // A failure here shows in the jobs that read the missing table.
      DependencyOrderedJobRunner.run(jobList.preparation(), CHECKS_AT_ONCE, this::answer);
    }
  }

  private void answer(WorkloadJob job) throws SQLException {
    if (!answered.contains(job.name())) {
      reference.execute("CREATE TABLE " + job.name() + " AS " + job.query());
      answered.add(job.name());
    }
  }

  private Optional<AnswerDifference> compare(SystemUnderTest system, WorkloadJob job)
      throws SQLException, IOException {
    Path csv = reference.folder().resolve(job.name() + ".csv");
    try {
      system.export(job.name(), csv);
      return CsvToTableComparison.compare(reference, job.name(), csv, job.ordered());
    } finally {
      Files.deleteIfExists(csv);
    }
  }

  @Override
  public void close() throws SQLException {
    reference.close();
  }
}
