package io.stowage.sql.interpreter;

import com.google.common.collect.Lists;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.typing.AggregateFunctionResolver;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A call of an aggregate, which is computed from all the rows of a group at once.
 *
 * @param inputs its arguments, followed by the keys of its ORDER BY
 * @param function is given the inputs of the rows that pass the filter, in the order of their
 *     arrival
 */
record InterpretedAggregate(
    PgType type,
    List<InterpretedExpression> inputs,
    Optional<InterpretedExpression> filter,
    Function<List<List<Value>>, Value> function) {
  static boolean exists(String name) {
    return AggregateFunctionResolver.exists(name)
        || name.equals("array_agg")
        || name.equals("string_agg");
  }

  static InterpretedAggregate of(ExpressionSyntax.FunctionCall call, ExpressionInterpreter rows) {
    List<InterpretedExpression> arguments =
        call.star()
            ? List.of(InterpretedExpression.of(Literal.TRUE))
            : rows.compile(call.arguments()).stream().map(rows.types()::typed).toList();
    InterpretedAggregate plain = of(call.token(), arguments, rows.types());
    List<InterpretedExpression> keys =
        rows.compile(call.orderBy().stream().map(OrderByItem::key).toList());
    Comparator<List<Value>> order =
        RowOrder.of(call.orderBy(), arguments.size(), RowOrder.typesOf(keys));
    return new InterpretedAggregate(
        plain.type,
        Stream.concat(plain.inputs.stream(), keys.stream()).toList(),
        call.filter().map(rows::condition),
        group ->
            plain.function.apply(
                (call.distinct() ? distinct(group, RowOrder.typesOf(plain.inputs)) : group.stream())
                    .sorted(order)
                    .toList()));
  }

  private static InterpretedAggregate of(
      SqlToken name, List<InterpretedExpression> arguments, PgTypeCoercion types) {
    PgType type = arguments.isEmpty() ? PgBaseType.UNKNOWN.type() : arguments.getFirst().type();
    Comparator<Value> order = PredicateInterpreter.order(type);
    return switch (name.value() + "/" + arguments.size()) {
      case "count/1" ->
          of(PgBaseType.INT8.type(), arguments, group -> PgValues.of(known(group).count()));
      case "bool_and/1", "every/1", "bool_or/1" ->
          of(
              name.synthetic(name.kind(), name.is("bool_or") ? "max" : "min"),
              List.of(types.condition(arguments.getFirst())),
              types);
      case "min/1", "any_value/1" ->
          of(type, arguments, group -> known(group).min(order).orElse(Value.NULL));
      case "max/1" -> of(type, arguments, group -> known(group).max(order).orElse(Value.NULL));
      case "sum/1" -> sum(arguments.getFirst(), types);
      case "array_agg/1" -> {
        PgType array = ArrayFunctionInterpreter.arrayOf(type);
        yield of(
            array,
            arguments,
            group -> group.isEmpty() ? Value.NULL : PgValues.array(array, firsts(group)));
      }
      case "string_agg/2" -> {
        if (type.is(PgBaseType.BYTEA)) {
          throw name.unsupported("string_agg of BYTEA in a query of the catalogs");
        }
        PgType text = PgBaseType.TEXT.type();
        yield of(
            text,
            arguments.stream().map(argument -> types.cast(argument, text)).toList(),
            group ->
                known(group).findAny().isEmpty()
                    ? Value.NULL
                    : ArrayFunctionInterpreter.joined(
                        firsts(group), i -> PgValues.text(text, group.get(i).get(1)).orElse("")));
      }
      default ->
          throw name.unsupported("this call of %s in a query of the catalogs".formatted(name));
    };
  }

  private static InterpretedAggregate of(
      PgType type,
      List<InterpretedExpression> inputs,
      Function<List<List<Value>>, Value> function) {
    return new InterpretedAggregate(type, inputs, Optional.empty(), function);
  }

  private static InterpretedAggregate sum(InterpretedExpression value, PgTypeCoercion types) {
    DataType summed = value.type().dataType();
    PgType type =
        PgType.of(
            summed.kind() == DataType.Kind.DECIMAL || summed.kind() == DataType.Kind.BIGINT
                ? NumericType.PLAIN
                : summed.isInteger()
                    ? DataType.BIGINT
                    : summed.equals(DataType.INTERVAL) || summed.equals(DataType.TIME)
                        ? DataType.INTERVAL
                        : DataType.DOUBLE);
    RowVariable pair = new RowVariable(0);
    InterpretedExpression plus =
        KernelCall.of(
            "+",
            List.of(
                new InterpretedExpression(type, () -> pair.get(0)),
                new InterpretedExpression(type, () -> pair.get(1))));
    BinaryOperator<Value> add =
        (a, b) -> {
          pair.set(List.of(a, b));
          return plus.value();
        };
    InterpretedExpression total = new InterpretedExpression(type, () -> pair.get(0));
    InterpretedExpression result =
        summed.kind() == DataType.Kind.REAL ? types.cast(total, value.type()) : total;
    return of(
        result.type(),
        List.of(types.cast(value, type)),
        group -> {
          pair.set(List.of(known(group).reduce(add).orElse(Value.NULL)));
          return result.value();
        });
  }

  /** As in PostgreSQL, dropping repeats leaves the values sorted. */
  private static Stream<List<Value>> distinct(List<List<Value>> group, List<PgType> types) {
    return RowOrder.firstOfEach(group, types, 0, types.size())
        .sorted(Comparator.comparing(List::getFirst, Value::compare));
  }

  private static List<Value> firsts(List<List<Value>> group) {
    return Lists.transform(group, List::getFirst);
  }

  private static Stream<Value> known(List<List<Value>> group) {
    return firsts(group).stream().filter(value -> !(value instanceof Value.Null));
  }
}
