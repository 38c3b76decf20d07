package io.stowage.coordinator.adaptive;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Detects an undeclared unique key of a table that has just been written. Writers compare each row
 * with the one before it anyway, so they know how many sort keys it takes to tell a file's rows
 * apart. The partitioning keys tell the rows of different files apart, unless two files share an
 * interval.
 */
final class UniqueKeyDetector {
  private UniqueKeyDetector() {}

  /** The keys that the plan proved, and the one that the writers found if it says more. */
  static List<List<Integer>> of(
      List<List<Integer>> proven, Layout layout, List<TaskReport> reports) {
    List<TaskReport> writers =
        reports.stream().filter(report -> !report.files().isEmpty()).toList();
    List<Integer> sorted = layout.order().stream().map(SortField::field).toList();
    long tied =
        sorted.stream()
            .takeWhile(
                field -> writers.stream().anyMatch(report -> report.summaries().get(field).tied()))
            .count();
    Optional<List<Integer>> found =
        fieldsThatSeparateFiles(
                layout.partitioning(),
                writers.stream().flatMap(report -> report.files().stream()).toList())
            .filter(_ -> tied < sorted.size())
            .map(
                parting ->
                    Stream.concat(parting.stream(), sorted.stream().limit(tied + 1))
                        .distinct()
                        .toList())
            .filter(key -> proven.stream().noneMatch(key::containsAll));
    return Stream.concat(proven.stream(), found.stream()).toList();
  }

  /** Fields in which no row of one file agrees with a row of another, if there are such. */
  private static Optional<List<Integer>> fieldsThatSeparateFiles(
      TablePartitioning partitioning, List<DataFile> files) {
    if (files.size() == 1) {
      return Optional.of(List.of());
    }
    return partitioning
                instanceof
                TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme _)
            && IntStream.range(1, files.size())
                .allMatch(
                    i ->
                        precedes(
                            files.get(i - 1).interval(), files.get(i).interval(), scheme.routing()))
        ? Optional.of(keys)
        : Optional.empty();
  }

  private static boolean precedes(RoutingInterval earlier, RoutingInterval later, Routing routing) {
    return earlier.to().isPresent()
        && later.from().isPresent()
        && routing.compare(earlier.to().get(), later.from().get()) <= 0;
  }
}
