package io.stowage.bench.demo;

import io.stowage.bench.systems.ReportedJobCosts;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Wraps a system, and prints a line of progress after every few tables and jobs. */
final class ProgressPrintingSystemUnderTest implements SystemUnderTest {
  private static final int EVERY = 10;

  private final SystemUnderTest system;
  private final Consumer<String> progress;
  private final AtomicInteger tables = new AtomicInteger();
  private final AtomicInteger jobs = new AtomicInteger();

  ProgressPrintingSystemUnderTest(SystemUnderTest system, Consumer<String> progress) {
    this.system = system;
    this.progress = progress;
  }

  @Override
  public void load(WorkloadTable table) throws SQLException, IOException {
    system.load(table);
    count(tables, "tables made", table.name());
  }

  @Override
  public void run(WorkloadJob job) throws SQLException {
    system.run(job);
    count(jobs, "jobs published", job.template());
  }

  /** Asked for at the start and the end of each night, so the count of jobs starts again here. */
  @Override
  public Map<String, ReportedJobCosts> costs() throws SQLException {
    jobs.set(0);
    return system.costs();
  }

  @Override
  public void export(String table, Path csv) throws SQLException, IOException {
    system.export(table, csv);
  }

  @Override
  public void drop(String table) throws SQLException, IOException {
    system.drop(table);
  }

  @Override
  public SystemUnderTest unwrapped() {
    return system;
  }

  @Override
  public void close() throws SQLException, IOException {
    system.close();
  }

  private void count(AtomicInteger counter, String what, String latest) {
    int count = counter.incrementAndGet();
    if (count % EVERY == 0) {
      progress.accept("  %d %s, the latest %s".formatted(count, what, latest));
    }
  }
}
