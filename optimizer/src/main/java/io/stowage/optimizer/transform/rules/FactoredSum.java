package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes a sum over joined rows from sums over groups of one input, although its argument reads
 * other inputs too. Whatever is the same in all rows of a group is taken out of the sum:
 *
 * <pre>
 * sum(weight * km)                      =>  sum(partial * km)                      partial := sum(weight)
 * sum(CASE WHEN late THEN weight END)   =>  sum(CASE WHEN late THEN partial END)
 * sum(km)                               =>  sum(km * rows)                         rows := count(*)
 * </pre>
 *
 * <p>All of it is computed in NUMERICs, which are exact.
 */
sealed interface FactoredSum {
  /** A value that the lower aggregate sums. */
  record Summed(Expr value) implements FactoredSum {}

  /** A value that is computed above the join, once for all the rows of a group. */
  record Repeated(Expr value) implements FactoredSum {}

  record Product(FactoredSum summed, Expr factor) implements FactoredSum {}

  /** A CASE, with one more result than conditions. */
  record Chosen(List<Expr> conditions, List<FactoredSum> results) implements FactoredSum {}

  /** Factors an exact number, given the columns of the input that is aggregated. */
  static FactoredSum of(Expr value, Set<Column> below) {
    if (value.columns().noneMatch(below::contains)) {
      return new Repeated(value);
    }
    boolean cannotFail = RuntimeErrorRisk.of(value) == RuntimeErrorRisk.NONE;
    if (cannotFail && value.columns().allMatch(below::contains)) {
      return new Summed(value);
    }
    FunctionCall call = (FunctionCall) value;
    List<Expr> arguments = call.arguments();
    if (cannotFail && call.function() == ScalarFunction.MULTIPLY) {
      int summed = arguments.getFirst().columns().anyMatch(below::contains) ? 0 : 1;
      return new Product(of(arguments.get(summed), below), arguments.get(1 - summed));
    }
    if (call.function() != ScalarFunction.CASE) {
      return new Repeated(value);
    }
    List<Expr> conditions = new ArrayList<>();
    List<FactoredSum> results = new ArrayList<>();
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      conditions.add(arguments.get(i));
      results.add(of(arguments.get(i + 1), below));
    }
    results.add(of(arguments.getLast(), below));
    return new Chosen(conditions, results);
  }

  /** The columns that are still read above the join, by which the input must be grouped. */
  default Stream<Column> columnsAbove() {
    return switch (this) {
      case Summed _ -> Stream.empty();
      case Repeated(Expr value) -> value.columns();
      case Product(FactoredSum summed, Expr factor) ->
          Stream.concat(summed.columnsAbove(), factor.columns());
      case Chosen(List<Expr> conditions, List<FactoredSum> results) ->
          Stream.concat(
              conditions.stream().flatMap(Expr::columns),
              results.stream().flatMap(FactoredSum::columnsAbove));
    };
  }

  /** The sum over the rows that one joined group stands for. */
  default Expr ofGroup(AggregateSplitter levels) {
    return switch (this) {
      case Summed(Expr value) -> levels.lowerSum(value);
      case Repeated(Literal(Value.Null _, _)) -> Literal.nullOf(NumericType.PLAIN);
      case Repeated(Expr value) -> times(value, levels.lowerRows());
      case Product(FactoredSum summed, Expr factor) -> times(summed.ofGroup(levels), factor);
      case Chosen(List<Expr> conditions, List<FactoredSum> results) -> {
        List<Expr> arguments = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
          Collections.addAll(arguments, conditions.get(i), results.get(i).ofGroup(levels));
        }
        arguments.add(results.getLast().ofGroup(levels));
        yield new FunctionCall(ScalarFunction.CASE, arguments, NumericType.PLAIN);
      }
    };
  }

  private static Expr times(Expr a, Expr b) {
    return FunctionCall.of(ScalarFunction.MULTIPLY, NumericType.PLAIN, numeric(a), numeric(b));
  }

  private static Expr numeric(Expr number) {
    return number.type().isInteger()
        ? FunctionCall.of(ScalarFunction.CAST, NumericType.PLAIN, number)
        : number;
  }
}
