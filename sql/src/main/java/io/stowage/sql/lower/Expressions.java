package io.stowage.sql.lower;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.sql.calcite.Opaque;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Term;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;

/**
 * Reads Calcite's expressions as terms.
 *
 * @param outer the fields of the enclosing queries' current rows
 * @param windows the window functions that have been computed
 */
record Expressions(
    RexBuilder builder,
    List<Term> fields,
    Map<CorrelationId, List<Term>> outer,
    Map<RexOver, Term> windows) {
  Term term(RexNode node) {
    return switch (node) {
      case RexInputRef field -> fields.get(field.getIndex());
      case RexFieldAccess access when access.getReferenceExpr() instanceof RexCorrelVariable row ->
          Objects.requireNonNull(outer.get(row.id)).get(access.getField().getIndex());
      case RexLiteral literal -> literal(literal);
      case RexOver over -> Objects.requireNonNull(windows.get(over));
      case RexSubQuery _ ->
          throw new StowageException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a subquery in the ON of an outer join cannot read both sides of the join");
      case RexCall call when call.getOperator() instanceof Opaque opaque ->
          opaque.apply(terms(call.getOperands()));
      case RexCall call ->
          introduced(RelOptUtil.collapseExpandedIsNotDistinctFromExpr(call, builder));
      default -> throw new IllegalStateException("unexpected expression " + node);
    };
  }

  List<Term> terms(List<RexNode> nodes) {
    List<Term> terms = new ArrayList<>();
    for (RexNode node : nodes) {
      terms.add(term(node));
    }
    return terms;
  }

  List<Expr> conjuncts(RexNode condition) {
    return Casts.condition(term(condition)).conjuncts();
  }

  static Term literal(RexLiteral literal) {
    return switch (literal.getValue()) {
      case null -> Term.Untyped.NULL;
      case Boolean truth -> Term.of(truth ? Literal.TRUE : Literal.FALSE);
      case BigDecimal number -> Term.of(Literals.number(number.toPlainString()));
      default -> throw new IllegalStateException("unexpected literal " + literal);
    };
  }

  /** A call that Calcite wrote itself. Its casts only concern the types that it imagines. */
  private Term introduced(RexCall call) {
    String name = call.getOperator().getName().toLowerCase(Locale.ROOT);
    return switch (call.getKind()) {
      case CAST -> term(call.getOperands().getFirst());
      case SEARCH -> term(RexUtil.expandSearch(builder, null, call));
      case IS_NOT_TRUE, IS_NOT_FALSE ->
          Functions.call(
              "not", Functions.apply(name.replace("not ", ""), terms(call.getOperands())));
      default -> {
        List<Term> operands = terms(call.getOperands());
        yield call.getOperands().getFirst() instanceof RexCall first
                && first.getOperator() instanceof Opaque written
            ? written.token().blame(() -> Functions.apply(name, operands))
            : Functions.apply(name, operands);
      }
    };
  }
}
