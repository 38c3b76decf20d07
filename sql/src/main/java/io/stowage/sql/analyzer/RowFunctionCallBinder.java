package io.stowage.sql.analyzer;

import com.google.common.collect.Streams;
import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.UnnestPlanner;
import io.stowage.sql.planbuilder.ValuesAndSeriesPlanner;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.FromClauseItem;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.RowFunctionResolver;
import io.stowage.sql.typing.RowFunctionResolver.RowFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * Binds a function in FROM that computes its rows. Its arguments may read the sources before it.
 */
record RowFunctionCallBinder(StatementBindingContext context, NameScope scope) {
  /** Such a series is a leaf of the plan, whose rows many tasks can share out. */
  static boolean isConstantSeries(SqlToken name, List<BoundExpression> arguments) {
    return name.value().equals(RowFunctionResolver.SERIES)
        && arguments.stream().allMatch(BoundExpression::isConstant);
  }

  BoundQuery bind(FromClauseItem.TableFunction call) {
    SqlToken name = call.name();
    if (!call.options().isEmpty()) {
      throw name.error(
          SqlState.UNDEFINED_FUNCTION,
          "only the functions that read files take named arguments in FROM");
    }
    ExpressionBinder expressions = new ExpressionBinder(context, scope);
    String column =
        call.alias()
            .map(alias -> alias.columns().isEmpty() ? alias.name() : alias.columns().getFirst())
            .orElse(name)
            .value();
    if (!RowFunctionResolver.exists(name.value())) {
      Expr value =
          expressions.bind(ExpressionSyntax.FunctionCall.scalar(name, call.arguments())).value();
      return unnested(
          call,
          column,
          _ ->
              new RowFunction(
                  List.of(Literal.bigint(1)),
                  List.of(DataType.BIGINT),
                  List.of(),
                  _ -> List.of(value)));
    }
    List<BoundExpression> arguments =
        context.constants.inlinedFor(name.value(), expressions.bind(call.arguments()));
    return name.locateErrors(
        () ->
            isConstantSeries(name, arguments) && !call.withOrdinality() && call.declared().isEmpty()
                ? series(column, arguments)
                : unnested(
                    call,
                    column,
                    plan ->
                        RowFunctionResolver.resolve(
                            name.value(),
                            UnnestPlanner.computedOnce(plan, arguments),
                            call.declared())));
  }

  private BoundQuery series(String column, List<BoundExpression> arguments) {
    var series = new ValuesAndSeriesPlanner(context.ids).series(column, arguments);
    return BoundQuery.of(series.rows(), List.of(column), RelationOrder.byPosition(series.order()));
  }

  private BoundQuery unnested(
      FromClauseItem.TableFunction call,
      String column,
      Function<LogicalPlanBuilder, RowFunction> resolved) {
    LogicalPlanBuilder plan = new LogicalPlanBuilder(context.ids, LogicalPlanBuilder.oneRow());
    RowFunction function = resolved.apply(plan);
    UnnestPlanner.UnnestedRows rows = UnnestPlanner.add(plan, column, List.of(function));
    List<Expr> values = new ArrayList<>(rows.columns().getFirst());
    List<String> names =
        new ArrayList<>(
            function.names().isEmpty()
                ? Collections.nCopies(
                    values.size(), values.size() == 1 ? column : call.name().value())
                : function.names());
    values.add(rows.ordinal());
    names.add(rows.ordinal().name());
    List<BoundExpression> fields =
        Streams.zip(values.stream(), names.stream(), plan::column)
            .map(BoundExpression::of)
            .toList();
    int shown = fields.size() - (call.withOrdinality() ? 0 : 1);
    return new BoundQuery(
        plan.select(fields).plan(),
        names.subList(0, shown),
        fields.subList(0, shown),
        RelationOrder.ofElements(rows.ordinal()),
        true);
  }
}
