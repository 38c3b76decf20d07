package io.stowage.sql.planbuilder;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.Intervals;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans the relations that are written out in a query's text: VALUES and generate_series. */
public record ValuesAndSeriesPlanner(ColumnIdAllocator ids) {
  private static final String BOUND = "a bound of generate_series";
  private static final int MAX_MONTHS = 1_000_000;

  public RelationPlan values(List<List<BoundExpression>> rows) {
    List<List<Expr>> columns =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(i -> TypeCoercion.unify(rows.stream().map(row -> row.get(i)).toList()))
            .toList();
    if (!columns.stream().flatMap(List::stream).allMatch(Literal.class::isInstance)) {
      return new SetOperationPlanner(ids)
          .union(
              rows.stream().map(row -> new RelationPlan(LogicalPlanBuilder.oneRow(), row)).toList(),
              true);
    }
    List<Column> names =
        IntStream.range(0, columns.size())
            .mapToObj(i -> ids.fresh("column" + (i + 1), columns.get(i).getFirst().type()))
            .toList();
    List<List<Value>> values =
        IntStream.range(0, rows.size())
            .mapToObj(
                row -> columns.stream().map(column -> ((Literal) column.get(row)).value()).toList())
            .toList();
    return new RelationPlan(
        LogicalPlan.of(new Values(names, values)), SetOperationPlanner.fields(names, rows));
  }

  /** The rows of a series, whose values rise or fall from one to the next. */
  public record Series(RelationPlan rows, SortKey order) {}

  public Series series(String name, List<BoundExpression> arguments) {
    RelationPlan rows = rowsOfSeries(name, arguments);
    Column value = (Column) rows.fields().getFirst().value();
    Field bound =
        new Field(
            BOUND, value.type().kind() == DataType.Kind.DECIMAL ? NumericType.PLAIN : value.type());
    boolean falls =
        ScalarFunctionResolver.holds(
            ">",
            BoundExpression.of(TypeCoercion.assign(arguments.getFirst(), bound)),
            BoundExpression.of(TypeCoercion.assign(arguments.get(1), bound)));
    return new Series(rows, new SortKey(value, falls ? SortDirection.DESC : SortDirection.ASC));
  }

  private RelationPlan rowsOfSeries(String name, List<BoundExpression> arguments) {
    if (arguments.size() == 3 && arguments.stream().anyMatch(ValuesAndSeriesPlanner::isTime)) {
      return times(name, arguments);
    }
    if (arguments.size() < 2
        || arguments.size() > 3
        || !arguments.stream().allMatch(ValuesAndSeriesPlanner::isExact)) {
      throw new StowageException(
          SqlState.UNDEFINED_FUNCTION,
          "generate_series takes two or three integers or DECIMALs, or two TIMESTAMPs and an INTERVAL");
    }
    if (arguments.stream().anyMatch(a -> a.is(DataType.Kind.DECIMAL))) {
      return decimals(name, arguments);
    }
    List<OptionalLong> bounds = arguments.stream().map(a -> LiteralTyping.whole(a, BOUND)).toList();
    boolean narrow = arguments.stream().allMatch(a -> !a.is(DataType.Kind.BIGINT));
    Column column = ids.fresh(name, narrow ? DataType.INTEGER : DataType.BIGINT);
    OptionalLong step = bounds.size() == 3 ? bounds.getLast() : OptionalLong.of(1);
    long count = count(bounds.getFirst(), bounds.get(1), step);
    return RelationPlan.of(
        LogicalPlan.of(
            new GenerateSeries(column, bounds.getFirst().orElse(0), step.orElse(1), count)));
  }

  private RelationPlan times(String name, List<BoundExpression> arguments) {
    // PostgreSQL prefers a TIMESTAMPTZ unless a TIMESTAMP is given.
    boolean ofInstants =
        arguments.stream().anyMatch(term -> term.is(DataType.Kind.TIMESTAMPTZ))
            || arguments.stream().noneMatch(term -> term.is(DataType.Kind.TIMESTAMP));
    Field bound = new Field(BOUND, ofInstants ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP);
    BoundExpression first = BoundExpression.of(TypeCoercion.assign(arguments.getFirst(), bound));
    BoundExpression last = BoundExpression.of(TypeCoercion.assign(arguments.get(1), bound));
    Optional<Interval> known =
        Intervals.constant(arguments.getLast(), "the step of generate_series");
    Interval stride = known.orElse(Interval.ZERO);
    BoundExpression step = BoundExpression.of(new Literal(stride.value(), DataType.INTERVAL));
    BoundExpression distance =
        BoundExpression.of(
            FunctionCall.of(
                ScalarFunction.DIFFERENCE, DataType.BIGINT, last.value(), first.value()));
    long count =
        count(
            OptionalLong.of(0),
            LiteralTyping.whole(distance, bound.name()),
            known.stream().mapToLong(it -> it.key().dayAndTimeMicros()).findAny());
    if ((stride.months() != 0 || (stride.days() != 0 && Intervals.hasUnevenDays(bound.type())))
        && count > 0) {
      return calendar(name, first, last, step, stride.key().dayAndTimeMicros() > 0 ? "<=" : ">=");
    }
    return steps(name, count, index -> after(first, step, index));
  }

