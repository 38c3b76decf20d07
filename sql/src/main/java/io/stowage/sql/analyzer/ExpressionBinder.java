package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.typing.ArrayTyping;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CatalogTypeCasts;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.PaddedText;
import io.stowage.sql.typing.RowFunctionResolver;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TolerantCasts;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Resolves the names and types of expressions in one scope. An error that has no position of its
 * own gets that of the innermost syntax node.
 */
record ExpressionBinder(StatementBindingContext context, NameScope scope) {
  BoundExpression bind(ExpressionSyntax expression) {
    RowSizeAndCancellationGuard.checkCancelled();
    return expression.token().locateErrors(() -> bindNode(expression));
  }

  List<BoundExpression> bind(List<ExpressionSyntax> expressions) {
    List<BoundExpression> terms = new ArrayList<>(expressions.size());
    for (ExpressionSyntax expression : expressions) {
      terms.add(bind(expression));
    }
    return terms;
  }

  Expr condition(ExpressionSyntax expression) {
    return expression.token().locateErrors(() -> TypeCoercion.condition(bindNode(expression)));
  }

  /** Binds a value that INSERT stores in a column. It may be the word DEFAULT. */
  BoundExpression assigned(ExpressionSyntax expression, Field target) {
    return expression instanceof ExpressionSyntax.Default
        ? BoundExpression.of(new StoredExpressionBinder(context).defaultOf(target, scope), target)
        : expression
            .token()
            .locateErrors(
                () -> {
                  BoundExpression value = bindNode(expression);
                  return BoundExpression.of(
                      context
                          .environment
                          .readings()
                          .writing(() -> TypeCoercion.assign(value, target)),
                      target);
                });
  }

  /** Binds a scalar function or an operator as the user wrote it. */
  BoundExpression call(String function, List<BoundExpression> operands) {
    BoundExpression result = ScalarFunctionResolver.apply(function, operands);
    return scope
        .clause()
        .aggregation()
        .map(grouping -> grouping.withoutUnwrittenKeys(result, operands))
        .orElse(result);
  }

  ExpressionBinder in(ClauseContext clause) {
    return new ExpressionBinder(context, scope.in(clause));
  }

  private BoundExpression bindNode(ExpressionSyntax expression) {
    SqlToken token = expression.token();
    return switch (expression) {
      case ExpressionSyntax.Constant _ -> constant(token);
      case ExpressionSyntax.ColumnName column -> scope.column(column.parts());
      case ExpressionSyntax.Operation operation ->
          call(operation.function(), bind(operation.operands()));
      case ExpressionSyntax.FunctionCall call -> new FunctionCallBinder(this, call).bind();
      case ExpressionSyntax.Cast cast -> TypeCoercion.cast(bind(cast.operand()), cast.type());
      case ExpressionSyntax.PgCast cast -> cast(cast);
      case ExpressionSyntax.TryCast cast -> TolerantCasts.cast(bind(cast.operand()), cast.type());
      case ExpressionSyntax.ArrayOfList array ->
          BoundExpression.of(ArrayTyping.construct(bind(array.elements())));
      case ExpressionSyntax.AnyOfArray any -> new PredicateBinder(this).anyOfArray(any);
      case ExpressionSyntax.ArrayOfQuery array -> new PredicateBinder(this).arrayOf(array.query());
      case ExpressionSyntax.Subscript subscript ->
          call("[]", bind(List.of(subscript.array(), subscript.index())));
      case ExpressionSyntax.FieldSelection(_, ExpressionSyntax.FunctionCall call)
          when RowFunctionResolver.exists(call.name()) ->
          new FunctionCallBinder(this, call).field(token);
      case ExpressionSyntax.Case choice -> in(scope.clause().withinChoice()).caseExpression(choice);
      case ExpressionSyntax.Between between -> between(between);
      case ExpressionSyntax.Comparison comparison ->
          new PredicateBinder(this).comparison(comparison);
      case ExpressionSyntax.AnyOfList any -> new PredicateBinder(this).anyOfList(any);
      case ExpressionSyntax.AnyOfQuery any -> new PredicateBinder(this).anyOfQuery(any);
      case ExpressionSyntax.Exists exists -> new PredicateBinder(this).exists(exists);
      case ExpressionSyntax.NestedQuery query ->
          new PredicateBinder(this).onlyRow(query, 1).getFirst();
      case ExpressionSyntax.Row _, ExpressionSyntax.WholeRow _, ExpressionSyntax.FieldSelection _ ->
          throw token.unsupported("a row as a value");
      case ExpressionSyntax.Default _ ->
          throw token.error(
              SqlState.SYNTAX_ERROR,
              "DEFAULT is allowed only in the VALUES of an INSERT, and after SET");
    };
  }

