package io.stowage.bench.systems;

import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;

/** Something that can run a workload. Several threads call it at once. */
public interface SystemUnderTest extends AutoCloseable {
  /** Makes the table, with as much of its layout as this system can keep. */
  void load(WorkloadTable table) throws SQLException, IOException;

  /** Returns once later jobs can read the output. This is the only call that is timed. */
  void run(WorkloadJob job) throws SQLException;

  /** What the system says that its jobs cost, by job name: at least those since the last call. */
  Map<String, ReportedJobCosts> costs() throws SQLException;

  /** Writes a table in its stored order, as PostgreSQL's {@code COPY (FORMAT csv)} would. */
  void export(String table, Path csv) throws SQLException, IOException;

  /** Removes a job's output, if there is one. */
  void drop(String table) throws SQLException, IOException;

  /** The system that does the work, if this one only passes calls on. */
  default SystemUnderTest unwrapped() {
    return this;
  }

  @Override
  void close() throws SQLException, IOException;
}
