package io.stowage.model.stage;

import io.stowage.model.external.WrittenObject;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.ScaleRange;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;

/**
 * The measurements and results of a finished task.
 *
 * @param nodes the output size of each node of the stage, as far as it was read. Rows are always
 *     counted. Bytes are counted wherever {@link NaiveShuffleMeteringPoints} says, and are zero
 *     elsewhere.
 * @param fingerprint a checksum of the materialized output that ignores the order of rows. It shows
 *     whether a second run of the task gave the same rows.
 * @param sample the sampled keys that the stage asked for
 * @param files the files written, with the workers that have synced them
 * @param summaries statistics for each field written
 * @param work an entry for each operator that the task ran
 * @param objects the files written outside the cluster
 * @param scales by position, for the columns of a materialized output whose types leave them open
 */
public record TaskReport(
    int task,
    List<DataSize> nodes,
    TaskCounters counters,
    long fingerprint,
    List<List<Value>> sample,
    List<DataFile> files,
    List<WrittenFieldStatistics> summaries,
    List<OperatorWork> work,
    List<WrittenObject> objects,
    Map<Integer, ScaleRange> scales,
    TaskTimes times) {
  public TaskReport {
    nodes = OperatorOutputSizes.copyOf(nodes);
    sample = List.copyOf(sample);
    files = List.copyOf(files);
    summaries = List.copyOf(summaries);
    work = List.copyOf(work);
    objects = List.copyOf(objects);
    scales = Map.copyOf(scales);
  }

  /** The report of a task whose operators were not timed, and that wrote no external file. */
  public TaskReport(
      int task,
      List<DataSize> nodes,
      TaskCounters counters,
      long fingerprint,
      List<List<Value>> sample,
      List<DataFile> files,
      List<WrittenFieldStatistics> summaries) {
    this(
        task,
        nodes,
        counters,
        fingerprint,
        sample,
        files,
        summaries,
        List.of(),
        List.of(),
        Map.of(),
        TaskTimes.ZERO);
  }

  /** Adds what was done outside the operators. The root is charged for what that spilled. */
  public TaskReport plus(TaskCounters more) {
    List<OperatorWork> charged =
        work.stream()
            .map(
                it ->
                    it.node() == 0
                        ? new OperatorWork(0, it.micros(), it.spilledBytes() + more.spilledBytes())
                        : it)
            .toList();
    return new TaskReport(
        task,
        nodes,
        counters.plus(more),
        fingerprint,
        sample,
        files,
        summaries,
        charged,
        objects,
        scales,
        times);
  }

  public TaskReport timed(TaskTimes measured) {
    return new TaskReport(
        task,
        nodes,
        counters,
        fingerprint,
        sample,
        files,
        summaries,
        work,
        objects,
        scales,
        measured);
  }

  /** All that the task produced. */
  public DataSize output() {
    return nodes.getFirst();
  }
}
