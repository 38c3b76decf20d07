package io.stowage.sql.build;

import static io.stowage.sql.typing.Functions.call;
import static io.stowage.sql.typing.Term.whole;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.SortKey;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Direction;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Logic;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Plans percentiles and the mode. A window function numbers each group's values in order, and a
 * filtered aggregate then picks the values with the right numbers. So no group has to fit in
 * memory.
 */
public final class OrderedAggregate {
  private static final Term DESCENDING = Term.Untyped.of(Optional.of("desc"));

  private final Grouping grouping;
  private final PlanBuilder input;
  private final SortKey order;
  private final Term value;

  private OrderedAggregate(Grouping grouping, Expr value, boolean descending) {
    this.grouping = grouping;
    this.input = grouping.input();
    this.order = new SortKey(input.column(value), new Direction(descending, false));
    this.value = Term.of(order.column());
  }

  /** The last arguments of {@link #apply}, for WITHIN GROUP (ORDER BY value). */
  public static List<Term> sortedBy(Term value, Direction direction) {
    return direction.descending() ? List.of(value, DESCENDING) : List.of(value);
  }

  /**
   * The arguments are the fraction if there is one, the value, and a direction if one was given.
   */
  public static Term apply(
      String name, List<Term> arguments, Optional<Expr> filter, Grouping grouping) {
    int position = name.startsWith("percentile") ? 1 : 0;
    if (arguments.size() <= position
        || arguments.size() > position + 2
        || (arguments.size() == position + 2 && !(arguments.getLast() instanceof Term.Untyped))) {
      throw new StowageException(
          SqlState.UNDEFINED_FUNCTION, name + " needs WITHIN GROUP (ORDER BY one value)");
    }
    boolean descending = arguments.getLast().equals(DESCENDING);
    Term fraction = position == 1 ? fraction(arguments.getFirst()) : Term.of(Literals.real(0.5));
    Function<Expr, OrderedAggregate> over =
        value ->
            new OrderedAggregate(
                grouping, filter.map(f -> Logic.when(f, value)).orElse(value), descending);
    Term sorted = arguments.get(position);
    return switch (name) {
      case "mode" -> Spans.unified(List.of(sorted), values -> over.apply(values.getFirst()).mode());
      case "percentile_disc" ->
          Spans.unified(
              List.of(sorted), values -> over.apply(values.getFirst()).discrete(fraction));
      default ->
          sorted instanceof Term.Span
              ? Spans.unified(
                  List.of(sorted),
                  values ->
                      Casts.to(over.apply(values.getFirst()).continuous(fraction), DataType.BIGINT))
              : Term.of(over.apply(call("+", sorted).value()).continuous(fraction));
    };
  }

  private static Term fraction(Term written) {
    String what = "a percentile's fraction";
    Term fraction =
        Term.of(Literals.require(Casts.assign(written, new Field(what, DataType.DOUBLE)), what));
    if (Functions.holds("<", fraction, whole(0)) || Functions.holds(">", fraction, whole(1))) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, what + " must be from 0 to 1");
    }
    return fraction;
  }

  private Expr discrete(Term fraction) {
    Term position = call("ceil", call("*", fraction, count(grouping.onlySet())));
    return at(
            number(List.of(order)), call("case", call("=", position, whole(0)), whole(1), position))
        .value();
  }

  private Expr continuous(Term fraction) {
    Term position = call("*", fraction, call("-", count(grouping.onlySet()), whole(1)));
    Term index = call("-", number(List.of(order)), whole(1));
    Term lower = Term.of(Casts.to(at(index, call("floor", position)), DataType.DOUBLE));
    Term upper = Term.of(Casts.to(at(index, call("ceil", position)), DataType.DOUBLE));
    Term share =
        Term.of(grouping.accumulator().min(call("-", position, call("floor", position)).value()));
    return call(
            "case",
            call("=", share, whole(0)),
            lower,
            call("+", lower, call("*", share, call("-", upper, lower))))
        .value();
  }

  private Expr mode() {
    Term repeats =
        count(Stream.concat(grouping.onlySet().stream(), Stream.of(order.column())).toList());
    SortKey mostFirst = new SortKey(input.column(repeats.value()), Direction.DESC);
    return at(number(List.of(mostFirst, order)), whole(1)).value();
  }

  private Term at(Term number, Term wanted) {
    return Term.of(
        grouping
            .accumulator(false, Optional.of(call("=", number, wanted).value()))
            .min(order.column()));
  }

  private Term number(List<SortKey> by) {
    return window(grouping.onlySet(), by, "row_number", List.of());
  }

  private Term count(List<Column> keys) {
    return window(keys, List.of(), "count", List.of(value));
  }

  private Term window(List<Column> keys, List<SortKey> by, String function, List<Term> arguments) {
    Windowing window = new Windowing(input, keys, by);
    Term result = window.call(function, arguments, Frame.WHOLE);
    window.finish();
    return result;
  }
}
