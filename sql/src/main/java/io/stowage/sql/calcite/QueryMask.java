package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.Field;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Rewrites a query for Calcite's validator: real names, masked expressions, leaves for sources. */
final class QueryMask {
  static final Set<SqlKind> GROUPINGS =
      EnumSet.of(SqlKind.ROLLUP, SqlKind.CUBE, SqlKind.GROUPING_SETS, SqlKind.ROW);

  private static final int MAX_GROUPING_SETS = 4096;

  private final Masks masks;
  private final QuerySyntax syntax;
  private final SourceMask sources;
  private final Set<String> withNames;

  /** {@code withNames} are those of the WITH queries in scope. */
  QueryMask(Masks masks, SourceMask sources, Set<String> withNames) {
    this.masks = masks;
    this.syntax = masks.syntax();
    this.sources = sources;
    this.withNames = withNames;
  }

  /**
   * The query of an INSERT, whose VALUES are converted cell by cell to the fields that get them.
   */
  SqlNode maskFor(SqlNode query, List<Field> targets) {
    return query.getKind() == SqlKind.VALUES
        ? sources.values((SqlCall) query, expressions(List.of()), targets)
        : mask(query);
  }

  private SqlNode mask(SqlNode query) {
    return masks.nested(
        query,
        () ->
            switch (query.getKind()) {
              case SELECT -> select((SqlSelect) query);
              case ORDER_BY -> ordered((SqlOrderBy) query);
              case WITH -> with((SqlWith) query);
              case UNION, INTERSECT, EXCEPT -> setOperation((SqlCall) query);
              case VALUES -> maskFor(query, List.of());
              case EXPLICIT_TABLE -> SourceMask.selectAll(from(((SqlCall) query).operand(0)));
              default -> throw syntax.token(query).syntaxError("a query");
            });
  }

  private ExpressionMask expressions(List<SqlNode> windows) {
    return new ExpressionMask(masks, this::mask, windows);
  }

  private SqlNode select(SqlSelect written) {
    ExpressionMask expressions = expressions(written.getWindowList());
    List<SqlNode> items = written.getSelectList();
    SqlSelect select =
        SourceMask.select(
            List.of(), written.getFrom() == null ? null : from(written.getFrom()), written);
    SelectedSeries.in(written, syntax).ifPresent(series -> moveToFrom(series, select, expressions));
    if (written.isDistinct()) {
      select.setOperand(
          0, Masks.list(List.of(SqlSelectKeyword.DISTINCT.symbol(SqlParserPos.ZERO))));
    }
    if (items.getFirst() instanceof SqlCall first
        && syntax.operatorToken(first).value().equals(QuerySyntax.DISTINCT_ON)) {
      select.setQualify(
          Masks.list(first.getOperandList().stream().map(k -> key(k, expressions)).toList()));
      items = items.subList(1, items.size());
    }
    select.setSelectList(Masks.list(items.stream().map(item -> item(item, expressions)).toList()));
    if (written.getWhere() != null) {
      select.setWhere(expressions.condition(written.getWhere()));
    }
    if (written.getGroup() != null) {
      if (groupingSets(written.getGroup()) > MAX_GROUPING_SETS) {
        throw syntax
            .token(written.getGroup())
            .error(
                SqlState.STATEMENT_TOO_COMPLEX,
                "GROUP BY can have at most %d grouping sets".formatted(MAX_GROUPING_SETS));
      }
      select.setGroupBy((SqlNodeList) grouping(written.getGroup(), expressions));
    }
    if (written.getHaving() != null) {
      select.setHaving(expressions.condition(written.getHaving()));
      select.setGroupBy(Objects.requireNonNullElse(select.getGroup(), Masks.list(List.of())));
    }
    return select;
  }

  private void moveToFrom(SqlCall series, SqlSelect select, ExpressionMask expressions) {
    String name = sources.invent();
    SqlNode source = sources.function(series, expressions, List.of(name, SourceMask.SERIES));
    select.setFrom(select.getFrom() == null ? source : FromMask.product(select.getFrom(), source));
    expressions.readFrom(
        series, new SqlIdentifier(List.of(name, SourceMask.SERIES), series.getParserPosition()));
  }

  private SqlNode item(SqlNode item, ExpressionMask expressions) {
    if (item instanceof SqlIdentifier star && star.isStar()) {
      return masks.identifier(star);
    }
    SqlNode value = expressions.mask(SqlUtil.stripAs(item));
    return Masks.alias(value, OutputNames.of(item, syntax));
  }

