package io.stowage.sql.analyzer;

import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.SelectItem;
import java.util.Locale;
import java.util.Optional;

/** Names the columns of a select list as PostgreSQL does. */
final class OutputColumnNames {
  static final String UNNAMED = "?column?";

  private OutputColumnNames() {}

  static String of(SelectItem.OneColumn item) {
    return item.alias()
        .map(SqlToken::value)
        .or(() -> given(item.value()))
        .or(() -> ofKind(item.value()))
        .orElse(UNNAMED);
  }

  /** The name of the column or function that an expression consists of, ignoring casts. */
  private static Optional<String> given(ExpressionSyntax value) {
    return switch (value) {
      case ExpressionSyntax.ColumnName column -> Optional.of(column.parts().getLast().value());
      case ExpressionSyntax.FunctionCall call -> Optional.of(call.name());
      case ExpressionSyntax.Exists _ -> Optional.of("exists");
      case ExpressionSyntax.Cast cast -> given(cast.operand());
      case ExpressionSyntax.Case choice -> choice.otherwise().flatMap(OutputColumnNames::given);
      case ExpressionSyntax.NestedQuery nested -> ofFirstColumn(nested.query());
      default -> Optional.empty();
    };
  }

  private static Optional<String> ofFirstColumn(QueryBody body) {
    return switch (body) {
      case QueryExpression query -> ofFirstColumn(query.body());
      case QueryBody.SetOperation operation -> ofFirstColumn(operation.inputs().getFirst());
      case QueryBody.ValuesList _ -> Optional.of("column1");
      case QueryBody.Select select ->
          select.items().stream()
              .findFirst()
              .flatMap(
                  item ->
                      item instanceof SelectItem.OneColumn one
                          ? Optional.of(of(one))
                          : Optional.empty());
    };
  }

  private static Optional<String> ofKind(ExpressionSyntax value) {
    if (value instanceof ExpressionSyntax.Cast cast) {
      return Optional.of(cast.type().map(name -> internalName(name.type())).orElse("interval"));
    }
    return value instanceof ExpressionSyntax.Case ? Optional.of("case") : Optional.empty();
  }

  private static String internalName(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> "bool";
      case SMALLINT, INTEGER, BIGINT -> "int" + type.width();
      case DOUBLE -> "float8";
      case DECIMAL -> "numeric";
      case TEXT, DATE, TIMESTAMP, BYTES -> type.kind().name().toLowerCase(Locale.ROOT);
    };
  }
}
