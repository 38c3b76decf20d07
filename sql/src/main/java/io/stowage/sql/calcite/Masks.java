package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Term;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** What all the masks of one query share: its syntax, its constants, and how calls are made. */
final class Masks {
  /** Later passes recurse over expressions and plans, on stacks of ordinary size. */
  private static final int MAX_DEPTH = 400;

  /** {@code CASE x WHEN ...} repeats x, so nesting it multiplies. */
  private static final int MAX_NODES = 500_000;

  private final QuerySyntax syntax;
  private final Environment environment;
  private final ConstantMask constants;
  private int depth;
  private int nodes;

  Masks(QuerySyntax syntax, Environment environment) {
    this.syntax = syntax;
    this.environment = environment;
    this.constants = new ConstantMask(syntax, environment);
  }

  QuerySyntax syntax() {
    return syntax;
  }

  ConstantMask constants() {
    return constants;
  }

  /** For an expression that was parsed on its own. */
  Masks with(QuerySyntax other) {
    return new Masks(other, environment);
  }

  SqlNode nested(SqlNode node, Supplier<SqlNode> mask) {
    if (++depth > MAX_DEPTH || ++nodes > MAX_NODES) {
      throw syntax.token(node).error(SqlState.STATEMENT_TOO_COMPLEX, QuerySyntax.TOO_DEEP);
    }
    SqlNode masked = mask.get();
    depth--;
    return masked;
  }

  /** A call of one of our functions, on masked operands. */
  SqlNode call(String function, SqlNode at, SqlNode... operands) {
    return call(function, at, List.of(operands));
  }

  SqlNode call(String function, SqlNode at, List<SqlNode> operands) {
    return call(function, terms -> Functions.apply(function, terms), at, operands);
  }

  SqlNode call(
      String name, Function<List<Term>, Term> meaning, SqlNode at, List<SqlNode> operands) {
    Opaque operator = Opaque.value(name, syntax.operatorToken(at), meaning);
    return ConstantMask.read(operands)
        .map(terms -> constants.of(operator.apply(terms), at))
        .orElseGet(() -> operator.createCall(at.getParserPosition(), operands));
  }

  SqlNode condition(SqlNode masked) {
    return Opaque.condition(syntax.token(masked)).createCall(masked.getParserPosition(), masked);
  }

  SqlIdentifier identifier(SqlNode written) {
    return new SqlIdentifier(syntax.names((SqlIdentifier) written), written.getParserPosition());
  }

  static SqlNode alias(SqlNode node, String name) {
    SqlParserPos at = node.getParserPosition();
    return SqlStdOperatorTable.AS.createCall(at, node, new SqlIdentifier(name, at));
  }

  static SqlNodeList list(List<? extends SqlNode> nodes) {
    return new SqlNodeList(nodes, SqlParserPos.ZERO);
  }

  /** The operands of a chain such as {@code a OR b OR c}, which is parsed as a deep tree. */
  static List<SqlNode> chain(SqlCall call) {
    Deque<SqlNode> operands = new ArrayDeque<>();
    SqlNode left = call;
    while (left instanceof SqlCall link && link.getOperator().equals(call.getOperator())) {
      operands.push(link.operand(1));
      left = link.operand(0);
    }
    operands.push(left);
    return List.copyOf(operands);
  }

  /** An expression without its ASC, DESC and NULLS changed, and those kept. */
  static SqlNode withinDirection(SqlNode key, UnaryOperator<SqlNode> change) {
    if (key instanceof SqlCall call
        && call.isA(EnumSet.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))) {
      return call.getOperator()
          .createCall(call.getParserPosition(), withinDirection(call.operand(0), change));
    }
    return change.apply(key);
  }
}
