package io.stowage.sql.planbuilder;

import static io.stowage.sql.typing.BoundExpression.whole;
import static io.stowage.sql.typing.ScalarFunctionResolver.call;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ComparisonKeys;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.JsonFunctionSignatures;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Plans percentiles and the mode. A window function numbers each group's values in order, and a
 * filtered aggregate then picks the values with the right numbers. So no group has to fit in
 * memory.
 */
public final class OrderedSetAggregatePlanner {
  private static final BoundExpression DESCENDING = BoundExpression.Untyped.of(Optional.of("desc"));

  private final GroupByPlanner grouping;
  private final LogicalPlanBuilder input;
  private final SortKey order;
  private final BoundExpression value;

  /** The keys of one grouping set. */
  private final List<Column> set;

  private OrderedSetAggregatePlanner(
      GroupByPlanner grouping, List<Column> set, Expr value, boolean descending) {
    this.set = set;
    this.grouping = grouping;
    this.input = grouping.input();
    this.order = new SortKey(input.column(value), new SortDirection(descending, false));
    this.value = BoundExpression.of(order.column());
  }

  /** The last arguments of {@link #apply}, for WITHIN GROUP (ORDER BY value). */
  public static List<BoundExpression> sortedBy(BoundExpression value, SortDirection direction) {
    return direction.descending() ? List.of(value, DESCENDING) : List.of(value);
  }

  /**
   * The arguments are the fraction if there is one, the value, and a direction if one was given.
   */
  public static BoundExpression apply(
      String name,
      List<BoundExpression> arguments,
      Optional<Expr> filter,
      GroupByPlanner grouping) {
    return grouping.forEachSet(set -> apply(name, arguments, filter, grouping, set));
  }

  private static BoundExpression apply(
      String name,
      List<BoundExpression> arguments,
      Optional<Expr> filter,
      GroupByPlanner grouping,
      List<Column> set) {
    int position = name.startsWith("percentile") ? 1 : 0;
    if (arguments.size() <= position
        || arguments.size() > position + 2
        || (arguments.size() == position + 2
            && !(arguments.getLast() instanceof BoundExpression.Untyped))) {
      throw new StowageException(
          SqlState.UNDEFINED_FUNCTION, name + " needs WITHIN GROUP (ORDER BY one value)");
    }
    boolean descending = arguments.getLast().equals(DESCENDING);
    BoundExpression fraction =
        position == 1
            ? fraction(arguments.getFirst())
            : BoundExpression.of(LiteralTyping.real(0.5));
    Function<Expr, OrderedSetAggregatePlanner> over =
        value ->
            new OrderedSetAggregatePlanner(
                grouping,
                set,
                filter.map(f -> ConditionalFunctionResolver.when(f, value)).orElse(value),
                descending);
    BoundExpression sorted = arguments.get(position);
    JsonFunctionSignatures.refuseAsText(name, sorted);
    return switch (name) {
      case "mode" -> picked(sorted, value -> over.apply(value).mode(keyOf(sorted, filter)));
      case "percentile_disc" -> picked(sorted, value -> over.apply(value).discrete(fraction));
      default -> continuous(call("+", sorted), over, fraction);
    };
  }

  private static BoundExpression picked(BoundExpression sorted, Function<Expr, Expr> pick) {
    return TypeCoercion.unified(
        List.of(sorted),
        values -> ComparisonKeys.extreme(values, keys -> pick.apply(keys.getFirst())));
  }

  /** What equal values have in common, if that is not the value itself. */
  private static Optional<Expr> keyOf(BoundExpression sorted, Optional<Expr> filter) {
    return Optional.of(sorted)
        .filter(ComparisonKeys::isNeeded)
        .map(ComparisonKeys::groupable)
        .map(
            key -> filter.map(passes -> ConditionalFunctionResolver.when(passes, key)).orElse(key));
  }

  private static BoundExpression fraction(BoundExpression written) {
    String what = "a percentile's fraction";
    BoundExpression fraction =
        BoundExpression.of(
            LiteralTyping.require(
                TypeCoercion.assign(written, new Field(what, DataType.DOUBLE)), what));
    if (ScalarFunctionResolver.holds("<", fraction, whole(0))
        || ScalarFunctionResolver.holds(">", fraction, whole(1))) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, what + " must be from 0 to 1");
    }
    return fraction;
  }

  private Expr discrete(BoundExpression fraction) {
    BoundExpression position = call("ceil", call("*", fraction, count(set)));
    return at(number(), call("case", call("=", position, whole(0)), whole(1), position)).value();
  }

  private static BoundExpression continuous(
      BoundExpression sorted,
      Function<Expr, OrderedSetAggregatePlanner> over,
      BoundExpression fraction) {
    List<Expr> neighbours = new ArrayList<>();
    BoundExpression lower =
        TypeCoercion.unified(
            List.of(sorted),
            values -> {
              neighbours.addAll(over.apply(values.getFirst()).neighbours(fraction));
              return neighbours.getFirst();
            });
    BoundExpression upper = TypeCoercion.unified(List.of(sorted), _ -> neighbours.get(1));
    if (!sorted.is(DataType.Kind.INTERVAL)) {
      lower = BoundExpression.of(TypeCoercion.to(lower, DataType.DOUBLE));
      upper = BoundExpression.of(TypeCoercion.to(upper, DataType.DOUBLE));
    }
    BoundExpression share = BoundExpression.of(neighbours.getLast());
    return call(
        "case",
        call("=", share, whole(0)),
        lower,
        call("+", lower, call("*", share, call("-", upper, lower))));
  }

  /**
   * The values before and after the fraction's position, and how far that is from the first to the
   * second.
   */
  private List<Expr> neighbours(BoundExpression fraction) {
    BoundExpression position = call("*", fraction, call("-", count(set), whole(1)));
    BoundExpression index = call("-", number(), whole(1));
    return List.of(
        at(index, call("floor", position)).value(),
        at(index, call("ceil", position)).value(),
        grouping.accumulator().min(call("-", position, call("floor", position)).value()));
  }

  private Expr mode(Optional<Expr> key) {
    Column peers = key.map(input::column).orElse(order.column());
    BoundExpression repeats = count(Stream.concat(set.stream(), Stream.of(peers)).toList());
    BoundExpression most = window(set, List.of(), "max", List.of(repeats));
    var commonest = grouping.accumulator(false, Optional.of(call("=", repeats, most).value()));
    return order.direction().descending()
        ? commonest.max(order.column())
        : commonest.min(order.column());
  }

  private BoundExpression at(BoundExpression number, BoundExpression wanted) {
    return BoundExpression.of(
        grouping
            .accumulator(false, Optional.of(call("=", number, wanted).value()))
            .min(order.column()));
  }

  private BoundExpression number() {
    return window(set, List.of(order), "row_number", List.of());
  }

  private BoundExpression count(List<Column> keys) {
    return window(keys, List.of(), "count", List.of(value));
  }

  private BoundExpression window(
      List<Column> keys, List<SortKey> by, String function, List<BoundExpression> arguments) {
    WindowPlanner window = new WindowPlanner(input, keys, by);
    BoundExpression result = window.call(function, arguments, WindowFrame.WHOLE);
    window.finish();
    return result;
  }
}
