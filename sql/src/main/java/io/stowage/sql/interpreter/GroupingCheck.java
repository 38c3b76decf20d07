package io.stowage.sql.interpreter;

import io.stowage.model.error.SqlState;
import io.stowage.sql.interpreter.ColumnScope.VisibleColumn;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the columns that the output of a grouped SELECT reads although they are neither grouped nor
 * aggregated. As in PostgreSQL, grouping by a table's {@code oid} groups by all its columns.
 */
final class GroupingCheck {
  /** A column, and where a query names it. */
  record ColumnRead(VisibleColumn column, SqlToken at) {}

  private final List<ColumnRead> reads;
  private final List<RowVariable> from;
  private final List<VisibleColumn> keyColumns = new ArrayList<>();
  private final Set<String> keyExpressions = new HashSet<>();
  private int firstRead;

  GroupingCheck(InterpreterContext context, List<RowVariable> from) {
    this.reads = context.columnReads();
    this.from = List.copyOf(from);
  }

  void addKey(VisibleColumn column) {
    keyColumns.add(column);
  }

  void addKey(ExpressionSyntax expression) {
    keyExpressions.add(spelling(expression));
  }

  /** What is compiled from now on is output. */
  void start() {
    firstRead = reads.size();
  }

  /** Compiles a part of the output. An aggregate or a key may read any column. */
  InterpretedExpression compile(
      ExpressionSyntax expression, Supplier<InterpretedExpression> compilation) {
    int first = reads.size();
    InterpretedExpression compiled = compilation.get();
    boolean isAggregate =
        expression instanceof ExpressionSyntax.FunctionCall call
            && call.over().isEmpty()
            && InterpretedAggregate.exists(call.name());
    if (isAggregate
        || (!keyExpressions.isEmpty() && keyExpressions.contains(spelling(expression)))) {
      reads.subList(first, reads.size()).removeIf(this::isOwn);
    }
    return compiled;
  }

  /** Throws if the output has read such a column. */
  void check() {
    for (ColumnRead read : reads.subList(firstRead, reads.size())) {
      if (isOwn(read) && keyColumns.stream().noneMatch(key -> determines(key, read.column()))) {
        throw read.at()
            .error(
                SqlState.GROUPING_ERROR,
                "column \"%s\" must be in GROUP BY or in an aggregate"
                    .formatted(read.column().name()));
      }
    }
  }

  private boolean isOwn(ColumnRead read) {
    return !Collections.disjoint(from, read.column().reads());
  }

  private static boolean determines(VisibleColumn key, VisibleColumn column) {
    return (key.name().equals("oid") || key.name().equals(column.name()))
        && !Collections.disjoint(key.reads(), column.reads());
  }

  /**
   * The syntax tree as text, which has the tokens but not their places, and here neither their case
   * nor the tables of columns.
   */
  private static String spelling(ExpressionSyntax expression) {
    return expression
        .toString()
        .toLowerCase(Locale.ROOT)
        .replaceAll("parts=\\[[^\\]]*, ", "parts=[");
  }
}
