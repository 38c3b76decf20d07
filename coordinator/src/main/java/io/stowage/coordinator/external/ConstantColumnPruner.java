package io.stowage.coordinator.external;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.plan.Scan;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Drops the files that a filter rules out by their constants alone. For {@code extract(month FROM
 * day) = 2 AND weight > 5}, it evaluates the first condition once for each {@code day=...} folder.
 */
final class ConstantColumnPruner {
  private ConstantColumnPruner() {}

  /** All the files must have constants for the same fields. */
  static List<ExternalFile> prune(List<ExternalFile> files, Scan scan) {
    List<Integer> fields =
        scan.fields().stream().filter(files.getFirst().constants()::containsKey).toList();
    List<Column> columns =
        fields.stream().map(field -> scan.columnOf(field).orElseThrow()).toList();
    List<Expr> conditions =
        scan.filter().conjuncts().stream()
            .filter(conjunct -> conjunct.columns().allMatch(columns::contains))
            .toList();
    if (conditions.isEmpty()) {
      return files;
    }
    CompiledFilter filter = CompiledFilter.compile(Expr.and(conditions), columns);
    List<DataType> types = columns.stream().map(Column::type).toList();
    Map<List<Value>, Boolean> verdicts = new HashMap<>();
    return files.stream()
        .filter(
            file ->
                verdicts.computeIfAbsent(
                    fields.stream().map(file.constants()::get).toList(),
                    row -> mayPass(filter, Batch.ofRows(types, List.of(row)))))
        .toList();
  }

  /** Whether an error fails the job depends on the rows, so that is left to the scan. */
  private static boolean mayPass(CompiledFilter filter, Batch row) {
    try {
      return filter.apply(row).rows() > 0;
    } catch (StowageException _) {
      return true;
    }
  }
}
