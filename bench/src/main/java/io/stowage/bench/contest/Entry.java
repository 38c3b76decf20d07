package io.stowage.bench.contest;

import io.stowage.bench.night.ClusterMeter;
import io.stowage.bench.night.Night;
import io.stowage.bench.night.Report;
import io.stowage.bench.workload.Slate;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * A system that is running and has loaded the workload's tables.
 *
 * @param processes those of its processes that are on this machine
 * @param meter present for Stowage
 */
public record Entry(
    Contestant contestant,
    Night night,
    List<ProcessHandle> processes,
    Optional<ClusterMeter> meter) {
  /** Times and checks the jobs. */
  public Report run(Report.Setup setup, Slate slate, Night.Timekeeper timekeeper)
      throws SQLException, IOException, InterruptedException {
    if (meter.isEmpty()) {
      return Report.of(setup, night.run(slate, timekeeper));
    }
    ClusterMeter.Measurement measurement = meter.get().around(timekeeper);
    Report report = Report.of(setup, night.run(slate, measurement));
    return report.with(measurement.result(report.total().costs()));
  }
}
