package io.stowage.sql.interpreter;

import com.google.common.collect.Sets;
import io.stowage.sql.interpreter.InterpreterContext.Tracked;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.List;
import java.util.Set;

/**
 * One conjunct of a WHERE or ON clause.
 *
 * @param equalSides its two sides, as one type, if it is an equality; otherwise nothing
 */
record JoinCondition(
    Tracked<InterpretedExpression> test, List<Tracked<InterpretedExpression>> equalSides) {
  static List<JoinCondition> conjunctsOf(ExpressionSyntax condition, ExpressionInterpreter clause) {
    InterpreterContext context = clause.context();
    if (condition instanceof ExpressionSyntax.Operation and && and.function().equals("and")) {
      return and.operands().stream().flatMap(each -> conjunctsOf(each, clause).stream()).toList();
    }
    if (condition instanceof ExpressionSyntax.Comparison equal
        && equal.operator().equals("=")
        && !(equal.left() instanceof ExpressionSyntax.Row)) {
      var left = context.tracking(() -> clause.compile(equal.left()));
      var right = context.tracking(() -> clause.compile(equal.right()));
      return List.of(equal.token().locateErrors(() -> equality(left, right, clause)));
    }
    return List.of(
        new JoinCondition(context.tracking(() -> clause.condition(condition)), List.of()));
  }

  static JoinCondition equality(
      Tracked<InterpretedExpression> left,
      Tracked<InterpretedExpression> right,
      ExpressionInterpreter clause) {
    List<InterpretedExpression> sides =
        clause.types().comparable(left.compiled(), right.compiled());
    return new JoinCondition(
        new Tracked<>(
            clause.predicates().compare("=", sides.getFirst(), sides.getLast()),
            Sets.union(left.reads(), right.reads())),
        List.of(
            new Tracked<>(sides.getFirst(), left.reads()),
            new Tracked<>(sides.getLast(), right.reads())));
  }

  /**
   * If this equates a function of one table's row with a value that does not depend on that row:
   * the function, and then the value. Otherwise nothing.
   */
  List<InterpretedExpression> asLookupIn(RowVariable row) {
    for (var sides : List.of(equalSides, equalSides.reversed())) {
      if (!sides.isEmpty()
          && sides.getFirst().reads().equals(Set.of(row))
          && !sides.getLast().reads().contains(row)) {
        return sides.stream().map(Tracked::compiled).toList();
      }
    }
    return List.of();
  }

  static List<InterpretedExpression> tests(List<JoinCondition> conditions) {
    return conditions.stream().map(condition -> condition.test().compiled()).toList();
  }
}
