package io.stowage.optimizer.check;

import static io.stowage.model.expr.ScalarFunction.CAST;
import static io.stowage.model.expr.ScalarFunction.IN;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Derives the facts that follow from computing an expression, or from knowing that it is true. */
final class ExpressionFactRules {
  private ExpressionFactRules() {}

  static void addComputed(Column column, Expr value, VerifiedFacts facts) {
    if (isNeverNull(value, facts)) {
      facts.addNotNull(column);
    }
    addSame(column, value, facts);
    List<Column> alternatives = new ArrayList<>();
    if (collectAlternatives(value, alternatives) && alternatives.size() > 1) {
      facts.wholesOf(alternatives).forEach(whole -> facts.addEquality(column, whole));
    }
  }

  /** Whether a value is the first of some columns that is not NULL. Those are added to the list. */
  private static boolean collectAlternatives(Expr value, List<Column> columns) {
    return switch (withoutKeyCasts(value)) {
      case Column column -> columns.add(column);
      case FunctionCall call ->
          call.function() == ScalarFunction.COALESCE
              && call.arguments().stream()
                  .allMatch(argument -> collectAlternatives(argument, columns));
      case Literal _ -> false;
    };
  }

  static void addTrue(Expr condition, VerifiedFacts facts) {
    for (Expr conjunct : condition.conjuncts()) {
      notNullIfTrue(conjunct).forEach(facts::addNotNull);
      switch (conjunct) {
        case Column column -> facts.addEquality(column, Literal.TRUE);
        case FunctionCall call -> addEqualities(call, facts);
        case Literal _ -> {}
      }
    }
  }

  /** The columns that are not NULL in any row for which the condition is true. */
  static Set<Column> notNullIfTrue(Expr condition) {
    if (!(condition instanceof FunctionCall call)) {
      return nullWith(condition);
    }
    Set<Column> columns = new HashSet<>();
    switch (call.function()) {
      case AND -> call.arguments().forEach(part -> columns.addAll(notNullIfTrue(part)));
      case OR -> {
        columns.addAll(notNullIfTrue(call.argument(0)));
        call.arguments().stream().skip(1).forEach(part -> columns.retainAll(notNullIfTrue(part)));
      }
      case IS_NOT_NULL -> columns.addAll(nullWith(call.argument(0)));
      default -> columns.addAll(nullWith(call));
    }
    return columns;
  }

  private static void addEqualities(FunctionCall call, VerifiedFacts facts) {
    Expr first = withoutKeyCasts(call.argument(0));
    Expr last = withoutKeyCasts(call.arguments().getLast());
    switch (call.function()) {
      case EQUAL, NOT_DISTINCT, IN -> {
        if (call.arguments().size() == 2) {
          addSame(first, last, facts);
          addSame(last, first, facts);
        }
      }
      case IS_NULL -> addSame(first, Literal.nullOf(first.type()), facts);
      case NOT -> addSame(first, Literal.FALSE, facts);
      default -> {}
    }
  }

  /** No dependency is drawn where equal values, as -0.0 and 0.0, may give other results. */
  private static void addSame(Expr target, Expr value, VerifiedFacts facts) {
    if (!(target instanceof Column column)) {
      return;
    }
    if (withoutKeyCasts(value) instanceof ColumnOrLiteral source
        && source.type().keyType().equals(column.type().keyType())) {
      facts.addEquality(column, source);
      return;
    }
    List<Column> arguments = value.columns().toList();
    if (arguments.stream().noneMatch(argument -> argument.type().equalValuesMayDiffer())) {
      facts.addFunction(arguments, column, !nullWith(value).isEmpty());
    }
  }

  private static Expr withoutKeyCasts(Expr expr) {
    return expr instanceof FunctionCall call
            && (call.function() == CAST || call.function() == ScalarFunction.TRIM_SCALE)
            && call.argument(0).type().castsToEqualKey(call.type())
        ? withoutKeyCasts(call.argument(0))
        : expr;
  }

  /** The columns that make the expression NULL whenever any one of them is NULL. */
  private static Set<Column> nullWith(Expr expr) {
    return switch (expr) {
      case Column column -> Set.of(column);
      case FunctionCall call when call.function() == IN -> nullWith(call.argument(0));
      case FunctionCall call when call.function().isStrict() -> {
        Set<Column> columns = new HashSet<>();
        call.arguments().forEach(argument -> columns.addAll(nullWith(argument)));
        yield columns;
      }
      case FunctionCall _, Literal _ -> Set.of();
    };
  }

  private static boolean isNeverNull(Expr expr, VerifiedFacts facts) {
    if (!(expr instanceof FunctionCall call)) {
      return facts.isNotNull((ColumnOrLiteral) expr);
    }
    List<Expr> arguments = call.arguments();
    IntPredicate never = i -> isNeverNull(arguments.get(i), facts);
    IntStream all = IntStream.range(0, arguments.size());
    return switch (call.function()) {
      case IS_NULL, IS_NOT_NULL, NOT_DISTINCT, KEY_HASH -> true;

      case COALESCE, GREATEST, LEAST -> all.anyMatch(never);
      case CASE -> all.filter(i -> i % 2 == 1 || i == arguments.size() - 1).allMatch(never);
      default -> !call.function().mayFindNothing() && all.allMatch(never);
    };
  }
}