  private BoundExpression constant(SqlToken token) {
    return switch (token.kind()) {
      case NUMBER -> BoundExpression.of(LiteralTyping.number(token.value()));
      case STRING -> context.environment.readings().string(token, context.zoneOfLiterals());
      case PARAMETER ->
          context.isInFunction()
              ? SqlFunctionBinder.parameter(token, scope)
              : context.environment.parameter(token);
      case WORD ->
          token.is("null")
              ? BoundExpression.Untyped.NULL
              : BoundExpression.of(token.is("true") ? Literal.TRUE : Literal.FALSE);
      case QUOTED_NAME, SYMBOL, END -> throw token.syntaxError();
    };
  }

  private BoundExpression cast(ExpressionSyntax.PgCast cast) {
    PgType type = cast.type();
    if (type.base().isOidAlias()) {
      throw cast.token()
          .unsupported(
              type + " here",
              "only a query of nothing but pg_catalog and information_schema can use it");
    }
    if (type.isArray() && cast.operand() instanceof ExpressionSyntax.ArrayOfList list) {
      return ArrayTyping.castEach(bind(list.elements()), type);
    }
    return type.isArray()
        ? ArrayTyping.cast(bind(cast.operand()), type)
        : CatalogTypeCasts.cast(bind(cast.operand()), type);
  }

  private BoundExpression caseExpression(ExpressionSyntax.Case choice) {
    Optional<BoundExpression> subject = choice.subject().map(this::bind);
    List<BoundExpression> operands = new ArrayList<>();
    for (int i = 0; i < choice.when().size(); i++) {
      BoundExpression when = bind(choice.when().get(i));
      operands.add(subject.map(value -> matches(value, when)).orElse(when));
      operands.add(bind(choice.then().get(i)));
    }
    operands.add(choice.otherwise().map(this::bind).orElse(BoundExpression.Untyped.NULL));
    BoundExpression result = ScalarFunctionResolver.apply("case", operands);
    // As in PostgreSQL, a branch that is always taken keeps its digits. No type may depend on a
    // parameter.
    return branchAlwaysTaken(operands)
        .filter(
            branch ->
                context.environment.parameters().isEmpty()
                    && branch.is(DataType.Kind.DECIMAL)
                    && result.is(DataType.Kind.DECIMAL))
        .orElse(result);
  }

  private static Optional<BoundExpression> branchAlwaysTaken(List<BoundExpression> operands) {
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      if (!(TypeCoercion.condition(operands.get(i)) instanceof Literal known)) {
        return Optional.empty();
      }
      if (known.equals(Literal.TRUE)) {
        return Optional.of(operands.get(i + 1));
      }
    }
    return Optional.of(operands.getLast());
  }

  /** A quoted string after CASE is a TEXT, also against a CHAR(n). */
  private static BoundExpression matches(BoundExpression subject, BoundExpression when) {
    boolean isText = subject instanceof BoundExpression.Untyped && PaddedText.isPadded(when);
    return ScalarFunctionResolver.call(
        "=", isText ? BoundExpression.of(subject.value()) : subject, when);
  }

  private BoundExpression between(ExpressionSyntax.Between between) {
    BoundExpression value = bind(between.value());
    BoundExpression low = bind(between.low());
    BoundExpression high = bind(between.high());
    BoundExpression forward = within(value, low, high);
    return between.symmetric()
        ? ScalarFunctionResolver.call("or", forward, within(value, high, low))
        : forward;
  }

  private static BoundExpression within(
      BoundExpression value, BoundExpression low, BoundExpression high) {
    return ScalarFunctionResolver.call(
        "and",
        ScalarFunctionResolver.call(">=", value, low),
        ScalarFunctionResolver.call("<=", value, high));
  }
}