  private SqlNode grouping(SqlNode node, ExpressionMask expressions) {
    if (node instanceof SqlNodeList list) {
      return Masks.list(list.stream().map(element -> grouping(element, expressions)).toList());
    }
    if (node instanceof SqlCall call && call.isA(GROUPINGS)) {
      List<SqlNode> operands =
          call.getOperandList().stream().map(o -> grouping(o, expressions)).toList();
      return call.getOperator().createCall(call.getParserPosition(), operands);
    }
    return key(node, expressions);
  }

  private static double groupingSets(SqlNode node) {
    if (node instanceof SqlNodeList list) {
      return list.stream().mapToDouble(QueryMask::groupingSets).reduce(1, (a, b) -> a * b);
    }
    List<SqlNode> operands = node instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (node.getKind()) {
      case CUBE -> Math.pow(2, operands.size());
      case ROLLUP -> operands.size() + 1;
      case GROUPING_SETS -> operands.stream().mapToDouble(QueryMask::groupingSets).sum();
      default -> 1;
    };
  }

  /** In GROUP BY, ORDER BY and DISTINCT ON, a bare integer is a position in the select list. */
  private SqlNode key(SqlNode node, ExpressionMask expressions) {
    Token token = syntax.token(node);
    return node instanceof SqlDynamicParam
            && token.kind() == Token.Kind.NUMBER
            && token.value().matches("\\d{1,9}")
        ? SqlLiteral.createExactNumeric(token.value(), node.getParserPosition())
        : expressions.mask(node);
  }

  private SqlNode ordered(SqlOrderBy written) {
    if (written.query instanceof SqlWith with) {
      SqlParserPos at = written.getParserPosition();
      SqlNode body =
          new SqlOrderBy(at, with.body, written.orderList, written.offset, written.fetch);
      return with((SqlWith) with.getOperator().createCall(at, with.withList, body));
    }
    SqlNode query = mask(written.query);
    SqlSelect select =
        query instanceof SqlSelect plain && plain.getOrderList() == null
            ? plain
            : SourceMask.selectAll(sources.named(query, List.of()));
    ExpressionMask expressions =
        expressions(written.query instanceof SqlSelect s ? s.getWindowList() : List.of());
    select.setOrderBy(
        Masks.list(
            written.orderList.stream()
                .map(k -> Masks.withinDirection(k, e -> key(e, expressions)))
                .toList()));
    select.setOffset(RowCountMask.mask(masks, written.offset, "OFFSET", SqlState.INVALID_OFFSET));
    select.setFetch(RowCountMask.mask(masks, written.fetch, "LIMIT", SqlState.INVALID_LIMIT));
    return select;
  }

  private SqlNode with(SqlWith written) {
    Set<String> names = new HashSet<>(withNames);
    Set<String> own = new HashSet<>();
    List<SqlNode> items = new ArrayList<>();
    for (SqlNode node : written.withList) {
      SqlWithItem item = (SqlWithItem) node;
      if (item.recursive.booleanValue()) {
        throw syntax.token(written).unsupported("WITH RECURSIVE");
      }
      SqlNode query = new QueryMask(masks, sources, Set.copyOf(names)).mask(item.query);
      if (item.columnList != null) {
        query = sources.renamed(query, item.columnList.stream().map(syntax::name).toList());
      }
      Token name = syntax.token(item.name);
      if (!own.add(name.value())) {
        throw name.error(
            SqlState.DUPLICATE_ALIAS, "WITH has two queries named \"%s\"".formatted(name.value()));
      }
      items.add(
          new SqlWithItem(
              item.getParserPosition(), masks.identifier(item.name), null, query, item.recursive));
      names.add(name.value());
    }
    SqlNode body = new QueryMask(masks, sources, names).mask(written.body);
    return new SqlWith(written.getParserPosition(), Masks.list(items), body);
  }

  private SqlNode setOperation(SqlCall call) {
    List<SqlNode> inputs =
        call.getKind() == SqlKind.UNION ? Masks.chain(call) : call.getOperandList();
    return SourceMask.balanced(call.getOperator(), inputs.stream().map(this::mask).toList());
  }

  private SqlNode from(SqlNode written) {
    return new FromMask(masks, sources, withNames, this::mask, expressions(List.of()))
        .mask(written);
  }
}
