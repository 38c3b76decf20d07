package io.stowage.execution.task;

import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.storage.write.WrittenFile;
import java.util.List;

/**
 * What a task did on its own worker.
 *
 * @param report with files that have no holders yet, and no replica bytes
 * @param written those files with their destinations. The caller syncs and copies them, or deletes
 *     them.
 */
public record TaskResult(TaskReport report, List<WrittenFile> written) {
  public TaskResult {
    written = List.copyOf(written);
  }

  /** The report, once the files have been synced and copied. */
  public TaskReport reportWith(List<DataFile> held, long replicaBytes) {
    return new TaskReport(
        report.task(),
        report.nodes(),
        report.counters().plus(new TaskCounters(0, 0, 0, 0, 0, 0, replicaBytes)),
        report.fingerprint(),
        report.sample(),
        held,
        report.summaries(),
        report.work(),
        report.objects(),
        report.scales(),
        report.times());
  }
}
