package io.stowage.coordinator.taskplanning;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.fact.ColumnLiteralComparison;
import io.stowage.sql.rewrite.scalar.ComparisonSimplifier;
import io.stowage.sql.rewrite.scalar.ConstantFolder;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides from a file's subpartition whether none, or all, of its rows pass a scan's filter.
 *
 * <p>The filter is turned into a condition on the subpartition's value v. For a table that is
 * {@code SUBPARTITIONED BY (at::date)}:
 *
 * <pre>
 *   filter                        some rows may pass if    all rows pass if
 *   at::date = '2024-03-01'       v = '2024-03-01'         v = '2024-03-01'
 *   at = '2024-03-01 12:00'       v = '2024-03-01'         never
 *   at &lt; '2024-03-02'             v &lt;= '2024-03-01'        v &lt; '2024-03-02'
 *   weight &gt; 5                    always                   never
 * </pre>
 *
 * The first line works for any condition on the expression, the second for any expression of one
 * column, and the third for those that never fall as the column rises.
 */
public final class SubpartitionPruning {
  private static final int MOST_LISTED_VALUES = 1024;

  private static final Set<ScalarFunction> IGNORE_SCALES =
      EnumSet.range(ScalarFunction.IS_NULL, ScalarFunction.IN);

  /** The subpartitioning's expression, over the scan's columns. */
  private final Expr expression;

  private final Column value;

  private SubpartitionPruning(Scan scan, Subpartitioning subpartitioning, List<Field> fields) {
    this.expression =
        subpartitioning.over(
            field ->
                scan.columnOf(field)
                    .orElseGet(() -> new Column(-1 - field, "unread", fields.get(field).type())));
    this.value = new Column(Integer.MIN_VALUE, "subpartition", subpartitioning.type());
  }

  /** Tests whether any row of a file of this table may pass the scan's filter. */
  public static Predicate<DataFile> mayPass(Scan scan, TableManifest table) {
    return test(scan, table, false);
  }

  /** Tests whether all rows of a file of this table are certain to pass the scan's filter. */
  public static Predicate<DataFile> allPass(Scan scan, TableManifest table) {
    return test(scan, table, true);
  }

  /** Those of these subpartitions whose rows could pass the filter. Empty if it cannot be told. */
  public static Optional<Set<Value>> mayPass(Scan scan, Table table, List<Value> values) {
    return passing(scan, table, values, false);
  }

  private static Predicate<DataFile> test(Scan scan, TableManifest manifest, boolean all) {
    if (scan.filter().equals(Literal.TRUE)) {
      return _ -> true;
    }
    List<Value> values =
        manifest.files().stream().flatMap(file -> file.subpartition().stream()).distinct().toList();
    Optional<Set<Value>> passing = passing(scan, manifest.table(), values, all);
    return passing.isEmpty()
        ? _ -> !all
        : file -> passing.get().contains(file.subpartition().orElseThrow());
  }

  private static Optional<Set<Value>> passing(
      Scan scan, Table table, List<Value> values, boolean all) {
    Optional<Subpartitioning> by = table.layout().subpartitioning();
    if (by.isEmpty()
        || scan.filter().equals(Literal.TRUE)
        || by.get().mayBeStale(values.stream())) {
      return Optional.empty();
    }
    if (values.isEmpty()) {
      return Optional.of(Set.of());
    }
    var pruning = new SubpartitionPruning(scan, by.get(), table.fields());
    try {
      return Optional.of(pruning.valuesWhere(pruning.condition(scan.filter(), all), values));
    } catch (StowageException _) {
      // The scan raises the error itself, if a row gets that far.
      RowSizeAndCancellationGuard.checkCancelled();
      return Optional.empty();
    }
  }

  private Set<Value> valuesWhere(Expr condition, List<Value> values) {
    Batch passing =
        CompiledFilter.compile(condition, List.of(value))
            .apply(Batch.of(values.size(), Vector.of(value.type(), values)));
    return IntStream.range(0, passing.rows())
        .mapToObj(row -> passing.column(0).value(row, value.type()))
        .collect(Collectors.toSet());
  }

  /**
   * A condition on the value that is sufficient for all rows to pass, or else necessary for any.
   */
  private Expr condition(Expr filter, boolean all) {
    Expr exact = withValue(filter);
    if (exact.columns().allMatch(value::equals)) {
      return exact;
    }
    if (filter instanceof FunctionCall call
        && (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR)) {
      return new FunctionCall(
          call.function(),
          call.arguments().stream().map(part -> condition(part, all)).toList(),
          DataType.BOOLEAN);
    }
    return ofBound(filter, all)
        .or(() -> all ? Optional.empty() : ofListedValues(filter))
        .orElse(all ? Literal.FALSE : Literal.TRUE);
  }

