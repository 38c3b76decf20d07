package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An input of a join that only filters the rows of one whole table and drops some of its columns.
 * Only such inputs can be replaced by a stored join.
 *
 * @param conditions the filters above the scan, in the order in which they are applied
 */
public record FilteredTable(Scan scan, List<Expr> conditions) {
  public static Optional<FilteredTable> of(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Scan scan when scan.part().equals(TablePart.WHOLE) && !scan.readsRowIds() ->
          Optional.of(new FilteredTable(scan, List.of()));
      case Filter filter -> of(plan.input()).map(below -> below.and(filter.condition()));
      case Project project
          when project.assignments().stream().allMatch(Project.Assignment::isKept) ->
          of(plan.input());
      default -> Optional.empty();
    };
  }

  /** The columns that the scan's filter and the conditions read. */
  public Stream<Column> columnsTested() {
    return Stream.concat(Stream.of(scan.filter()), conditions.stream()).flatMap(Expr::columns);
  }

  /** The position in the table of the field that a column of the scan reads. */
  public int fieldOf(Column column) {
    return scan.fields().get(scan.columns().indexOf(column));
  }

  private FilteredTable and(Expr condition) {
    return new FilteredTable(
        scan, Stream.concat(conditions.stream(), Stream.of(condition)).toList());
  }
}
