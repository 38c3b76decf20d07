package io.stowage.bench.night;

import io.stowage.bench.reference.Difference;
import io.stowage.bench.reference.DuckDb;
import io.stowage.bench.reference.TableComparison;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Slate;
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

/**
 * Checks the tables that jobs published against DuckDB. DuckDB creates its own input tables and
 * runs its own chain of jobs, so nothing that a system under test produced can affect the expected
 * answers. It creates the tables at the first check, and computes a job list's answers once for all
 * the systems that run it.
 */
public final class Answers implements AnswerCheck, AutoCloseable {
  private static final int CHECKS_AT_ONCE = 8;

  private final List<Table> tables;
  private final DuckDb reference;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private boolean loaded;
  private Slate current = new Slate(List.of(), List.of());

  /** The reference keeps its files in {@code scratch}. */
  public Answers(List<Table> tables, Path scratch) throws SQLException {
    this.tables = List.copyOf(tables);
    reference = new DuckDb(scratch, Runtime.getRuntime().availableProcessors());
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
  public Map<String, String> check(SystemUnderTest system, Slate slate, List<Job> published)
      throws SQLException, IOException, InterruptedException {
    turnTo(slate);
    Map<String, String> wrong = new ConcurrentHashMap<>();
    Schedule.Work check =
        job -> {
          answer(job);
          compare(system, job)
              .ifPresent(difference -> wrong.put(job.name(), difference.description()));
        };
    for (Schedule.Turn turn : Schedule.run(published, CHECKS_AT_ONCE, check)) {
      if (turn.failure() != null) {
        wrong.put(turn.job().name(), "could not be checked: " + turn.failure());
      }
    }
    return wrong;
  }

  private void turnTo(Slate slate) throws SQLException, IOException, InterruptedException {
    if (!loaded) {
      Loading.loadAll(tables, reference::load);
      loaded = true;
    }
    if (!slate.equals(current)) {
      for (String table : answered) {
        reference.execute("DROP TABLE " + table);
      }
      answered.clear();
      current = slate;
      // A failure here shows in the jobs that read the missing table.
      Schedule.run(slate.preparation(), CHECKS_AT_ONCE, this::answer);
    }
  }

  private void answer(Job job) throws SQLException {
    if (!answered.contains(job.name())) {
      reference.execute("CREATE TABLE " + job.name() + " AS " + job.query());
      answered.add(job.name());
    }
  }

  private Optional<Difference> compare(SystemUnderTest system, Job job)
      throws SQLException, IOException {
    Path csv = reference.folder().resolve(job.name() + ".csv");
    try {
      system.export(job.name(), csv);
      return TableComparison.compare(reference, job.name(), csv, job.ordered());
    } finally {
      Files.deleteIfExists(csv);
    }
  }

  @Override
  public void close() throws SQLException {
    reference.close();
  }
}