  private RelationPlan decimals(String name, List<BoundExpression> arguments) {
    List<BoundExpression> terms =
        TypeCoercion.unify(arguments).stream().map(BoundExpression::of).toList();
    BoundExpression step = terms.size() == 3 ? terms.getLast() : BoundExpression.whole(1);
    long count =
        count(
            Stream.of(terms.getFirst(), terms.get(1), step)
                .map(term -> TypeCoercion.to(term, NumericType.PLAIN))
                .map(number -> finite(LiteralTyping.require(number, BOUND).value()))
                .toList());
    // The first value has its own scale, and the others at least the step's.
    return steps(
        name,
        count,
        index ->
            ScalarFunctionResolver.call(
                "case",
                ScalarFunctionResolver.call("=", index, BoundExpression.whole(0)),
                terms.getFirst(),
                after(terms.getFirst(), step, index)));
  }

  private static Optional<BigDecimal> finite(Value number) {
    if (number instanceof Value.Real) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, BOUND + " cannot be NaN or infinity");
    }
    return number instanceof Value.Exact(BigDecimal exact) ? Optional.of(exact) : Optional.empty();
  }

  private static BoundExpression after(
      BoundExpression first, BoundExpression step, BoundExpression steps) {
    return ScalarFunctionResolver.call("+", first, ScalarFunctionResolver.call("*", steps, step));
  }

  private RelationPlan steps(String name, long count, UnaryOperator<BoundExpression> ofIndex) {
    Column index = ids.fresh("index", DataType.BIGINT);
    LogicalPlanBuilder plan =
        new LogicalPlanBuilder(ids, LogicalPlan.of(new GenerateSeries(index, 0, 1, count)));
    BoundExpression value = ofIndex.apply(BoundExpression.of(index));
    return plan.select(List.of(BoundExpression.of(plan.column(value.value(), name))));
  }

  /**
   * Lists a series whose step has months, or days in a zone whose clocks change. Those differ in
   * length and each value is computed from the one before it, so the Series operator cannot produce
   * these.
   */
  private RelationPlan calendar(
      String name,
      BoundExpression first,
      BoundExpression last,
      BoundExpression step,
      String within) {
    List<List<Value>> rows = new ArrayList<>();
    for (BoundExpression time = first;
        ScalarFunctionResolver.holds(within, time, last);
        time = ScalarFunctionResolver.call("+", time, step)) {
      if (rows.size() == MAX_MONTHS) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "a series of months is too long");
      }
      rows.add(List.of(LiteralTyping.require(time.value(), name).value()));
    }
    return RelationPlan.of(
        LogicalPlan.of(new Values(List.of(ids.fresh(name, first.value().type())), rows)));
  }

  private static boolean isExact(BoundExpression term) {
    return term instanceof BoundExpression.Untyped
        || term.is(DataType.Kind.DECIMAL)
        || (term instanceof BoundExpression.Typed(Expr expr, _) && expr.type().isInteger());
  }

  private static boolean isTime(BoundExpression term) {
    return term.is(DataType.Kind.INTERVAL)
        || term.is(DataType.Kind.DATE)
        || term.is(DataType.Kind.TIMESTAMP)
        || term.is(DataType.Kind.TIMESTAMPTZ);
  }

  private static long count(OptionalLong first, OptionalLong last, OptionalLong step) {
    return count(
        Stream.of(first, last, step)
            .map(bound -> bound.stream().mapToObj(BigDecimal::valueOf).findAny())
            .toList());
  }

  /** For the first value, the last and the step, of which any may be NULL. */
  private static long count(List<Optional<BigDecimal>> bounds) {
    if (bounds.stream().anyMatch(Optional::isEmpty)) {
      return 0;
    }
    BigDecimal step = bounds.getLast().orElseThrow();
    if (step.signum() == 0) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "the step of generate_series must not be zero");
    }
    BigDecimal distance = bounds.get(1).orElseThrow().subtract(bounds.getFirst().orElseThrow());
    BigInteger count = distance.add(step).divide(step, 0, RoundingMode.DOWN).toBigInteger();
    if (count.signum() > 0 && count.bitLength() >= Long.SIZE) {
      throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the series has too many rows");
    }
    return count.max(BigInteger.ZERO).longValue();
  }
}