  private Expr withValue(Expr expr) {
    if (expr.equals(expression)) {
      return value;
    }
    if (expr instanceof FunctionCall test && IGNORE_SCALES.contains(test.function())) {
      return new FunctionCall(
          test.function(),
          test.arguments().stream()
              .map(part -> isTrimmedTo(part) ? value : withValue(part))
              .toList(),
          test.type());
    }
    return expr instanceof FunctionCall call
        ? new FunctionCall(
            call.function(), call.arguments().stream().map(this::withValue).toList(), call.type())
        : expr;
  }

  /** Whether the expression is this NUMERIC without its trailing zeros. */
  private boolean isTrimmedTo(Expr number) {
    return expression instanceof FunctionCall call
        && call.function() == ScalarFunction.TRIM_SCALE
        && call.argument(0).equals(number);
  }

  /**
   * For {@code column = x} and {@code column IN (x, y)}. Equal DOUBLEs, or NUMERICs of different
   * scales, need not give equal results.
   */
  private Optional<Expr> ofListedValues(Expr filter) {
    if (!(filter instanceof FunctionCall call)
        || (call.function() != ScalarFunction.EQUAL && call.function() != ScalarFunction.IN)
        || !(call.argument(0) instanceof Column column)
        || !isOnlyInput(column)
        || column.type().equalValuesMayDiffer()
        || call.arguments().size() > MOST_LISTED_VALUES) {
      return Optional.empty();
    }
    List<Expr> tests = new ArrayList<>(List.of(Literal.FALSE));
    for (Expr listed : call.arguments().subList(1, call.arguments().size())) {
      if (!(listed instanceof Literal literal)
          || !literal.type().keyType().equals(column.type().keyType())) {
        return Optional.empty();
      }
      // No row equals a constant that its column cannot hold.
      Optional<Literal> held = ComparisonSimplifier.exactly(literal, column.type());
      if (held.isPresent() || !(literal.value() instanceof Value.Exact)) {
        tests.add(compared(ScalarFunction.NOT_DISTINCT, held.orElse(literal).value()));
      }
    }
    return Optional.of(new FunctionCall(ScalarFunction.OR, tests, DataType.BOOLEAN));
  }

  /** For a bound on a whole number or a time, from the last value within it or the first beyond. */
  private Optional<Expr> ofBound(Expr filter, boolean all) {
    Optional<ColumnLiteralComparison> found =
        ColumnLiteralComparison.of(filter)
            .filter(test -> test.isBound() && isOnlyInput(test.column()));
    if (found.isEmpty()
        || !neverFalls(expression)
        || !(found.get().value() instanceof Value.Whole(long bound))
        || bound == Long.MIN_VALUE
        || bound == Long.MAX_VALUE) {
      return Optional.empty();
    }
    boolean upper = found.get().isUpperBound();
    int outwards = upper ? 1 : -1;
    long lastWithin = found.get().includesValue() ? bound : bound - outwards;
    return Optional.of(
        all
            ? compared(
                upper ? ScalarFunction.LESS : ScalarFunction.GREATER,
                new Value.Whole(lastWithin + outwards))
            : compared(
                upper ? ScalarFunction.LESS_OR_EQUAL : ScalarFunction.GREATER_OR_EQUAL,
                new Value.Whole(lastWithin)));
  }

  /** Compares the value with the one that a row has whose only column is {@code input}. */
  private Expr compared(ScalarFunction comparison, Value input) {
    return FunctionCall.predicate(
        comparison,
        value,
        ConstantFolder.compute(expression.substitute(column -> new Literal(input, column.type()))));
  }

  private boolean isOnlyInput(Column column) {
    return expression.columns().allMatch(column::equals);
  }

  /** Whether a larger input never gives a smaller result, and only NULL gives NULL. */
  private static boolean neverFalls(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return expr instanceof Column;
    }
    Expr first = call.argument(0);
    Expr last = call.arguments().getLast();
    return switch (call.function()) {
      case CAST -> isOrderedAlike(first.type(), call.type()) && neverFalls(first);
      case DATE_TRUNC -> neverFalls(last);
      case EXTRACT -> first.equals(Literal.text("year")) && neverFalls(last);
      case ADD, SUBTRACT, ADD_DAYS, ADD_MICROS ->
          wholeNumber(last).isPresent() && neverFalls(first);
      case DIVIDE -> wholeNumber(last).orElse(0) > 0 && neverFalls(first);
      default -> false;
    };
  }

  private static boolean isOrderedAlike(DataType from, DataType to) {

    return (from.isInteger() && to.isInteger()) || (from.isDateOrTime() && to.isDateOrTime());
  }

  private static OptionalLong wholeNumber(Expr expr) {
    return expr instanceof Literal(Value.Whole(long whole), DataType _)
        ? OptionalLong.of(whole)
        : OptionalLong.empty();
  }
}
