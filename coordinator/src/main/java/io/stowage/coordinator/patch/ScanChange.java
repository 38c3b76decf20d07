package io.stowage.coordinator.patch;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Recipe;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Rows that one scan of a query may deliver in only one of two runs: those of {@code source} that
 * lie within one of the {@code ranges}. The scan's other conditions are left out, which can only
 * add rows.
 */
record ScanChange(Scan scan, Table source, List<List<DateBound>> ranges) {
  /** All that has changed since the run with this recipe. */
  static List<ScanChange> since(
      Recipe last, RecurringQuery query, TableLookup tables, Map<String, ChangedRows> changed) {
    List<ScanChange> changes = new ArrayList<>();
    Iterator<Long> lastValues = last.bounds().iterator();
    for (Scan scan : query.scans()) {
      List<DateBound> now = DateBound.allOf(scan);
      List<DateBound> before = new ArrayList<>();
      List<List<DateBound>> gaps = new ArrayList<>();
      for (DateBound bound : now) {
        before.add(bound.movedTo(lastValues.next()));
        if (!bound.equals(before.getLast())) {
          gaps.add(bound.gapTo(before.getLast()));
        }
      }
      if (!gaps.isEmpty()) {
        changes.add(new ScanChange(scan, tables.get(scan.table()), gaps));
      }
      ChangedRows rows = changed.get(scan.table());
      if (rows != null) {
        changes.add(new ScanChange(scan, rows.removed().table(), List.of(before)));
        changes.add(new ScanChange(scan, rows.added().table(), List.of(now)));
      }
    }
    changes.removeIf(change -> change.source.statistics().rows() == 0);
    return changes;
  }

  /** Over the columns of the scan. */
  Expr filter() {
    List<Expr> each =
        ranges.stream()
            .map(range -> Expr.and(range.stream().map(DateBound::condition).toList()))
            .toList();
    return each.size() == 1
        ? each.getFirst()
        : new FunctionCall(ScalarFunction.OR, each, DataType.BOOLEAN);
  }

  /** Rows that were added or removed are taken to be recent, and so within the bounds. */
  double estimatedRows() {
    return source.name().equals(scan.table())
        ? ranges.stream().mapToDouble(range -> rowsWithin(range, scan, source)).sum()
        : (double) source.statistics().rows();
  }

  /** An estimate for rows that are spread evenly over time. */
  static double rowsWithin(List<DateBound> range, Scan scan, Table table) {
    double share = 1;
    for (List<DateBound> bounds :
        range.stream().collect(Collectors.groupingBy(DateBound::column)).values()) {
      FieldStatistics field = table.statistics().ofField(fieldOf(scan, bounds.getFirst().column()));
      if (field.min() instanceof Value.Whole(long min)
          && field.max() instanceof Value.Whole(long max)) {
        double from = (double) min;
        double to = (double) max + 1;
        double span = Math.max(1, to - from);
        for (DateBound bound : bounds) {
          if (bound.isUpper()) {
            to = Math.min(to, (double) bound.value());
          } else {
            from = Math.max(from, (double) bound.value());
          }
        }
        share = Math.min(share, Math.max(0, to - from) / span);
      }
    }
    return share * (double) table.statistics().rows();
  }

  static int fieldOf(Scan scan, Column column) {
    return scan.fields().get(scan.columns().indexOf(column));
  }
}
