package io.stowage.sql.calcite;

import io.stowage.sql.syntax.QuerySyntax;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Masks a FROM clause.
 *
 * @param withNames those of the WITH queries in scope
 */
record FromMask(
    Masks masks,
    SourceMask sources,
    Set<String> withNames,
    UnaryOperator<SqlNode> queries,
    ExpressionMask expressions) {
  SqlNode mask(SqlNode node) {
    if (node instanceof SqlJoin join) {
      return masks.nested(node, () -> join(join));
    }
    QuerySyntax syntax = masks.syntax();
    List<SqlNode> parts =
        node.getKind() == SqlKind.AS ? ((SqlCall) node).getOperandList() : List.of(node);
    List<String> aliases = parts.stream().skip(1).map(syntax::name).toList();
    SqlNode source = parts.getFirst();
    return switch (source) {
      case SqlIdentifier name when name.isSimple() && withNames.contains(syntax.name(name)) ->
          sources.named(
              renamed(masks.identifier(name), aliases),
              aliases.isEmpty() ? List.of(syntax.name(name)) : aliases);
      case SqlIdentifier name -> sources.table(name, aliases);
      case SqlCall call when call.getKind() == SqlKind.COLLECTION_TABLE ->
          sources.function(call.operand(0), expressions, aliases);
      case SqlCall call
          when call.getKind() == SqlKind.LATERAL && call.<SqlNode>operand(0).isA(SqlKind.QUERY) ->
          sources.named(
              call.getOperator()
                  .createCall(
                      call.getParserPosition(), renamed(queries.apply(call.operand(0)), aliases)),
              aliases);
      default -> sources.named(renamed(queries.apply(source), aliases), aliases);
    };
  }

  static SqlNode product(SqlNode left, SqlNode right) {
    SqlParserPos at = right.getParserPosition();
    return new SqlJoin(
        at,
        left,
        SqlLiteral.createBoolean(false, at),
        JoinType.COMMA.symbol(at),
        right,
        JoinConditionType.NONE.symbol(at),
        null);
  }

  private SqlNode renamed(SqlNode source, List<String> aliases) {
    return aliases.size() > 1
        ? sources.renamed(source, aliases.subList(1, aliases.size()))
        : source;
  }

  /**
   * A comma binds less tightly than JOIN, but Calcite parses {@code a, b RIGHT JOIN c} from left to
   * right. That order is kept only for LATERAL, which could not see {@code a} otherwise.
   */
  private SqlNode join(SqlJoin written) {
    SqlNode left = mask(written.getLeft());
    SqlNode right = mask(written.getRight());
    if (written.getJoinType() != JoinType.COMMA
        && SqlUtil.stripAs(right).getKind() != SqlKind.LATERAL
        && left instanceof SqlJoin list
        && list.getJoinType() == JoinType.COMMA) {
      return product(list.getLeft(), join(written, list.getRight(), right));
    }
    if (written.getJoinType().generatesNullsOnLeft() && hasComma(left)) {
      throw masks
          .syntax()
          .token(written.getRight())
          .unsupported("this join after a comma and LATERAL", "write CROSS JOIN or parentheses");
    }
    return join(written, left, right);
  }

  private static boolean hasComma(SqlNode from) {
    return from instanceof SqlJoin join
        && (join.getJoinType() == JoinType.COMMA || hasComma(join.getLeft()));
  }

  private SqlNode join(SqlJoin written, SqlNode left, SqlNode right) {
    SqlNode condition =
        switch (written.getCondition()) {
          case null -> null;
          case SqlNodeList using -> Masks.list(using.stream().map(masks::identifier).toList());
          case SqlNode on -> expressions.condition(on);
        };
    return new SqlJoin(
        written.getParserPosition(),
        left,
        written.isNaturalNode(),
        written.getJoinTypeNode(),
        right,
        written.getConditionTypeNode(),
        condition);
  }
}
