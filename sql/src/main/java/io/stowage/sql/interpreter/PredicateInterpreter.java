package io.stowage.sql.interpreter;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Comparisons and connectives, in SQL's logic of three values. */
record PredicateInterpreter(InterpreterContext context) {
  InterpretedExpression compare(
      String operator, InterpretedExpression left, InterpretedExpression right) {
    List<InterpretedExpression> pair = types().comparable(left, right);
    BinaryOperator<Value> comparison = comparison(operator, pair.getFirst().type());
    return InterpretedExpression.predicate(
        () -> comparison.apply(pair.getFirst().value(), pair.getLast().value()));
  }

  /** Compares two values, or two rows for equality. */
  InterpretedExpression compare(
      String operator, List<InterpretedExpression> left, List<InterpretedExpression> right) {
    if (left.size() != right.size()) {
      throw new StowageException(SqlState.SYNTAX_ERROR, "the rows differ in length");
    }
    if (left.size() > 1 && Set.of("<", "<=", ">", ">=").contains(operator)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a query of the catalogs cannot order rows with " + operator);
    }
    return connective(
        operator.equals("<>") ? Value.TRUE : Value.FALSE,
        IntStream.range(0, left.size())
            .mapToObj(i -> compare(operator, left.get(i), right.get(i)))
            .toList());
  }

  /** OR if the decisive value is TRUE, and AND if it is FALSE. */
  InterpretedExpression connective(Value decisive, List<InterpretedExpression> operands) {
    List<InterpretedExpression> conditions = operands.stream().map(types()::condition).toList();
    return InterpretedExpression.predicate(
        () -> fold(decisive, conditions, InterpretedExpression::value));
  }

  InterpretedExpression anyOfArray(
      String operator, InterpretedExpression left, InterpretedExpression written) {
    InterpretedExpression array =
        written.isUntyped()
            ? types().cast(written, PgTypeCoercion.unlimited(types().typed(left).type()).array())
            : written;
    PgType type = ArrayFunctionInterpreter.requireArray(array);
    RowVariable element = context.newVariable();
    InterpretedExpression test =
        compare(operator, left, new InterpretedExpression(type.element(), () -> element.get(0)));
    return array.map(
        test.type(),
        value -> anyRow(element, Lists.transform(PgValues.elements(type, value), List::of), test));
  }

  InterpretedExpression anyOfQuery(
      String operator, List<InterpretedExpression> left, VirtualTable query) {
    RowVariable row = context.newVariable();
    InterpretedExpression test = compare(operator, left, columnsOf(query, row));
    return InterpretedExpression.predicate(() -> anyRow(row, query.rows().get(), test));
  }

  static List<InterpretedExpression> columnsOf(VirtualTable table, RowVariable row) {
    return IntStream.range(0, table.columns().size())
        .mapToObj(i -> new InterpretedExpression(table.columns().get(i).type(), () -> row.get(i)))
        .toList();
  }

  /** The order of two values of a type, neither of which is NULL. */
  static Comparator<Value> order(PgType type) {
    if (!type.isArray()) {
      return Comparator.comparing(value -> RowOrder.key(value, type), Value::compare);
    }
    return Comparator.comparing(
        array -> PgValues.elements(type, array),
        Comparators.<Value, Value>lexicographical(Value::compare));
  }

  private Value anyRow(RowVariable variable, List<List<Value>> rows, InterpretedExpression test) {
    return fold(
        Value.TRUE,
        rows,
        row -> {
          context.step();
          variable.set(row);
          return test.value();
        });
  }

  private static <T> Value fold(Value decisive, List<T> operands, Function<T, Value> truth) {
    Value result = Value.of(decisive.equals(Value.FALSE));
    for (T operand : operands) {
      Value next = truth.apply(operand);
      if (next.equals(decisive)) {
        return decisive;
      }
      result = next instanceof Value.Null ? next : result;
    }
    return result;
  }

  private static BinaryOperator<Value> comparison(String operator, PgType type) {
    IntPredicate holds =
        switch (operator) {
          case "<" -> sign -> sign < 0;
          case "<=" -> sign -> sign <= 0;
          case ">" -> sign -> sign > 0;
          case ">=" -> sign -> sign >= 0;
          case "<>" -> sign -> sign != 0;
          default -> sign -> sign == 0;
        };
    boolean comparesNulls = operator.equals("is not distinct from");
    Comparator<Value> order = order(type);
    return (a, b) -> {
      if (a instanceof Value.Null || b instanceof Value.Null) {
        return comparesNulls ? Value.of(a.equals(b)) : Value.NULL;
      }
      return Value.of(holds.test(order.compare(a, b)));
    };
  }

  private PgTypeCoercion types() {
    return new PgTypeCoercion(context.database());
  }
}
