package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Term;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Masks comparisons, of values and of rows, and the tests that take a list or a subquery. */
record PredicateMask(Masks masks, UnaryOperator<SqlNode> values, UnaryOperator<SqlNode> queries) {
  SqlNode mask(SqlCall call) {
    String name = ExpressionMask.nameOf(call);
    return switch (call.getKind()) {
      case EQUALS,
          NOT_EQUALS,
          LESS_THAN,
          LESS_THAN_OR_EQUAL,
          GREATER_THAN,
          GREATER_THAN_OR_EQUAL,
          IS_NOT_DISTINCT_FROM ->
          compare(name, call, row(call.operand(0)), row(call.operand(1)));
      case IS_DISTINCT_FROM ->
          not(
              call,
              compare("is not distinct from", call, row(call.operand(0)), row(call.operand(1))));
      case IS_NULL, IS_NOT_NULL -> plain(name.replace("unknown", "null"), call);
      case IS_TRUE, IS_FALSE, IS_NOT_TRUE, IS_NOT_FALSE, LIKE ->
          negatedIfSaid(call, plain(name.replace("not ", ""), call));
      case BETWEEN -> negatedIfSaid(call, between(call));
      case IN, NOT_IN -> negatedIfSaid(call, in(call));
      case SOME, ALL -> quantified(call);
      case EXISTS -> subquery(SqlStdOperatorTable.EXISTS, call, List.of());
      default ->
          throw masks
              .syntax()
              .operatorToken(call)
              .unsupported(call.getOperator().getName() + " in this place");
    };
  }

  private SqlNode plain(String function, SqlCall call) {
    return masks.call(function, call, call.getOperandList().stream().map(values).toList());
  }

  private SqlNode negatedIfSaid(SqlCall call, SqlNode masked) {
    return ExpressionMask.nameOf(call).contains("not ") ? not(call, masked) : masked;
  }

  private SqlNode not(SqlCall at, SqlNode masked) {
    return masks.call("not", at, masked);
  }

  /** The masked fields of a row; any other value is a row of one. */
  private List<SqlNode> row(SqlNode node) {
    return node.getKind() == SqlKind.ROW
        ? ((SqlCall) node).getOperandList().stream().map(values).toList()
        : List.of(values.apply(node));
  }

  private SqlNode compare(String operator, SqlCall at, List<SqlNode> left, List<SqlNode> right) {
    int size = left.size();
    if (size != right.size()) {
      throw masks
          .syntax()
          .operatorToken(at)
          .error(SqlState.SYNTAX_ERROR, "the rows differ in length");
    }
    if (size == 1) {
      return masks.call(operator, at, left.getFirst(), right.getFirst());
    }
    SqlNode rest =
        masks.nested(
            at, () -> compare(operator, at, left.subList(1, size), right.subList(1, size)));
    Function<String, SqlNode> first = op -> masks.call(op, at, left.getFirst(), right.getFirst());
    return switch (operator) {
      case "=", "is not distinct from" -> masks.call("and", at, first.apply(operator), rest);
      case "<>" -> masks.call("or", at, first.apply(operator), rest);
      default ->
          masks.call(
              "or",
              at,
              first.apply(operator.substring(0, 1)),
              masks.call("and", at, first.apply("="), rest));
    };
  }

  private SqlNode between(SqlCall call) {
    List<SqlNode> operands = call.getOperandList().stream().map(values).toList();
    boolean symmetric =
        ((SqlBetweenOperator) call.getOperator()).flag == SqlBetweenOperator.Flag.SYMMETRIC;
    Function<List<Term>, Term> meaning =
        terms -> {
          Term forward = within(terms.getFirst(), terms.get(1), terms.get(2));
          return symmetric
              ? Functions.call("or", forward, within(terms.getFirst(), terms.get(2), terms.get(1)))
              : forward;
        };
    return masks.call(symmetric ? "between symmetric" : "between", meaning, call, operands);
  }

  private static Term within(Term value, Term low, Term high) {
    return Functions.call(
        "and", Functions.call(">=", value, low), Functions.call("<=", value, high));
  }

  private SqlNode in(SqlCall call) {
    List<SqlNode> left = row(call.operand(0));
    if (!(call.operand(1) instanceof SqlNodeList candidates)) {
      return subquery(SqlStdOperatorTable.IN, call, left);
    }
    if (left.size() == 1) {
      return masks.call(
          "in", call, Stream.concat(left.stream(), candidates.stream().map(values)).toList());
    }
    return masks.call(
        "or", call, candidates.stream().map(c -> compare("=", call, left, row(c))).toList());
  }

  private SqlNode quantified(SqlCall call) {
    SqlKind comparison = ((SqlQuantifyOperator) call.getOperator()).comparisonKind;
    boolean all = call.getKind() == SqlKind.ALL;
    if (comparison == (all ? SqlKind.NOT_EQUALS : SqlKind.EQUALS)) {
      return all ? not(call, in(call)) : in(call);
    }
    List<SqlNode> left = row(call.operand(0));
    if (call.operand(1) instanceof SqlNodeList candidates) {
      List<SqlNode> tests =
          candidates.stream().map(c -> compare(comparison.sql, call, left, row(c))).toList();
      return masks.call(all ? "and" : "or", call, tests);
    }
    if (left.size() > 1) {
      throw masks
          .syntax()
          .operatorToken(call)
          .unsupported("this comparison of a row with a subquery");
    }
    SqlNode some =
        subquery(
            SqlStdOperatorTable.some(all ? comparison.negateNullSafe() : comparison), call, left);
    return all ? not(call, some) : some;
  }

  private SqlNode subquery(SqlOperator operator, SqlCall written, List<SqlNode> tested) {
    SqlParserPos at = written.getParserPosition();
    SqlNode query = queries.apply(written.getOperandList().getLast());
    // Calcite writes the comparison itself, so its operands carry the place to blame.
    List<SqlNode> left =
        tested.stream()
            .<SqlNode>map(
                value ->
                    Opaque.value(
                            Opaque.IDENTITY, masks.syntax().operatorToken(written), List::getFirst)
                        .createCall(at, value))
            .toList();
    SqlNode test =
        switch (left.size()) {
          case 0 -> operator.createCall(at, query);
          case 1 -> operator.createCall(at, left.getFirst(), query);
          default -> operator.createCall(at, SqlStdOperatorTable.ROW.createCall(at, left), query);
        };
    return masks.call(Opaque.IDENTITY, List::getFirst, written, List.of(test));
  }
}
