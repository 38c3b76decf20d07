package io.stowage.execution.task;

import io.stowage.columns.route.KeyIntervalFilter;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.task.ExternalScanOperator.PreparedPredicates;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.storage.external.SplitPrefetcher;
import io.stowage.storage.read.PushdownPredicate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Creates the operators with which one task reads external files, and sees to it that every claim
 * about them on which the plan relies is checked to the last row.
 */
final class ExternalScanFactory {
  private final Stage stage;
  private final Task task;

  /** By the number of the scan's node. */
  private final Map<Integer, List<FileClaimVerifier>> verifiers = new HashMap<>();

  ExternalScanFactory(Stage stage, Task task) {
    this.stage = stage;
    this.task = task;
  }

  /** A stream for each split. */
  List<BatchOperator> splits(
      TaskContext context,
      NumberedPlanNode node,
      Scan scan,
      TaskInput.External input,
      List<PushdownPredicate> runtimeFilters) {
    if (!reliesOnClaims(node, input)) {
      return scans(context, scan, input, runtimeFilters);
    }
    // A run-time filter knows only this task's keys, and so would hide the rows that have strayed.
    PreparedPredicates afterwards =
        PreparedPredicates.of(scan.withFilter(Literal.TRUE), runtimeFilters, List.of());
    List<FileClaimVerifier> files = verified(context, node, scan, input);
    return IntStream.range(0, files.size())
        .<BatchOperator>mapToObj(
            i ->
                new FilterOperator(
                    afterwards::apply,
                    ownRows(node, scan, input.splits().get(i).file(), files.get(i))))
        .toList();
  }

  private List<BatchOperator> scans(
      TaskContext context,
      Scan scan,
      TaskInput.External input,
      List<PushdownPredicate> runtimeFilters) {
    PreparedPredicates predicates =
        PreparedPredicates.of(scan, runtimeFilters, NamedFieldFinder.of(stage.plan(), scan));
    SplitPrefetcher files =
        new SplitPrefetcher(input.source(), input.splits(), !scan.fields().isEmpty());
    context.own(files::close);
    return IntStream.range(0, input.splits().size())
        .mapToObj(
            i ->
                EqualityDeleteFilter.scan(
                    context,
                    scan,
                    input.source(),
                    input.splits().get(i),
                    () -> files.open(i),
                    predicates))
        .toList();
  }

  /** Verifies the files at and below a node that the task has not read to their end, or at all. */
  void verifyUnreadRows(TaskContext context, NumberedPlanNode node) {
    if (task.sources().get(node.number()) instanceof TaskInput.External input
        && node.plan().operator() instanceof TableScan scan
        && reliesOnClaims(node, input)) {
      verified(context, node, scan.scan(), input).forEach(FileClaimVerifier::verifyRest);
    }
    node.inputs().forEach(input -> verifyUnreadRows(context, input));
  }

  private static boolean reliesOnClaims(NumberedPlanNode node, TaskInput.External input) {
    return node.plan().distribution() instanceof Distribution.Partitioned
        || !node.order().isEmpty()
        || (input.source().format() instanceof ExternalFileFormat.PostgresRows rows
            && rows.callsFunctions());
  }

  /** Rows that fail the scan's own filter are not checked, since they matter to no task. */
  private List<FileClaimVerifier> verified(
      TaskContext context, NumberedPlanNode node, Scan scan, TaskInput.External input) {
    return verifiers.computeIfAbsent(
        node.number(),
        _ -> {
          List<BatchOperator> scans = scans(context, scan, input, List.of());
          List<FileClaimVerifier> files = new ArrayList<>();
          for (ExternalSplit split : input.splits()) {
            ExternalFile file = split.file();
            FileClaimVerifier verifier =
                new FileClaimVerifier(scans.get(files.size()), file.object().url());
            if (node.plan().distribution() instanceof Distribution.Partitioned spread) {
              verifier.expectIn(
                  spread.scheme().routing(), file.intervalIn(spread), keyOf(file, scan));
            }
            if (!node.order().isEmpty()) {
              verifier.expectSortedBy(node.order());
            }
            files.add(verifier);
          }
          return files;
        });
  }

  /** The rows in the task's interval, of a file that other tasks may read too. */
  private BatchOperator ownRows(
      NumberedPlanNode node, Scan scan, ExternalFile file, BatchOperator rows) {
    if (!(node.plan().distribution() instanceof Distribution.Partitioned spread)
        || stage.cuts().isEmpty()) {
      return rows;
    }
    Routing routing = spread.scheme().routing();
    RoutingInterval own = stage.cuts().get().interval(task.partition());
    if (own.contains(file.intervalIn(spread), routing)) {
      return rows;
    }
    KeyIntervalFilter inside = new KeyIntervalFilter(routing, own);
    int[] key = rows.positionsOf(List.of(keyOf(file, scan)));
    return new FilterOperator(batch -> inside.apply(batch, batch.project(key)), rows);
  }

  private static Column keyOf(ExternalFile file, Scan scan) {
    return scan.columnOf(file.bucket().orElseThrow().field()).orElseThrow();
  }
}
