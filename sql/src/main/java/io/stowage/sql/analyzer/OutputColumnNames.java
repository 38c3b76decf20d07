package io.stowage.sql.analyzer;

import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.SelectItem;
import java.util.Optional;

/** Names the columns of a select list as PostgreSQL does. */
public final class OutputColumnNames {
  static final String UNNAMED = "?column?";

  private OutputColumnNames() {}

  public static String of(SelectItem.OneColumn item) {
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
      case ExpressionSyntax.FunctionCall call -> Optional.of(ObjectNames.localName(call.name()));
      case ExpressionSyntax.Exists _ -> Optional.of("exists");
      case ExpressionSyntax.Cast cast -> given(cast.operand());
      case ExpressionSyntax.TryCast cast -> given(cast.operand());
      case ExpressionSyntax.PgCast cast -> given(cast.operand());
      case ExpressionSyntax.Subscript subscript -> given(subscript.array());
      case ExpressionSyntax.Operation slice when slice.function().equals("[:]") ->
          given(slice.operands().getFirst());
      case ExpressionSyntax.FieldSelection field -> Optional.of(field.token().value());
      case ExpressionSyntax.ArrayOfList _, ExpressionSyntax.ArrayOfQuery _ -> Optional.of("array");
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
      return Optional.of(PgBaseType.of(cast.type()).internalName());
    }
    if (value instanceof ExpressionSyntax.PgCast cast) {
      return Optional.of(cast.type().base().internalName());
    }
    return value instanceof ExpressionSyntax.Case ? Optional.of("case") : Optional.empty();
  }
}
