package io.stowage.storage.read;

import io.stowage.columns.expression.RowFilter;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Scan;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.storage.format.FileIndex;
import io.stowage.storage.format.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What to read from a table's files, prepared once for all of them. For one thread. */
public final class ScanSpec {
  private final Scan scan;
  private final Stamp stamp;
  private final Map<Column, Integer> positions = new HashMap<>();
  private final List<Condition> conditions;
  private final DecodeSpace space = new DecodeSpace();

  /**
   * One conjunct of the filter.
   *
   * @param inputs the positions, among the scan's columns, of those that {@code filter} takes
   */
  record Condition(Expr expression, List<Integer> inputs, RowFilter filter) {}

  public ScanSpec(Stage.Shape shape, Scan scan) {
    this.scan = scan;
    this.stamp = Stamp.of(shape);
    scan.columns().forEach(column -> positions.put(column, positions.size()));
    this.conditions = scan.filter().conjuncts().stream().map(this::compile).toList();
  }

  private Condition compile(Expr conjunct) {
    List<Column> inputs = conjunct.columns().distinct().toList();
    return new Condition(
        conjunct,
        inputs.stream().map(this::positionOf).toList(),
        RowFilter.compile(conjunct, inputs));
  }

  int positionOf(Column column) {
    return Objects.requireNonNull(
        positions.get(column), "the filter reads a column that the scan lacks");
  }

  Scan scan() {
    return scan;
  }

  /** The filter's conjuncts, in the order in which they must be tried. */
  List<Condition> conditions() {
    return conditions;
  }

  DecodeSpace space() {
    return space;
  }

  /** Refuses a file that is intact, but is not what the plan relies on. */
  void check(DataFile file, FileIndex index) {
    Stamp expected = stamp.on(file.id(), file.interval());
    if (!index.stamp().satisfies(expected) || index.rows() != file.rows()) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "file %s of table %s has %d rows of %s, but the catalog expects %d rows of %s"
              .formatted(
                  file.id(), scan.table(), index.rows(), index.stamp(), file.rows(), expected));
    }
  }
}
