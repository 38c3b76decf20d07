package io.stowage.sql.analyzer;

import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.typing.BoundExpression;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The parameters of several executions of one write, which are bound as one statement. As a list,
 * it has the values of the execution that is being bound.
 *
 * <p>An expression is bound for each execution just as it would be by itself, so it has the same
 * types, values and errors. The constants in which the results differ become columns of a table:
 *
 * <pre>
 * n + 5, id = 7
 * n + 2, id = 9      n + a, id = b      over VALUES (5, 7, 0), (2, 9, 1) AS (a, b, position)
 * </pre>
 */
public final class GatheredParameters extends AbstractList<BoundExpression> {
  /** The functions that take a column wherever they take a constant. */
  private static final Set<ScalarFunction> TAKE_COLUMNS =
      EnumSet.of(
          ScalarFunction.AND,
          ScalarFunction.OR,
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.NOT_DISTINCT,
          ScalarFunction.CASE,
          ScalarFunction.COALESCE,
          ScalarFunction.GREATEST,
          ScalarFunction.LEAST,
          ScalarFunction.ADD,
          ScalarFunction.SUBTRACT,
          ScalarFunction.MULTIPLY,
          ScalarFunction.DIVIDE,
          ScalarFunction.CONCAT);

  /** Each constant is kept for each position, at least until it is known never to differ. */
  private static final int MOST_CONSTANTS = 1 << 18;

  /** Says that only the first so many executions can be one statement, which may be none. */
  public static final class Cut extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final int executions;

    private Cut(int executions) {
      super(null, null, false, false);
      this.executions = executions;
    }

