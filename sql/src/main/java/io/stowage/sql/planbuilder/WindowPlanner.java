package io.stowage.sql.planbuilder;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowCall.Ranking;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.Window;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.sql.typing.AggregateFunctionResolver;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ExampleConstants;
import io.stowage.sql.typing.Intervals;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/** Builds the window functions that share one PARTITION BY and ORDER BY. */
public final class WindowPlanner {
  private static final Literal MICROS_PER_DAY = LiteralTyping.number("86400000000.0");

  private static final String OFFSET = "a frame's offset";

  private final LogicalPlanBuilder input;
  private final List<Column> keys;
  private final List<SortKey> order;
  private final List<WindowCall> calls = new ArrayList<>();

  public WindowPlanner(LogicalPlanBuilder input, List<Column> keys, List<SortKey> order) {
    this.input = input;
    this.keys = keys.stream().distinct().toList();
    this.order = order;
  }

  /** Numbers the rows of each group from 1, in this order. */
  public static Expr rowNumber(LogicalPlanBuilder input, List<Column> keys, List<SortKey> order) {
    WindowPlanner window = new WindowPlanner(input, keys, order);
    Expr number = window.call("row_number", List.of(), WindowFrame.WHOLE).value();
    window.finish();
    return number;
  }

  /** The functions that have no frame ignore it. */
  public BoundExpression call(String function, List<BoundExpression> arguments, WindowFrame frame) {
    return call(function, arguments, frame, false);
  }

  /** With {@code ignoresNulls}, a function that picks a row's value passes over the NULLs. */
  public BoundExpression call(
      String function, List<BoundExpression> arguments, WindowFrame frame, boolean ignoresNulls) {
    return switch (function) {
      case "row_number", "rank", "dense_rank" -> ranking(function, arguments, DataType.BIGINT);
      case "percent_rank", "cume_dist" -> ranking(function, arguments, DataType.DOUBLE);
      case "ntile" -> {
        requireArguments(function, arguments, 1, 1);
        yield add(
            new WindowCall.Ntile(
                output(function, DataType.INTEGER),
                positive(function, arguments.getFirst(), SqlState.INVALID_ARGUMENT_FOR_NTILE)));
      }
      case "lag", "lead" -> shift(function, arguments, ignoresNulls);
      case "first_value", "last_value", "nth_value" ->
          nth(function, arguments, frame, ignoresNulls);
      default ->
          AggregateFunctionResolver.apply(
              function, arguments, (f, argument, type) -> framed(f, argument, type, frame));
    };
  }

