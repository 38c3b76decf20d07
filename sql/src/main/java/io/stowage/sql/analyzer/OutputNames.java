package io.stowage.sql.analyzer;

import io.stowage.model.type.DataType;
import io.stowage.sql.syntax.Expression;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.text.Token;
import java.util.Locale;
import java.util.Optional;

/** Names the columns of a select list as PostgreSQL does. */
final class OutputNames {
  static final String UNNAMED = "?column?";

  private OutputNames() {}

  static String of(SelectItem.OneColumn item) {
    return item.alias()
        .map(Token::value)
        .or(() -> given(item.value()))
        .or(() -> ofKind(item.value()))
        .orElse(UNNAMED);
  }

  /** The name of the column or function that an expression consists of, ignoring casts. */
  private static Optional<String> given(Expression value) {
    return switch (value) {
      case Expression.ColumnName column -> Optional.of(column.parts().getLast().value());
      case Expression.FunctionCall call -> Optional.of(call.name());
      case Expression.Exists _ -> Optional.of("exists");
      case Expression.Cast cast -> given(cast.operand());
      case Expression.Case choice -> choice.otherwise().flatMap(OutputNames::given);
      case Expression.NestedQuery nested -> ofFirstColumn(nested.query());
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

  private static Optional<String> ofKind(Expression value) {
    if (value instanceof Expression.Cast cast) {
      return Optional.of(cast.type().map(name -> internalName(name.type())).orElse("interval"));
    }
    return value instanceof Expression.Case ? Optional.of("case") : Optional.empty();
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