    public int executions() {
      return executions;
    }
  }

  private final List<List<BoundExpression>> executions;
  private final int rowsEach;
  private final Map<Column, List<Value>> lifted = new HashMap<>();
  private final List<Column> pending = new ArrayList<>();
  private int position;
  private boolean wasRead;
  private boolean changesEachRowOnce;
  private boolean hasRandomValues;

  /** {@code rowsEach} is the number of rows in the statement's VALUES, or 1 if it has none. */
  public GatheredParameters(List<List<BoundExpression>> executions, int rowsEach) {
    this.executions = executions;
    this.rowsEach = rowsEach;
  }

  @Override
  public BoundExpression get(int index) {
    wasRead = true;
    return executions.get(position / rowsEach).get(index);
  }

  @Override
  public int size() {
    return executions.getFirst().size();
  }

  /** Whether no position can change more than one row. It is known once the statement is bound. */
  public boolean changesAtMostOneRowEach() {
    return changesEachRowOnce;
  }

  void noteAtMostOneRowEach() {
    changesEachRowOnce = true;
  }

  /** Whether the statement, once it is bound, calls a random function, be it for a DEFAULT. */
  public boolean hasRandomValues() {
    return hasRandomValues;
  }

  void noteRandomValue() {
    hasRandomValues = true;
  }

  /** Binds expressions that are the same for all rows of an execution. */
  List<Expr> lift(ColumnIdAllocator ids, Supplier<List<Expr>> bind) {
    return lift(ids, true, _ -> bind.get());
  }

  /** Binds a cell of VALUES, given the number of its row in the statement. */
  Expr liftCell(ColumnIdAllocator ids, IntFunction<Expr> bind) {
    return lift(ids, rowsEach == 1, row -> List.of(bind.apply(row))).getFirst();
  }

  private List<Expr> lift(
      ColumnIdAllocator ids, boolean isSameForAllRows, IntFunction<List<Expr>> bind) {
    position = 0;
    wasRead = false;
    List<Expr> first = folded(bind.apply(0));
    if (!wasRead && isSameForAllRows) {
      return first;
    }
    requireRoomFor(first.stream().mapToLong(GatheredParameters::constantsIn).sum());
    List<List<Literal>> constants = new ArrayList<>();
    for (; position < positions(); position++) {
      List<Expr> own = position == 0 ? first : bindOrCut(bind);
      int next = 0;
      for (int i = 0; i < first.size(); i++) {
        next = collect(first.get(i), own.get(i), true, constants, next);
      }
    }
    position = 0;
    Iterator<List<Literal>> leaves = constants.iterator();
    return first.stream().map(expr -> overColumns(expr, leaves, ids)).toList();
  }

  /** A cut leaves room for as many again, so that a statement of many columns needs only a few. */
  private void requireRoomFor(long constants) {
    long ofEachExecution = (1 + lifted.size() + constants) * rowsEach;
    if (ofEachExecution * executions.size() > MOST_CONSTANTS) {
      throw new Cut((int) (MOST_CONSTANTS / 2 / ofEachExecution));
    }
  }

  private static long constantsIn(Expr expr) {
    return switch (expr) {
      case Column _ -> 0;
      case Literal _ -> 1;
      case FunctionCall call ->
          call.arguments().stream().mapToLong(GatheredParameters::constantsIn).sum();
    };
  }

  /** An execution that cannot be bound gets its error once those before it have run. */
  private List<Expr> bindOrCut(IntFunction<List<Expr>> bind) {
    try {
      return folded(bind.apply(position % rowsEach));
    } catch (StowageException _) {
      throw cutAt(position);
    }
  }

  private static List<Expr> folded(List<Expr> exprs) {
    return exprs.size() == 1 && exprs.getFirst() instanceof Literal
        ? exprs
        : exprs.stream().map(GatheredParameters::folded).toList();
  }

  static Expr folded(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return expr;
    }
    var whole = new FunctionCall(call.function(), folded(call.arguments()), call.type());
    return whole.arguments().stream().allMatch(Literal.class::isInstance)
        ? ExpressionSimplifier.value(whole)
        : whole;
  }

  /**
   * Adds the constants of {@code own} to the lists from {@code next} on, and returns the one after.
   */
  private int collect(
      Expr first, Expr own, boolean mayDiffer, List<List<Literal>> constants, int next) {
    if (first instanceof Literal expected
        && own instanceof Literal literal
        && (mayDiffer ? isAlike(expected.type(), literal.type()) : expected.equals(literal))) {
      if (position == 0) {
        constants.add(new ArrayList<>(positions()));
      }
      constants.get(next).add(literal.equals(expected) ? expected : literal);
      return next + 1;
    }
    if (first instanceof FunctionCall expected
        && own instanceof FunctionCall call
        && expected.function() == call.function()
        && expected.type().equals(call.type())
        && expected.arguments().size() == call.arguments().size()) {
      // A call of nothing but constants is left only if it fails.
      boolean takesColumns =
          TAKE_COLUMNS.contains(call.function())
              && !call.arguments().stream().allMatch(Literal.class::isInstance);
      for (int i = 0; i < call.arguments().size(); i++) {
        next = collect(expected.argument(i), call.argument(i), takesColumns, constants, next);
      }
      return next;
    }
    if (first instanceof Column && first.equals(own)) {
      return next;
    }
    throw cutAt(position);
  }

  /** Drivers declare the narrowest integer that holds each value. */
  static boolean isAlike(DataType first, DataType other) {
    return first.equals(other) || (first.isInteger() && other.isInteger());
  }

  private Expr overColumns(Expr expr, Iterator<List<Literal>> constants, ColumnIdAllocator ids) {
    return switch (expr) {
      case Column _ -> expr;
      case FunctionCall call ->
          new FunctionCall(
              call.function(),
              call.arguments().stream()
                  .map(argument -> overColumns(argument, constants, ids))
                  .toList(),
              call.type());
      case Literal first -> {
        List<Literal> all = constants.next();
        if (all.stream().allMatch(first::equals)) {
          yield first;
        }
        boolean hasOneType = all.stream().allMatch(own -> own.type().equals(first.type()));
        Column column = ids.fresh("parameter", hasOneType ? first.type() : DataType.BIGINT);
        lifted.put(column, all.stream().map(Literal::value).toList());
        pending.add(column);
        yield column;
      }
    };
  }

  boolean hasPendingColumns() {
    return !pending.isEmpty();
  }

  /**
   * The table of the columns that have been made since the last, followed by each row's position.
   */
  LogicalPlan takeTable(ColumnIdAllocator ids) {
    List<List<Value>> columns =
        pending.stream().map(this::valuesOf).map(Optional::orElseThrow).toList();
    List<List<Value>> rows = new ArrayList<>(positions());
    for (int at = 0; at < positions(); at++) {
      Value[] row = new Value[columns.size() + 1];
      for (int column = 0; column < columns.size(); column++) {
        row[column] = columns.get(column).get(at);
      }
      row[columns.size()] = new Value.Whole(at);
      rows.add(List.of(row));
    }
    pending.add(ids.fresh("position", DataType.BIGINT));
    LogicalPlan table = LogicalPlan.of(new Values(List.copyOf(pending), rows));
    pending.clear();
    return table;
  }

  /** The value at each position, if the expression is a constant for each. */
  Optional<List<Value>> valuesOf(Expr expr) {
    return expr instanceof Literal literal
        ? Optional.of(Collections.nCopies(positions(), literal.value()))
        : Optional.ofNullable(expr instanceof Column column ? lifted.get(column) : null);
  }

  /** Ends the executions before the first that repeats a key. A key with a NULL equals no other. */
  void cutAtRepeat(List<List<Value>> keyColumns) {
    Set<List<Value>> seen = new HashSet<>();
    for (int at = 0; at < positions(); at++) {
      List<Value> key = new ArrayList<>(keyColumns.size());
      for (List<Value> column : keyColumns) {
        key.add(Value.canonical(column.get(at)));
      }
      if (!key.contains(Value.NULL) && !seen.add(key)) {
        throw cutAt(at);
      }
    }
  }

  Cut cutAt(int at) {
    return new Cut(at / rowsEach);
  }

  private int positions() {
    return executions.size() * rowsEach;
  }
}