  /**
   * A bound of a frame, in the unit that {@link WindowFrame} asks for.
   *
   * @param sign -1 for PRECEDING and 1 for FOLLOWING
   */
  public Literal offset(WindowFrame.Unit unit, BoundExpression distance, int sign) {
    DataType key =
        unit == WindowFrame.Unit.ROWS ? DataType.BIGINT : order.getFirst().column().type();
    if (key.isByteString() || key.equals(DataType.BOOLEAN)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED, "RANGE with an offset cannot be ordered by " + key);
    }
    boolean isTime = key.isDateOrTime() || key.kind() == DataType.Kind.TIME;
    BoundExpression amount = isTime ? BoundExpression.of(microsOf(distance, key)) : distance;
    if (key.equals(DataType.DATE)) {
      amount = ScalarFunctionResolver.call("/", amount, BoundExpression.of(MICROS_PER_DAY));
    }
    Field field =
        new Field(
            OFFSET,
            isTime ? DataType.BIGINT : key.isFloatingPoint() ? DataType.DOUBLE : key.keyType());
    BoundExpression offset = BoundExpression.of(TypeCoercion.assign(amount, field));
    if (ExampleConstants.standIn(offset.value())) {
      return LiteralTyping.require(
          TypeCoercion.assign(BoundExpression.of(Literal.bigint(1)), field), field.name());
    }
    if (!ScalarFunctionResolver.holds(">=", offset, BoundExpression.of(Literal.bigint(0)))
        || !ScalarFunctionResolver.holds("=", offset, amount)
        || (field.type().equalValuesMayDiffer()
            && ScalarFunctionResolver.holds(
                "=", offset, BoundExpression.Untyped.of(Optional.of("NaN"))))) {
      throw new StowageException(
          SqlState.INVALID_FRAME_OFFSET,
          "a frame's offset must be zero or more, and no finer than what it counts");
    }
    return LiteralTyping.require(
        ScalarFunctionResolver.call(sign < 0 ? "-" : "+", offset).value(), field.name());
  }

  /** As in PostgreSQL, days and months mean nothing to a TIME. */
  private static Literal microsOf(BoundExpression distance, DataType key) {
    return key.isDateOrTime()
        ? Intervals.constantMicros(distance, OFFSET)
        : Intervals.constant(distance, OFFSET)
            .map(known -> Literal.bigint(known.micros()))
            .orElse(Literal.nullOf(DataType.BIGINT));
  }

  /** The days in a RANGE's {@link #offset} that may have other than 24 hours. */
  public long unevenDays(BoundExpression distance) {
    return Intervals.hasUnevenDays(order.getFirst().column().type())
        ? Intervals.constant(distance, OFFSET).map(Interval::days).orElse(0)
        : 0;
  }

  public void finish() {
    input.add(new Window(keys, order, calls, Optional.empty()));
  }

  private BoundExpression ranking(String function, List<BoundExpression> arguments, DataType type) {
    requireArguments(function, arguments, 0, 0);
    return add(
        new Ranking(
            output(function, type), Ranking.Kind.valueOf(function.toUpperCase(Locale.ROOT))));
  }

  private BoundExpression shift(
      String function, List<BoundExpression> arguments, boolean ignoresNulls) {
    requireArguments(function, arguments, 1, 3);
    OptionalLong distance =
        arguments.size() > 1
            ? LiteralTyping.whole(arguments.get(1), "the offset of " + function)
            : OptionalLong.of(1);
    return TypeCoercion.unified(
        List.of(
            arguments.getFirst(),
            arguments.size() == 3 ? arguments.getLast() : BoundExpression.Untyped.NULL),
        values -> {
          DataType type = values.getFirst().type();
          if (distance.isEmpty()) {
            return Literal.nullOf(type);
          }
          ColumnOrLiteral fallback =
              values.getLast() instanceof Literal literal
                  ? literal
                  : input.column(values.getLast());
          long offset = function.equals("lag") ? -distance.getAsLong() : distance.getAsLong();
          return add(new WindowCall.LeadOrLag(
                  output(function, type),
                  input.column(values.getFirst()),
                  offset,
                  fallback,
                  ignoresNulls && offset != 0))
              .value();
        });
  }

  private BoundExpression nth(
      String function, List<BoundExpression> arguments, WindowFrame frame, boolean ignoresNulls) {
    int count = function.equals("nth_value") ? 2 : 1;
    requireArguments(function, arguments, count, count);
    long position =
        count == 2
            ? positive(function, arguments.getLast(), SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE)
            : function.equals("first_value") ? 1 : -1;
    return input
        .columns(arguments.subList(0, 1))
        .getFirst()
        .map(
            value ->
                add(new WindowCall.NthValue(
                        output(function, value.type()),
                        input.column(value),
                        position,
                        frame,
                        ignoresNulls))
                    .value());
  }

  private Expr framed(
      AggregateFunction function, Optional<Expr> argument, DataType type, WindowFrame frame) {
    Column output = output(function.name().toLowerCase(Locale.ROOT), type);
    return add(new WindowCall.FramedAggregate(
            new AggregateCall(output, function, argument.map(input::column), Optional.empty()),
            frame))
        .value();
  }

  private Column output(String name, DataType type) {
    return input.ids().fresh(name, type);
  }

  private BoundExpression add(WindowCall call) {
    calls.add(call);
    return BoundExpression.of(call.output());
  }

  private static long positive(String function, BoundExpression term, SqlState otherwise) {
    long number =
        LiteralTyping.whole(term, "this argument of " + function)
            .orElse(ExampleConstants.areUsed() ? 1 : 0);
    if (number < 1) {
      throw new StowageException(otherwise, function + " needs a number greater than zero");
    }
    return number;
  }

  private static void requireArguments(
      String function, List<BoundExpression> arguments, int fewest, int most) {
    if (arguments.size() < fewest || arguments.size() > most) {
      throw new StowageException(
          SqlState.UNDEFINED_FUNCTION,
          "%s does not take %d arguments".formatted(function, arguments.size()));
    }
  }
}
