package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import io.stowage.optimizer.fact.ColumnLiteralComparison;
import io.stowage.optimizer.fact.LogicalFactDerivation;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lists the ways to compute a group from a table's second layouts.
 *
 * <p>Each way is a list of parts whose union is the group. Take {@code Project(Scan parcels)} and a
 * layout {@code by_barcode} that is one INSERT behind. Its parts are {@code Project(Scan parcels
 * layout by_barcode)} and {@code Project(Scan parcels remainder of by_barcode)}. Every part is a
 * group of its own, which offers only what its own files have. So one layout's partitioning can
 * never be combined with another's order.
 *
 * <p>Filters and projections are repeated in each part because the remainder has to move, and an
 * exchange may stand only directly below the operator that needs it.
 */
public final class SecondLayoutReads {
  /**
   * A layout is not read if its largest slice has this many times the average. An exchange can
   * treat a hot key specially at run time, but stored files cannot.
   */
  private static final double MOST_SKEW = 4;

  /** A slice of fewer rows than this delays no job, however skewed the layout is. */
  private static final long SMALL_SLICE_ROWS = 1 << 20;

  private final Memo memo;
  private final IdentityHashMap<MemoGroup, List<Read>> reads = new IdentityHashMap<>();
  private final IdentityHashMap<Scan, List<Read>> readsOfScans = new IdentityHashMap<>();

  /**
   * One way to read a second layout.
   *
   * @param parts groups with the same columns. The first reads the layout, and any others read the
   *     rows that it lacks.
   */
  public record Read(List<MemoGroup> parts) {
    public boolean isComplete() {
      return parts.size() == 1;
    }

    double lowerBound() {
      return parts.stream().mapToDouble(MemoGroup::lowerBound).sum();
    }
  }

  SecondLayoutReads(Memo memo) {
    this.memo = memo;
  }

  /** The reads that compute a group. There are none unless it only filters and projects a scan. */
  public List<Read> of(MemoGroup group) {
    List<Read> known = reads.get(group);
    if (known == null) {
      known = derive(group.expressions(1).getFirst());
      reads.put(group, known);
    }
    return known;
  }

  private List<Read> derive(MemoExpression expression) {
    LogicalOperator operator = expression.operator();
    if (operator instanceof Scan scan) {
      return ofScan(scan);
    }
    if (operator instanceof Filter || operator instanceof Project) {
      // A complete layout needs no exchange, so the scan's own group is enough for it.
      return of(expression.input()).stream()
          .filter(read -> !read.isComplete())
          .map(read -> new Read(read.parts().stream().map(part -> over(operator, part)).toList()))
          .toList();
    }
    return isChosenRead(expression) ? List.of(new Read(expression.inputs())) : List.of();
  }

  /** Whether an expression unites the parts of a layout that an earlier plan of the job chose. */
  static boolean isChosenRead(MemoExpression expression) {
    if (!(expression.operator() instanceof UnionAll union)
        || !union.sources().stream().allMatch(union.columns()::equals)) {
      return false;
    }
    MemoGroup first = expression.input();
    while (first.operator() instanceof Filter || first.operator() instanceof Project) {
      first = first.expressions(1).getFirst().input();
    }
    return first.operator() instanceof Scan scan && scan.part() instanceof TablePart.InLayout;
  }

  List<Read> ofScan(Scan scan) {
    List<SecondLayout> layouts = memo.tableView().secondLayoutsOf(scan);
    return layouts.isEmpty()
        ? List.of()
        : readsOfScans.computeIfAbsent(
            scan,
            _ ->
                layouts.stream()
                    .filter(layout -> serves(layout, scan))
                    .map(layout -> new Read(parts(scan, layout).stream().map(this::over).toList()))
                    .toList());
  }

  private static boolean serves(SecondLayout layout, Scan scan) {
    if (!layout.fields().containsAll(scan.fields())) {
      return false;
    }
    return switch (layout.layout().partitioning()) {
      case TablePartitioning.Partitioned _ ->
          !isSkewed(layout)
              && (layout.omittedKeys().isEmpty() || scan.fields().contains(layout.firstKeyField()));
      case TablePartitioning.Unpartitioned _ -> true;
      case TablePartitioning.Replicated _ -> false;
    };
  }

  static boolean isSkewed(SecondLayout layout) {
    TableStatistics rows = layout.statistics();
    return layout.layout().partitioning() instanceof TablePartitioning.Partitioned partitioned
        && rows.largestSliceRows()
            > Math.max(
                (double) SMALL_SLICE_ROWS,
                MOST_SKEW * rows.rows() / partitioned.slices().partitions());
  }

  private List<Scan> parts(Scan scan, SecondLayout layout) {
    String name = layout.name();
    List<Scan> parts = new ArrayList<>(List.of(scan.withPart(new TablePart.InLayout(name))));
    // Without a remainder, the plan is right only until the next INSERT.
    if (layout.lags() || !memo.tableView().contents()) {
      parts.add(scan.withPart(new TablePart.Remainder(name)));
    }
    if (!layout.omittedKeys().isEmpty()) {
      Column key = scan.columnOf(layout.firstKeyField()).orElseThrow();
      List<Expr> conjuncts = scan.filter().conjuncts();
      if (layout.omittedKeys().stream().anyMatch(value -> mayPass(value, key, scan))) {
        Expr filter =
            Expr.and(Stream.concat(Stream.of(layout.omits(key)), conjuncts.stream()).toList());
        parts.add(scan.withPart(new TablePart.OmittedKeys(name)).withFilter(filter));
      }
    }
    return parts;
  }

  /** Whether rows with this value of a key may pass a scan's filter. */
  private static boolean mayPass(Value value, Column key, Scan scan) {
    if (value.equals(Value.NULL)) {
      return !LogicalFactDerivation.scan(scan, List.of()).isNotNull(key);
    }
    return scan.filter().conjuncts().stream()
        .flatMap(conjunct -> ColumnLiteralComparison.of(conjunct).stream())
        .filter(test -> test.column().equals(key) && !test.isBound())
        .filter(test -> test.literal().type().keyType().equals(key.type().keyType()))
        .allMatch(test -> Value.compare(test.value(), value) == 0);
  }

  private MemoGroup over(LogicalOperator operator, MemoGroup... inputs) {
    return memo.group(new MemoExpression(operator, List.of(inputs)));
  }
}
