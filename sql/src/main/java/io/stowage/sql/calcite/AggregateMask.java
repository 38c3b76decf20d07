package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Aggregates;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Term;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Masks aggregates and window functions.
 *
 * @param windows the definitions in the WINDOW clause
 */
record AggregateMask(Masks masks, UnaryOperator<SqlNode> values, List<SqlNode> windows) {
  private static final Set<String> WINDOW_FUNCTIONS =
      Token.words(
          "row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value nth_value");

  static boolean handles(String function) {
    return Aggregates.exists(function) || WINDOW_FUNCTIONS.contains(function);
  }

  /** A call, perhaps within a FILTER, perhaps within an OVER. */
  SqlNode mask(SqlCall written) {
    boolean over = written.getKind() == SqlKind.OVER;
    SqlCall filtered = over ? written.operand(0) : written;
    SqlCall call = filtered.getKind() == SqlKind.FILTER ? filtered.operand(0) : filtered;
    Optional<SqlNode> filter =
        filtered.getKind() == SqlKind.FILTER
            ? Optional.of(values.apply(filtered.operand(1)))
            : Optional.empty();
    Token name = masks.syntax().operatorToken(call);
    boolean isWindowFunction = over && filter.isEmpty() && handles(name.value());
    if (!isWindowFunction && !Aggregates.exists(name.value())) {
      throw handles(name.value())
          ? name.error(SqlState.SYNTAX_ERROR, name.value() + " needs OVER, and takes no FILTER")
          : Functions.exists(name.value())
              ? name.error(SqlState.UNDEFINED_FUNCTION, "there is no aggregate " + name.value())
              : Functions.missing(name);
    }
    if (over && Aggregates.isOrdered(name.value())) {
      throw name.unsupported(name.value() + " over a window");
    }
    SqlParserPos at = written.getParserPosition();
    if (over) {
      return SqlStdOperatorTable.OVER.createCall(
          at, windowed(call, name, filter), window(written.operand(1)));
    }
    SqlNode masked =
        operator(name).createCall(call.getFunctionQuantifier(), at, arguments(call, name));
    return filter.isEmpty()
        ? masked
        : SqlStdOperatorTable.FILTER.createCall(at, masked, masks.condition(filter.get()));
  }

  /** Calcite has no FILTER on windows; but aggregates ignore NULLs, so a CASE does the same. */
  private SqlNode windowed(SqlCall call, Token name, Optional<SqlNode> filter) {
    if (call.getFunctionQuantifier() != null
        && call.getFunctionQuantifier().getValue() == SqlSelectKeyword.DISTINCT) {
      throw name.unsupported("DISTINCT in a window function");
    }
    List<SqlNode> arguments = arguments(call, name);
    if (filter.isPresent() && arguments.size() == 1) {
      SqlNode value =
          isCountOfRows(call, name)
              ? masks.constants().of(Term.of(Literal.TRUE), call)
              : arguments.getFirst();
      arguments =
          List.of(
              masks.call(
                  "case",
                  call,
                  filter.get(),
                  value,
                  masks.constants().of(Term.Untyped.NULL, call)));
    }
    return operator(name).createCall(call.getParserPosition(), arguments);
  }

  /** The decorrelator must know a COUNT when it sees one, since no rows make it 0 and not NULL. */
  private static SqlOperator operator(Token name) {
    return name.value().equals("count")
        ? SqlStdOperatorTable.COUNT
        : new OpaqueAggregate(name, WINDOW_FUNCTIONS.contains(name.value()));
  }

  private List<SqlNode> arguments(SqlCall call, Token name) {
    if (isCountOfRows(call, name)) {
      return List.of(SqlIdentifier.star(call.getParserPosition()));
    }
    if (name.value().equals("count") && call.operandCount() != 1) {
      throw name.error(SqlState.UNDEFINED_FUNCTION, "count takes one argument, or *");
    }
    return call.getOperandList().stream().map(values).toList();
  }

  private static boolean isCountOfRows(SqlCall call, Token name) {
    return name.value().equals("count")
        && call.operandCount() == 1
        && call.operand(0) instanceof SqlIdentifier star
        && star.names.equals(List.of(""));
  }

  /** A window with the one that it names spelled out, so that it holds no name but a column's. */
  private SqlWindow window(SqlNode node) {
    if (!(node instanceof SqlWindow written)) {
      return named(node);
    }
    SqlWindow window =
        SqlWindow.create(
            null,
            null,
            Masks.list(written.getPartitionList().stream().map(values).toList()),
            Masks.list(
                written.getOrderList().stream()
                    .map(key -> Masks.withinDirection(key, values))
                    .toList()),
            SqlLiteral.createBoolean(written.isRows(), SqlParserPos.ZERO),
            bound(written.getLowerBound()),
            bound(written.getUpperBound()),
            null,
            written.getExclude(),
            written.getParserPosition());
    if (written.getRefName() != null) {
      SqlWindow base = named(written.getRefName());
      if (!window.getPartitionList().isEmpty()
          || (!window.getOrderList().isEmpty() && !base.getOrderList().isEmpty())
          || base.getLowerBound() != null) {
        throw masks
            .syntax()
            .token(written.getRefName())
            .error(
                SqlState.SYNTAX_ERROR,
                "a window can only add ORDER BY and a frame to one that lacks them");
      }
      window.setPartitionList(base.getPartitionList());
      base.getOrderList().forEach(window.getOrderList()::add);
    }
    if (!window.isRows()
        && window.getOrderList().isEmpty()
        && !(window.getLowerBound() instanceof SqlCall
            || window.getUpperBound() instanceof SqlCall)) {
      // Without an order all rows are peers; Calcite refuses to have that spelled out.
      window.setLowerBound(null);
      window.setUpperBound(null);
    }
    return window;
  }

  /** A definition sees only those before it, so there can be no cycle. */
  private SqlWindow named(SqlNode reference) {
    Token name = masks.syntax().token(reference);
    for (int i = 0; i < windows.size(); i++) {
      SqlNode declared = Objects.requireNonNull(((SqlWindow) windows.get(i)).getDeclName());
      if (masks.syntax().name(declared).equals(name.value())) {
        return new AggregateMask(masks, values, windows.subList(0, i)).window(windows.get(i));
      }
    }
    throw name.error(
        SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist".formatted(name.value()));
  }

  private @Nullable SqlNode bound(@Nullable SqlNode bound) {
    if (!(bound instanceof SqlCall offset)) {
      return bound;
    }
    SqlNode distance = values.apply(offset.operand(0));
    if (ConstantMask.read(List.of(distance)).isEmpty()) {
      throw masks.syntax().token(bound).unsupported("a frame offset that is not a constant");
    }
    return offset.getOperator().createCall(offset.getParserPosition(), distance);
  }
}
