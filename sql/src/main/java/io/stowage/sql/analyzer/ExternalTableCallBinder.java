package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ViewFileCalls;
import io.stowage.sql.rewrite.scalar.ConstantFolder;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.FromClauseItem;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Binds a call such as {@code read_csv('s3://b/day', header => false)} to a scan of the table that
 * has the call as its name. The table lookup checks the user's rights, and finds the columns.
 */
record ExternalTableCallBinder(StatementBindingContext context, NameScope scope) {
  BoundQuery bind(FromClauseItem.TableFunction call) {
    SqlToken function = call.name();
    List<String> urls = new ArrayList<>();
    Map<String, String> options = new TreeMap<>();
    for (ExpressionSyntax argument : call.arguments()) {
      urls.add(textOf(function, argument));
    }
    for (FromClauseItem.NamedArgument option : call.options()) {
      SqlToken name = option.name();
      if (!name.value().matches("[a-zA-Z_]\\w*")
          || options.put(name.value(), textOf(function, option.value())) != null) {
        throw name.error(SqlState.SYNTAX_ERROR, "expected the name of an option not yet given");
      }
    }
    if (urls.isEmpty()) {
      throw function.error(SqlState.UNDEFINED_FUNCTION, function.value() + " needs a URL");
    }
    var called = new ExternalTableName(function.value(), urls, options);
    View view = context.expanding.peek();
    if (view != null && !ViewFileCalls.in(view).contains(called.inView(view.name()))) {
      // Its readers' rights have been checked only for those. Normalization once hid some others.
      throw function.unsupported("reading these files in a view", "create the view again");
    }
    String table = (view == null ? called : called.inView(view.name())).toString();
    return BoundQuery.scan(context.environment.tables().get(table), context.ids);
  }

  private String textOf(SqlToken function, ExpressionSyntax argument) {
    BoundExpression value = new ExpressionBinder(context, scope).bind(List.of(argument)).getFirst();
    if (value.isConstant()
        && ConstantFolder.compute(TypeCoercion.to(value, DataType.TEXT))
            instanceof Literal(Value.Text(String text), DataType _)) {
      return text;
    }
    throw function.unsupported(
        function.value() + " of anything but constants that are not NULL",
        "write the URL and the options into the statement");
  }
}
