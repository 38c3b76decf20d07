package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.type.DataType;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/** Rewrites an expression so that only its names, subqueries and aggregates show. */
final class ExpressionMask {
  private final Masks masks;
  private final QuerySyntax syntax;
  private final UnaryOperator<SqlNode> queries;
  private final AggregateMask aggregates;
  private final PredicateMask predicates;
  private final IdentityHashMap<SqlCall, SqlNode> movedToFrom = new IdentityHashMap<>();

  /** {@code windows} are the definitions in the WINDOW clause that is in scope. */
  ExpressionMask(Masks masks, UnaryOperator<SqlNode> queries, List<SqlNode> windows) {
    this.masks = masks;
    this.syntax = masks.syntax();
    this.queries = queries;
    this.aggregates = new AggregateMask(masks, this::mask, windows);
    this.predicates = new PredicateMask(masks, this::mask, queries);
  }

  SqlNode mask(SqlNode node) {
    return switch (node) {
      case SqlDynamicParam placeholder -> masks.constants().of(placeholder);
      case SqlIdentifier column when !column.isStar() -> column(column);
      case SqlLiteral literal when literal.getValue() == null ->
          masks.constants().of(Term.Untyped.NULL, node);
      case SqlCall call -> masks.nested(node, () -> call(call));
      default -> throw syntax.token(node).syntaxError();
    };
  }

  List<SqlNode> mask(List<SqlNode> nodes) {
    return nodes.stream().map(this::mask).toList();
  }

  /** From now on this call stands for that column. */
  void readFrom(SqlCall series, SqlIdentifier column) {
    movedToFrom.put(series, column);
  }

  SqlNode condition(SqlNode node) {
    return masks.condition(mask(node));
  }

  /** The schema in {@code public.t.c} says nothing that the table's name does not. */
  private SqlNode column(SqlIdentifier written) {
    SqlIdentifier column = masks.identifier(written);
    return column.names.size() == 3 ? column.getComponent(1, 3) : column;
  }

  private SqlNode call(SqlCall call) {
    if (call.isA(SqlKind.QUERY)) {
      return queries.apply(call);
    }
    return switch (call.getKind()) {
      case OVER, FILTER -> aggregates.mask(call);
      case OTHER_FUNCTION -> function(call);
      case CASE -> choice((SqlCase) call);
      case AND, OR -> masks.call(nameOf(call), call, mask(Masks.chain(call)));
      case MINUS_PREFIX -> negation(call);
      case PLUS, MINUS, TIMES, DIVIDE, MOD, PLUS_PREFIX, NOT ->
          masks.call(nameOf(call), call, mask(call.getOperandList()));
      default -> predicates.mask(call);
    };
  }

  private SqlNode function(SqlCall call) {
    Token name = syntax.operatorToken(call);
    if (AggregateMask.handles(name.value())) {
      return aggregates.mask(call);
    }
    if (call.getFunctionQuantifier() != null) {
      throw name.error(
          SqlState.SYNTAX_ERROR, name.value() + " is not an aggregate, and takes no DISTINCT");
    }
    return switch (name.value()) {
      case "cast" -> cast(call);
      case "current_date" -> masks.constants().of(masks.constants().now(DataType.DATE), call);
      case "now", "current_timestamp", "localtimestamp" ->
          masks.constants().of(masks.constants().now(DataType.TIMESTAMP), call);
      case "current_user", "session_user" -> masks.constants().of(masks.constants().user(), call);
      case "grouping" ->
          SqlStdOperatorTable.GROUPING.createCall(
              call.getParserPosition(), mask(call.getOperandList()));
      case SourceMask.SERIES ->
          Optional.ofNullable(movedToFrom.get(call))
              .orElseThrow(() -> name.unsupported("generate_series here", "put it in FROM"));
      default -> {
        if (!Functions.exists(name.value())) {
          throw Functions.missing(name);
        }
        yield masks.call(name.value(), call, mask(call.getOperandList()));
      }
    };
  }

  private SqlNode cast(SqlCall call) {
    if (call.operandCount() != 2 || !syntax.token(call.operand(1)).isName()) {
      throw syntax.token(call).syntaxError("CAST(value AS type)");
    }
    List<SqlNode> value = List.of(mask(call.<SqlNode>operand(0)));
    return syntax
        .piece(call.operand(1))
        .type()
        .map(
            type ->
                masks.call(
                    "cast " + type,
                    terms -> Term.of(Casts.explicit(terms.getFirst(), type)),
                    call,
                    value))
        .orElseGet(() -> masks.call("interval", call, value));
  }

  private SqlNode choice(SqlCase written) {
    List<SqlNode> operands = new ArrayList<>();
    for (int i = 0; i < written.getWhenOperands().size(); i++) {
      operands.add(written.getWhenOperands().get(i));
      operands.add(written.getThenOperands().get(i));
    }
    operands.add(Objects.requireNonNull(written.getElseOperand()));
    return masks.call("case", written, mask(operands));
  }

  /** The sign belongs to a number, or the lowest INTEGER and BIGINT could not be written. */
  private SqlNode negation(SqlCall call) {
    SqlNode operand = call.operand(0);
    Token token = syntax.token(operand);
    return operand instanceof SqlDynamicParam && token.kind() == Token.Kind.NUMBER
        ? masks
            .constants()
            .of(Term.of(token.blame(() -> Literals.number("-" + token.value()))), call)
        : masks.call("-", call, mask(operand));
  }

  static String nameOf(SqlCall call) {
    return call.getOperator().getName().toLowerCase(Locale.ROOT);
  }
}
