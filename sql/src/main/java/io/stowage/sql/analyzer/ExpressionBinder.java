package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.WorkLimits;
import io.stowage.model.table.Field;
import io.stowage.sql.syntax.Expression;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.TypeName;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Resolves the names and types of expressions in one scope. An error that has no position of its
 * own gets that of the innermost syntax node.
 */
record ExpressionBinder(StatementContext context, Scope scope) {
  Term bind(Expression expression) {
    WorkLimits.checkCancelled();
    return expression.token().blame(() -> meaning(expression));
  }

  List<Term> bind(List<Expression> expressions) {
    List<Term> terms = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      terms.add(bind(expression));
    }
    return terms;
  }

  Expr condition(Expression expression) {
    return expression.token().blame(() -> Casts.condition(meaning(expression)));
  }

  /** Binds a value that INSERT stores in a column. It may be the word DEFAULT. */
  Term assigned(Expression expression, Field target) {
    return expression instanceof Expression.Default
        ? Term.defaultOf(target)
        : expression.token().blame(() -> Term.of(Casts.assign(meaning(expression), target)));
  }

  ExpressionBinder in(Clause clause) {
    return new ExpressionBinder(context, scope.in(clause));
  }

  private Term meaning(Expression expression) {
    Token token = expression.token();
    return switch (expression) {
      case Expression.Constant _ -> constant(token);
      case Expression.ColumnName column -> scope.column(column.parts());
      case Expression.Operation operation ->
          Functions.apply(operation.function(), bind(operation.operands()));
      case Expression.FunctionCall call -> new CallBinder(this, call).bind();
      case Expression.Cast cast -> cast(bind(cast.operand()), cast.type());
      case Expression.Case choice -> choice(choice);
      case Expression.Between between -> between(between);
      case Expression.Comparison comparison -> new PredicateBinder(this).comparison(comparison);
      case Expression.AnyOfList any -> new PredicateBinder(this).anyOfList(any);
      case Expression.AnyOfQuery any -> new PredicateBinder(this).anyOfQuery(any);
      case Expression.Exists exists -> new PredicateBinder(this).exists(exists);
      case Expression.NestedQuery query -> new PredicateBinder(this).onlyRow(query, 1).getFirst();
      case Expression.Row _ -> throw token.unsupported("a row as a value");
      case Expression.Default _ ->
          throw token.error(
              SqlState.SYNTAX_ERROR, "DEFAULT is allowed only in the VALUES of an INSERT");
    };
  }

  private Term constant(Token token) {
    return switch (token.kind()) {
      case NUMBER -> Term.of(Literals.number(token.value()));
      case STRING -> Term.Untyped.of(Optional.of(token.value()));
      case PARAMETER -> context.environment.parameter(token);
      case WORD ->
          token.is("null")
              ? Term.Untyped.NULL
              : Term.of(token.is("true") ? Literal.TRUE : Literal.FALSE);
      case QUOTED_NAME, SYMBOL, END -> throw token.syntaxError();
    };
  }

  private static Term cast(Term value, Optional<TypeName> type) {
    return type.map(name -> Term.of(Casts.explicit(value, name)))
        .orElseGet(() -> Functions.call("interval", value));
  }

  private Term choice(Expression.Case choice) {
    Optional<Term> subject = choice.subject().map(this::bind);
    List<Term> operands = new ArrayList<>();
    for (int i = 0; i < choice.when().size(); i++) {
      Term when = bind(choice.when().get(i));
      operands.add(subject.map(value -> Functions.call("=", value, when)).orElse(when));
      operands.add(bind(choice.then().get(i)));
    }
    operands.add(choice.otherwise().map(this::bind).orElse(Term.Untyped.NULL));
    return Functions.apply("case", operands);
  }

  private Term between(Expression.Between between) {
    Term value = bind(between.value());
    Term low = bind(between.low());
    Term high = bind(between.high());
    Term forward = within(value, low, high);
    return between.symmetric() ? Functions.call("or", forward, within(value, high, low)) : forward;
  }

  private static Term within(Term value, Term low, Term high) {
    return Functions.call(
        "and", Functions.call(">=", value, low), Functions.call("<=", value, high));
  }
}
