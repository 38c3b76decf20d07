package io.stowage.coordinator.adaptive;

import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.WrittenFieldStatistics;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Merges the statistics that the tasks of a write collected for each field. */
public final class FieldStatisticsMerger {

  private static final int MOST_HEAVY_VALUES = 8;
  private static final double HEAVY_SHARE = 0.01;

  private FieldStatisticsMerger() {}

  public static List<FieldStatistics> merge(List<TaskReport> reports, int fields) {
    List<TaskReport> writers =
        reports.stream().filter(report -> !report.files().isEmpty()).toList();
    long rows =
        writers.stream().flatMap(report -> report.files().stream()).mapToLong(DataFile::rows).sum();
    return IntStream.range(0, fields)
        .mapToObj(
            field ->
                merge(writers.stream().map(report -> report.summaries().get(field)).toList(), rows))
        .toList();
  }

  private static FieldStatistics merge(List<WrittenFieldStatistics> summaries, long rows) {
    List<FieldStatistics> parts =
        summaries.stream().map(WrittenFieldStatistics::statistics).toList();
    DistinctSketch distinct =
        DistinctSketch.union(
            summaries.stream()
                .map(summary -> new DistinctSketch(summary.distinctValues()))
                .toList());
    // The last fields of a very wide table have no sketches.
    long mostInOne = parts.stream().mapToLong(FieldStatistics::distinct).max().orElse(0);
    long nulls = parts.stream().mapToLong(FieldStatistics::nulls).sum();
    return new FieldStatistics(
        nulls,
        parts.stream().mapToLong(FieldStatistics::bytes).sum(),
        Math.min(rows - nulls, Math.max(distinct.estimate(), mostInOne)),
        known(parts.stream().map(FieldStatistics::min)).min(Value::compare).orElse(Value.NULL),
        known(parts.stream().map(FieldStatistics::max)).max(Value::compare).orElse(Value.NULL),
        heavy(parts, rows));
  }

  private static Stream<Value> known(Stream<Value> values) {
    return values.filter(value -> !(value instanceof Value.Null));
  }

  private static List<FieldStatistics.HeavyValue> heavy(List<FieldStatistics> parts, long rows) {
    Map<Value, Long> counts = new TreeMap<>(Value::compare);
    parts.forEach(
        part ->
            part.heavy().forEach(heavy -> counts.merge(heavy.value(), heavy.rows(), Long::sum)));
    return counts.entrySet().stream()
        .filter(count -> count.getValue() >= HEAVY_SHARE * rows)
        .sorted(Map.Entry.<Value, Long>comparingByValue().reversed())
        .limit(MOST_HEAVY_VALUES)
        .map(count -> new FieldStatistics.HeavyValue(count.getKey(), count.getValue()))
        .toList();
  }
}
