package io.stowage.bench.runner;

import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A way to check the tables that jobs published. It is never timed. */
public interface AnswerChecker {
  /**
   * Returns what is wrong with each wrong answer, by job name. An answer that could not be checked
   * counts as wrong.
   */
  Map<String, String> check(
      SystemUnderTest system, BenchmarkJobList jobList, List<WorkloadJob> published)
      throws SQLException, IOException, InterruptedException;

  /** What the answers are compared with. */
  String reference();

  /** A sentence that says how the answers so far were checked, to be printed if none was wrong. */
  String conclusion();
}
