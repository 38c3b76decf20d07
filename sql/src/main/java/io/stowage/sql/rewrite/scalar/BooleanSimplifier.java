package io.stowage.sql.rewrite.scalar;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.IN;
import static io.stowage.model.expr.ScalarFunction.IS_NOT_NULL;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;
import static io.stowage.model.expr.ScalarFunction.NOT;
import static io.stowage.model.expr.ScalarFunction.OR;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Simplifies AND, OR and NOT in three-valued logic. Operands must be simplified already, and keep
 * their order.
 */
final class BooleanSimplifier {
  private BooleanSimplifier() {}

  static Expr and(List<Expr> operands) {
    return connect(AND, operands, Literal.TRUE, Literal.FALSE);
  }

  static Expr or(List<Expr> operands) {
    Expr flat = connect(OR, operands, Literal.FALSE, Literal.TRUE);
    if (flat instanceof FunctionCall call && call.function() == OR) {
      return factored(call.arguments()).or(() -> asIn(call.arguments())).orElse(flat);
    }
    return flat;
  }

  static Expr not(Expr operand) {
    if (operand instanceof Literal(Value.Whole(long truth), _)) {
      return truth == 0 ? Literal.TRUE : Literal.FALSE;
    }
    if (!(operand instanceof FunctionCall call)) {
      return operand instanceof Literal ? operand : FunctionCall.predicate(NOT, operand);
    }
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case NOT -> arguments.getFirst();
      case AND -> or(arguments.stream().map(BooleanSimplifier::not).toList());
      case OR -> and(arguments.stream().map(BooleanSimplifier::not).toList());
      case IS_NULL -> FunctionCall.predicate(IS_NOT_NULL, arguments.getFirst());
      case IS_NOT_NULL -> FunctionCall.predicate(IS_NULL, arguments.getFirst());
      default ->
          ComparisonSimplifier.isOrdering(call.function())
              ? new FunctionCall(
                  ComparisonSimplifier.opposite(call.function()), arguments, DataType.BOOLEAN)
              : FunctionCall.predicate(NOT, operand);
    };
  }

  private static Expr connect(
      ScalarFunction connective, List<Expr> operands, Literal neutral, Literal deciding) {
    Set<Expr> flat = new LinkedHashSet<>();
    for (Expr operand : operands) {
      if (operand instanceof FunctionCall call && call.function() == connective) {
        flat.addAll(call.arguments());
      } else if (operand.equals(deciding)) {
        return deciding;
      } else if (!operand.equals(neutral)) {
        flat.add(operand);
      }
    }
    return switch (flat.size()) {
      case 0 -> neutral;
      case 1 -> flat.iterator().next();
      default -> new FunctionCall(connective, List.copyOf(flat), DataType.BOOLEAN);
    };
  }

  /** {@code (a AND b) OR (c AND a)} is {@code a AND (b OR c)}, unless c might be guarding a. */
  private static Optional<Expr> factored(List<Expr> disjuncts) {
    List<Expr> common = new ArrayList<>(disjuncts.getFirst().conjuncts());
    for (Expr disjunct : disjuncts) {
      List<Expr> conjuncts = disjunct.conjuncts();
      common.removeIf(
          factor ->
              !conjuncts.contains(factor)
                  || (RuntimeErrorRisk.of(factor).matters()
                      && !factor.equals(conjuncts.getFirst())));
      if (common.isEmpty()) {
        return Optional.empty();
      }
    }
    List<Expr> rests = new ArrayList<>();
    for (Expr disjunct : disjuncts) {
      rests.add(Expr.and(disjunct.conjuncts().stream().filter(c -> !common.contains(c)).toList()));
    }
    common.add(or(rests));
    return Optional.of(and(common));
  }

  /** {@code x = 1 OR x IN (2, 3)} is {@code x IN (1, 2, 3)}. */
  private static Optional<Expr> asIn(List<Expr> disjuncts) {
    Set<Expr> arguments = new LinkedHashSet<>();
    Optional<Column> subject = ComparisonSimplifier.subjectOf(disjuncts.getFirst());
    for (Expr disjunct : disjuncts) {
      if (subject.isEmpty()
          || !subject.equals(ComparisonSimplifier.subjectOf(disjunct))
          || !(disjunct instanceof FunctionCall call)
          || (call.function() != EQUAL && call.function() != IN)
          || !call.argument(1).type().equals(subject.get().type())) {
        return Optional.empty();
      }
      arguments.addAll(call.arguments());
    }
    return Optional.of(new FunctionCall(IN, List.copyOf(arguments), DataType.BOOLEAN));
  }
}
