package io.stowage.storage.read;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Scan;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.Table;
import io.stowage.storage.format.DataFileIndex;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.VerifiedFileLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * A scan's columns and compiled predicates, prepared once for all the files that it reads. It
 * belongs to one thread.
 */
public final class PreparedScan {
  private final Scan scan;
  private final List<Field> tableFields;
  private final int rowIdPosition;
  private final VerifiedFileLayout stamp;
  private final Map<Column, Integer> positions = new HashMap<>();
  private final List<PushdownPredicate> predicates;
  private final PredicateOrder order;
  private final DecodeBuffers buffers = new DecodeBuffers();

  public PreparedScan(Stage.FieldsAndLayout shape, Scan scan) {
    this(shape, scan, List.of());
  }

  /** Rows that pass the scan's filter must then pass each of {@code further}, in turn. */
  public PreparedScan(Stage.FieldsAndLayout shape, Scan scan, List<PushdownPredicate> further) {
    this.scan = scan;
    this.tableFields = shape.fields();
    this.rowIdPosition = scan.fields().indexOf(Table.ROW_ID);
    this.stamp = VerifiedFileLayout.of(shape);
    scan.columns().forEach(column -> positions.put(column, positions.size()));
    this.predicates = PushdownPredicate.allOf(scan.filter(), further);
    this.order = new PredicateOrder(predicates);
  }

  int positionOf(Column column) {
    return Objects.requireNonNull(
        positions.get(column), "the filter reads a column that the scan lacks");
  }

  boolean isRowId(int position) {
    return position == rowIdPosition;
  }

  Scan scan() {
    return scan;
  }

  /** The identity of the field that the scan's column at this position reads. */
  FieldIdentity identityOf(int position) {
    int field = scan.fields().get(position);
    return tableFields.get(field).identityAt(field);
  }

  /** The predicates, in their planned order. */
  List<PushdownPredicate> predicates() {
    return predicates;
  }

  PredicateOrder order() {
    return order;
  }

  boolean mayPass(Function<Column, MinMaxStatistics> bounds) {
    for (PushdownPredicate predicate : predicates) {
      if (!predicate.mayPass(bounds)) {
        return false;
      }
    }
    return true;
  }

  DecodeBuffers buffers() {
    return buffers;
  }

  /**
   * Rejects a file that is intact, but does not have the layout or row count that the plan relies
   * on.
   */
  void check(DataFile file, DataFileIndex index) {
    VerifiedFileLayout expected = stamp.forFile(file.id(), file.interval());
    if (!index.stamp().satisfies(expected) || index.rows() != file.storedRows()) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "file %s of table %s has %d rows of %s, but the catalog expects %d rows of %s"
              .formatted(
                  file.id(),
                  scan.table(),
                  index.rows(),
                  index.stamp(),
                  file.storedRows(),
                  expected));
    }
  }
}
