package io.stowage.sql.typing;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.AggregateFunctionResolver.Accumulator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The aggregates that collect a group's values in some order. All are the engine's STRING_AGG,
 * since an array is its elements' bytes one after another: {@code array_agg(x ORDER BY t)} joins
 * the arrays {@code ARRAY[x]} without a delimiter. A call's arguments are those that SQL has, then
 * any condition that a row must meet, and then its sort keys.
 */
public final class CollectingAggregates {
  public static final String STRING_AGG = "string_agg";
  public static final String ARRAY_AGG = "array_agg";

  private static final Map<String, Integer> ARGUMENTS =
      Map.of(
          STRING_AGG,
          2,
          ARRAY_AGG,
          1,
          "json_agg",
          1,
          "jsonb_agg",
          1,
          "json_object_agg",
          2,
          "jsonb_object_agg",
          2);

  private CollectingAggregates() {}

  public static boolean exists(String name) {
    return ARGUMENTS.containsKey(name);
  }

  /** Whether it is such an aggregate, with all its own arguments and no sort key. */
  public static boolean isUnordered(String name, List<?> arguments) {
    return ARGUMENTS.getOrDefault(name, -1) == arguments.size();
  }

  private static List<BoundExpression> further(
      String name, List<BoundExpression> arguments, Kind kind) {
    return arguments.stream()
        .skip(ARGUMENTS.getOrDefault(name, 0))
        .filter(argument -> argument.is(kind))
        .toList();
  }

  /** Whether a row whose arguments are NULL counts, so that a FILTER must be a further argument. */
  public static boolean mindsNulls(String name) {
    return exists(name) && !name.equals(STRING_AGG);
  }

  /** A further argument, which orders the values. */
  public static BoundExpression sortKey(BoundExpression value, SortDirection direction) {
    return keyOfBytes(ComparisonKeys.sortable(value), direction);
  }

  /** A sort key for a value of any type, even one that SQL cannot sort. */
  public static BoundExpression tieBreaker(Expr value) {
    return keyOfBytes(value, SortDirection.ASC);
  }

  private static BoundExpression keyOfBytes(Expr value, SortDirection direction) {
    Expr key =
        FunctionCall.of(
            ScalarFunction.SORT_KEY,
            DataType.BYTEA,
            value,
            direction.descending() ? Literal.TRUE : Literal.FALSE);
    Value ofNull = Value.Binary.of((byte) (direction.nullsFirst() ? 0 : 2));
    return BoundExpression.of(
        ConditionalFunctionResolver.coalesce(key, new Literal(ofNull, DataType.BYTEA)));
  }

  /** The further arguments that sort the values in this order. */
  public static List<BoundExpression> sortKeys(List<SortKey> order) {
    return order.stream()
        .map(key -> sortKey(BoundExpression.of(key.column()), key.direction()))
        .toList();
  }

  /** One BYTEA that sorts the rows as these keys do. */
  public static Expr packed(List<SortKey> order) {
    List<Expr> keys = sortKeys(order).stream().map(BoundExpression::value).toList();
    return switch (keys.size()) {
      case 0 -> new Literal(Value.Binary.of(), DataType.BYTEA);
      case 1 -> keys.getFirst();
      default -> new FunctionCall(ScalarFunction.CONCAT, keys, DataType.BYTEA);
    };
  }

  /** The arguments that SQL has. */
  public static List<BoundExpression> valuesAmong(String name, List<BoundExpression> arguments) {
    return arguments.subList(0, ARGUMENTS.getOrDefault(name, 0));
  }

  public static Optional<Expr> filterAmong(String name, List<BoundExpression> arguments) {
    return further(name, arguments, Kind.BOOLEAN).stream().findFirst().map(BoundExpression::value);
  }

  public static List<BoundExpression> sortKeysAmong(String name, List<BoundExpression> arguments) {
    return further(name, arguments, Kind.BYTEA);
  }

  static Expr apply(FunctionArguments a, Accumulator ofAllRows, boolean isDistinct) {
    String name = a.function();
    List<Expr> keys =
        further(name, a.terms(), Kind.BYTEA).stream().map(BoundExpression::value).toList();
    List<BoundExpression> filter = further(name, a.terms(), Kind.BOOLEAN);
    Accumulator into =
        filter.isEmpty()
            ? ofAllRows
            : (function, entry, type) ->
                ofAllRows.add(
                    function,
                    entry.map(
                        each -> ConditionalFunctionResolver.when(filter.getFirst().value(), each)),
                    type);
    DataType json = name.startsWith("jsonb") ? DataType.JSONB : DataType.JSON;
    return switch (name) {
      case STRING_AGG ->
          a.get(0).is(Kind.BYTEA)
              ? joined(
                  a.bytea(0),
                  ConditionalFunctionResolver.coalesce(
                      a.bytea(1), new Literal(Value.Binary.of(), DataType.BYTEA)),
                  keys,
                  into)
              : joined(
                  a.text(0),
                  ConditionalFunctionResolver.coalesce(a.text(1), Literal.text("")),
                  keys,
                  into);
      case ARRAY_AGG -> array(a.get(0).value(), keys, into, isDistinct);
      case "json_agg", "jsonb_agg" -> {
        boolean isArray = a.get(0).is(Kind.ARRAY);
        boolean isComposite = isArray || a.get(0).detail() == TypeDetail.RECORD;
        Expr value =
            isComposite
                ? DeclaredTypeCasts.relabeled(JsonConstructors.textOf(a.get(0).value(), json), json)
                : a.get(0).value();
        boolean hasLines = isComposite && json.equals(DataType.JSON);
        Expr text =
            JsonConstructors.ofArray(
                array(value, keys, into, isDistinct && !hasLines), json, hasLines ? ", \n " : ", ");
        yield DeclaredTypeCasts.relabeled(text, json);
      }
      default -> {
        Expr fields =
            joined(
                JsonConstructors.field(a.get(0).value(), " : ", a.get(1).value(), DataType.JSON),
                Literal.text(", "),
                keys,
                into);
        yield DeclaredTypeCasts.relabeled(
            JsonConstructors.normalizedFor(json, JsonConstructors.enclosed("{ ", fields, " }")),
            json);
      }
    };
  }

  private static Expr array(Expr value, List<Expr> keys, Accumulator into, boolean isDistinct) {
    Expr all = joined(ArrayTyping.singleton(value), Literal.text(""), keys, into);
    // DISTINCT has told 1.5 from 1.50, but it has also sorted them next to each other.
    return isDistinct && ComparisonKeys.isNeeded(BoundExpression.of(all))
        ? FunctionCall.of(
            ScalarFunction.ARRAY_WITHOUT_REPEATS,
            all.type(),
            all,
            ArrayFunctionSignatures.keys(all))
        : all;
  }

  /** A value that is NULL is left out. */
  private static Expr joined(Expr value, Expr delimiter, List<Expr> keys, Accumulator into) {
    List<Expr> parts = Stream.concat(Stream.of(value, delimiter), keys.stream()).toList();
    return into.add(
        AggregateFunction.STRING_AGG,
        Optional.of(new FunctionCall(ScalarFunction.STRING_AGG_ENTRY, parts, DataType.BYTEA)),
        value.type());
  }
}
