package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a FROM clause shows to unqualified names and to {@code *}. Finding them turns
 * USING and NATURAL into ON. Calcite would make a COALESCE of every merged column, which hides the
 * join key from the optimizer, and does not find such columns in every clause.
 */
final class FromColumns {
  /** A column's name, and the expression that reads it. */
  record Named(String name, SqlNode value) {}

  private final Masks masks;

  private final Iterator<SqlValidatorNamespace> sources;
  private final Map<String, List<Named>> bySource = new HashMap<>();
  private final List<Named> all;

  FromColumns(Masks masks, @Nullable SqlNode from, SelectScope scope) {
    this.masks = masks;

    this.sources = scope.getChildren().iterator();
    this.all = from == null ? List.of() : columnsOf(from);
  }

  /** What {@code *} or {@code t.*} stands for. */
  List<Named> expand(SqlIdentifier star) {
    String source = star.names.size() == 1 ? "" : star.names.get(star.names.size() - 2);
    List<Named> columns = source.isEmpty() ? all : bySource.getOrDefault(source, List.of());
    if (columns.isEmpty()) {
      throw masks
          .syntax()
          .token(star)
          .error(SqlState.UNDEFINED_TABLE, "FROM has no such table for * to stand for");
    }
    return columns.stream()
        .map(c -> new Named(c.name(), c.value().clone(star.getParserPosition())))
        .toList();
  }

  /** An expression with its names qualified, and those that FROM lacks given to {@code others}. */
  SqlNode qualify(SqlNode expression, Function<SqlNode, Optional<SqlNode>> others) {
    return qualify(expression, all, others);
  }

  private SqlNode qualify(
      SqlNode expression, List<Named> columns, Function<SqlNode, Optional<SqlNode>> others) {
    SqlShuttle shuttle =
        new SqlShuttle() {
          @Override
          public SqlNode visit(SqlIdentifier name) {
            if (!name.isSimple()) {
              return name.isStar() || bySource.containsKey(name.names.getFirst())
                  ? name
                  : outer(name);
            }
            return find(name, columns)
                .map(column -> column.value().clone(name.getParserPosition()))
                .or(() -> others.apply(name))
                .orElseGet(() -> outer(name));
          }

          @Override
          public @Nullable SqlNode visit(SqlCall call) {
            return call.isA(SqlKind.QUERY) ? call : super.visit(call);
          }
        };
    return Objects.requireNonNull(expression.accept(shuttle));
  }

  private SqlNode outer(SqlIdentifier name) {
    return Opaque.outerColumn(masks.syntax().token(name))
        .createCall(name.getParserPosition(), name);
  }

  private Optional<Named> find(SqlIdentifier name, List<Named> columns) {
    List<Named> found =
        columns.stream()
            .filter(c -> OutputNames.visible(c.name()).equals(name.getSimple()))
            .toList();
    if (found.size() > 1) {
      throw masks
          .syntax()
          .token(name)
          .error(
              SqlState.AMBIGUOUS_COLUMN,
              "column \"%s\" is ambiguous; qualify it with its table".formatted(name.getSimple()));
    }
    return found.stream().findFirst();
  }

  private List<Named> columnsOf(SqlNode from) {
    if (from instanceof SqlJoin join) {
      return join(join, columnsOf(join.getLeft()), columnsOf(join.getRight()));
    }
    String source = ((SqlCall) from).<SqlIdentifier>operand(1).getSimple();
    List<Named> columns =
        sources.next().getRowType().getFieldNames().stream()
            .map(
                name ->
                    new Named(
                        name, new SqlIdentifier(List.of(source, name), from.getParserPosition())))
            .toList();
    bySource.put(source, columns);
    return columns;
  }

  private List<Named> join(SqlJoin join, List<Named> left, List<Named> right) {
    List<Named> columns = new ArrayList<>(left);
    columns.addAll(right);
    if (!join.isNatural() && join.getConditionType() != JoinConditionType.USING) {
      if (join.getCondition() != null) {
        setCondition(join, qualify(join.getCondition(), columns, _ -> Optional.empty()));
      }
      return columns;
    }
    List<Named> merged = new ArrayList<>();
    List<SqlNode> equalities =
        new ArrayList<>(List.of(masks.constants().of(Term.of(Literal.TRUE), join)));
    for (SqlIdentifier name : commonNames(join, left, right)) {
      Named a = require(name, left);
      Named b = require(name, right);
      columns.removeAll(List.of(a, b));
      equalities.add(masks.call("=", name, a.value(), b.value()));
      merged.add(
          switch (join.getJoinType()) {
            case FULL -> new Named(a.name(), masks.call("coalesce", name, a.value(), b.value()));
            case RIGHT -> b;
            default -> a;
          });
    }
    setCondition(join, masks.condition(masks.call("and", join, equalities)));
    columns.addAll(0, merged);
    return columns;
  }

  private static List<SqlIdentifier> commonNames(
      SqlJoin join, List<Named> left, List<Named> right) {
    if (join.getCondition() instanceof SqlNodeList using) {
      return using.stream().map(SqlIdentifier.class::cast).toList();
    }
    return left.stream()
        .map(Named::name)
        .filter(name -> right.stream().anyMatch(column -> column.name().equals(name)))
        .map(name -> new SqlIdentifier(name, join.getParserPosition()))
        .toList();
  }

  private Named require(SqlIdentifier name, List<Named> side) {
    return find(name, side)
        .orElseThrow(
            () ->
                masks
                    .syntax()
                    .token(name)
                    .error(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" must be on both sides of the join"
                            .formatted(name.getSimple())));
  }

  private static void setCondition(SqlJoin join, SqlNode condition) {
    join.setOperand(1, SqlLiteral.createBoolean(false, SqlParserPos.ZERO));
    join.setOperand(4, JoinConditionType.ON.symbol(SqlParserPos.ZERO));
    join.setOperand(5, condition);
  }
}
