package io.stowage.bench.night;

import io.stowage.bench.reference.Difference;
import io.stowage.bench.reference.DuckDb;
import io.stowage.bench.reference.TableComparison;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Checks what jobs published. The reference makes its own tables and runs its own chain of jobs, so
 * nothing that the system under test produced can find its way into the right answers.
 */
final class Answers {
  private static final int CHECKS_AT_ONCE = 4;

  private Answers() {}

  /** What is wrong, by job name. An answer that could not be checked counts as wrong. */
  static Map<String, String> check(
      SystemUnderTest system, List<Table> tables, List<Job> jobs, Path scratch)
      throws SQLException, IOException, InterruptedException {
    try (DuckDb reference = new DuckDb(scratch, Runtime.getRuntime().availableProcessors())) {
      // The system under test may be on this machine too.
      reference.execute("SET GLOBAL memory_limit = '30%'");
      Loading.loadAll(tables, reference::load);
      Set<String> readLater =
          jobs.stream().flatMap(job -> job.inputs().stream()).collect(Collectors.toSet());
      Map<String, String> wrong = new ConcurrentHashMap<>();
      Schedule.Work check =
          job -> {
            reference.execute("CREATE TABLE " + job.name() + " AS " + job.query());
            compare(system, reference, job)
                .ifPresent(difference -> wrong.put(job.name(), difference.description()));
            if (!readLater.contains(job.name())) {
              reference.execute("DROP TABLE " + job.name());
            }
          };
      for (Schedule.Turn turn : Schedule.run(jobs, CHECKS_AT_ONCE, check)) {
        if (turn.failure() != null) {
          wrong.put(turn.job().name(), "could not be checked: " + turn.failure());
        }
      }
      return wrong;
    }
  }

  private static Optional<Difference> compare(SystemUnderTest system, DuckDb reference, Job job)
      throws SQLException, IOException {
    Path csv = reference.folder().resolve(job.name() + ".csv");
    try {
      system.export(job.name(), csv);
      return TableComparison.compare(reference, job.name(), csv, job.ordered());
    } finally {
      Files.deleteIfExists(csv);
    }
  }
}
