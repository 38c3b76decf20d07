package io.stowage.coordinator.patch;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The field of an output by which it is patched.
 *
 * @param isDay whether its changed values are few, and become constants in the plan. Otherwise it
 *     is the partition key of the output and of these scans, and its values stay on the workers.
 * @param inScans its value in terms of each scan that is restricted to the changed values
 */
record PatchKey(int field, boolean isDay, Map<LogicalOperator, Expr> inScans) {
  /** All that would give right rows, the partition key first. */
  static List<PatchKey> candidates(
      LogicalQuery query, Table output, TableLookup tables, Set<Scan> changed) {
    List<PatchKey> found = new ArrayList<>();
    if (output.layout().partitioning() instanceof TablePartitioning.Partitioned own
        && own.keys().size() == 1) {
      int field = own.keys().getFirst();
      DataType type = output.fields().get(field).type();
      if (!type.equalValuesMayDiffer() && !type.equals(DataType.DATE)) {
        new PatchKey(field, false, Map.of())
            .tracedIn(query, output, tables, changed)
            .ifPresent(found::add);
      }
    }
    IntStream.range(0, output.fields().size())
        .filter(field -> output.fields().get(field).type().isDateOrTime())
        .forEach(
            field ->
                new PatchKey(field, true, Map.of())
                    .tracedIn(query, output, tables, changed)
                    .ifPresent(found::add));
    return found;
  }

  /** This field as a key of a plan for the output's rows, if it reaches all the changed scans. */
  Optional<PatchKey> tracedIn(
      LogicalQuery query, Table output, TableLookup tables, Set<Scan> changed) {
    return new KeyTracer(
            query,
            changed,
            (scan, key) ->
                isDay
                    ? isPeriod(key)
                    : isPartitionedLike(output, tables.get(scan.table()), scan, key))
        .fromOutput(field)
        .map(found -> new PatchKey(field, isDay, found));
  }

  private static boolean isPartitionedLike(Table output, Table input, Scan scan, Expr key) {
    return key instanceof Column column
        && input.layout().partitioning() instanceof TablePartitioning.Partitioned stored
        && stored.keys().equals(List.of(ScanChange.fieldOf(scan, column)))
        && input.layout().slices().equals(output.layout().slices());
  }

  Expr in(Scan scan) {
    return Objects.requireNonNull(inScans.get(scan));
  }

  private static boolean isPeriod(Expr key) {
    return key.type().equals(DataType.DATE)
        || (key instanceof FunctionCall call
            && (call.function() == ScalarFunction.DATE_TRUNC
                || call.arguments().stream().anyMatch(PatchKey::isPeriod)));
  }
}
