package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Term;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Computes the expression of a LIMIT or an OFFSET, which Calcite takes only as a number. */
final class RowCountMask {
  private RowCountMask() {}

  /** Null where there is no such clause, or its value is NULL. */
  static @Nullable SqlNode mask(
      Masks masks, @Nullable SqlNode written, String clause, SqlState ifNegative) {
    if (written == null) {
      return null;
    }
    List<Token> expression = masks.syntax().piece(written).expression();
    Token first = expression.getFirst();
    OptionalLong count =
        first.blame(() -> Literals.whole(constant(masks, expression, clause), clause));
    if (count.orElse(0) < 0) {
      throw first.error(ifNegative, clause + " must not be negative");
    }
    return count.isEmpty()
        ? null
        : SqlLiteral.createExactNumeric(
            Long.toString(count.getAsLong()), written.getParserPosition());
  }

  private static Term constant(Masks masks, List<Token> expression, String clause) {
    Token first = expression.getFirst();
    QuerySyntax syntax =
        QuerySyntax.parse(
            Stream.concat(Stream.of(first.standIn(Token.Kind.WORD, "select")), expression.stream())
                .toList());
    if (!(syntax.root() instanceof SqlSelect select
        && select.getSelectList().size() == 1
        && select.getFrom() == null)) {
      throw first.syntaxError("one number of rows");
    }
    UnaryOperator<SqlNode> noQueries =
        _ -> {
          throw first.unsupported("a subquery in " + clause, "filter on row_number() instead");
        };
    SqlNode masked =
        new ExpressionMask(masks.with(syntax), noQueries, List.of())
            .mask(select.getSelectList().getFirst());
    return ConstantMask.read(List.of(masked))
        .orElseThrow(
            () ->
                first.error(SqlState.INVALID_COLUMN_REFERENCE, clause + " must not read a column"))
        .getFirst();
  }
}
