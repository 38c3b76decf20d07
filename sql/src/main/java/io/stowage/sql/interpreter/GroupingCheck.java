package io.stowage.sql.interpreter;

import io.stowage.model.error.SqlState;
import io.stowage.sql.interpreter.ColumnScope.VisibleColumn;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the columns that the output of a grouped SELECT reads although they are neither grouped nor
 * aggregated. As in PostgreSQL, grouping by a table's primary key groups by all its columns.
 */
final class GroupingCheck {
  /** A column, and where a query names it. */
  record ColumnRead(VisibleColumn column, SqlToken at) {}

  /** A column, whether it is named with its table or as USING has merged it. */
  private record SourceColumn(String name, long namesakes, List<RowVariable> rows) {
    SourceColumn(VisibleColumn column) {
      this(column.name(), column.namesakes(), column.reads());
    }
  }

  /** What two expressions share if they are the same but for their spelling. */
  private record Meaning(Object shape, List<SourceColumn> columns) {}

  private final List<ColumnRead> reads;
  private final List<RowVariable> from;
  private final Set<SourceColumn> keyColumns = new HashSet<>();
  private final Set<Meaning> keyExpressions = new HashSet<>();

  /** The positions of the reads that are within an aggregate or a key. */
  private final BitSet allowed = new BitSet();

  private int firstRead;

  GroupingCheck(InterpreterContext context, List<RowVariable> from) {
    this.reads = context.columnReads();
    this.from = List.copyOf(from);
  }

  /** The columns that tell apart the rows of a table of the catalogs, if it has them. */
  static List<String> primaryKeyOf(String table) {
    return switch (table) {
      case "pg_attribute" -> List.of("attrelid", "attnum");
      case "pg_description" -> List.of("objoid", "classoid", "objsubid");
      default -> List.of("oid");
    };
  }

  void addKey(VisibleColumn column) {
    keyColumns.add(new SourceColumn(column));
  }

  void addKey(ExpressionSyntax key, ExpressionInterpreter rows) {
    int first = reads.size();
    InterpretedExpression compiled = rows.compile(key);
    // It may be a column, or a cast that does nothing to one.
    reads.subList(first, reads.size()).stream()
        .map(ColumnRead::column)
        .filter(column -> column.value().equals(compiled))
        .findAny()
        .ifPresentOrElse(this::addKey, () -> keyExpressions.add(meaning(key, first)));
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
        || (!keyExpressions.isEmpty() && keyExpressions.contains(meaning(expression, first)))) {
      allowed.set(first, reads.size());
    }
    return compiled;
  }

  /** Throws if the output has read such a column. */
  void check() {
    for (int i = firstRead; i < reads.size(); i++) {
      ColumnRead read = reads.get(i);
      if (!allowed.get(i) && isOwn(read) && !isGrouped(read.column())) {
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

  private boolean isGrouped(VisibleColumn column) {
    return keyColumns.contains(new SourceColumn(column))
        // The column that a FULL JOIN merges is made of those of its sides.
        || column.reads().stream()
            .allMatch(
                row ->
                    keyColumns.contains(
                        new SourceColumn(column.name(), column.namesakes(), List.of(row))))
        || (!column.primaryKey().isEmpty()
            && column.primaryKey().stream()
                .allMatch(name -> keyColumns.contains(new SourceColumn(name, 0, column.reads()))));
  }

  /** That of an expression which has just been compiled, and made the reads from {@code first}. */
  private Meaning meaning(ExpressionSyntax expression, int first) {
    return new Meaning(
        shape(expression),
        reads.subList(first, reads.size()).stream()
            .filter(this::isOwn)
            .map(read -> new SourceColumn(read.column()))
            .toList());
  }

  /** The syntax tree, without the tables of columns and without what is only spelling. */
  private static Object shape(ExpressionSyntax expression) {
    return switch (expression) {
      case ExpressionSyntax.Constant(SqlToken token) -> List.of(token.kind(), token.value());
      case ExpressionSyntax.ColumnName column -> column.parts().getLast().value();
      case ExpressionSyntax.Operation operation ->
          shape(operation.function(), operation.operands());
      case ExpressionSyntax.FunctionCall call when !DeferredCalls.takes(call) ->
          shape(call.name(), call.arguments());
      case ExpressionSyntax.Comparison comparison ->
          shape(comparison.operator(), List.of(comparison.left(), comparison.right()));
      case ExpressionSyntax.Cast cast -> shape(PgType.of(cast.type()), List.of(cast.operand()));
      case ExpressionSyntax.PgCast cast -> shape(cast.type(), List.of(cast.operand()));
      case ExpressionSyntax.AnyOfList any ->
          shape(List.of(any.operator(), shape(any.left())), any.candidates());
      case ExpressionSyntax.Case choice ->
          List.of(
              shape(choice.subject().map(GroupingCheck::shape), choice.when()),
              shape(choice.otherwise().map(GroupingCheck::shape), choice.then()));
      default -> spelling(expression);
    };
  }

  private static Object shape(Object operation, List<ExpressionSyntax> operands) {
    return List.of(operation, operands.stream().map(GroupingCheck::shape).toList());
  }

  /**
   * The syntax tree as text, which has the tokens but not their places, and here neither the tables
   * of columns nor the case of anything outside strings.
   */
  private static List<String> spelling(ExpressionSyntax expression) {
    List<String> pieces = new ArrayList<>();
    for (String piece : expression.toString().split("'", -1)) {
      boolean isString = pieces.size() % 2 == 1;
      pieces.add(
          isString
              ? piece
              : piece.toLowerCase(Locale.ROOT).replaceAll("parts=\\[[^\\]]*, ", "parts=["));
    }
    return pieces;
  }
}
