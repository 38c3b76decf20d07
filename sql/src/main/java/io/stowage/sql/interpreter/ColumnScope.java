package io.stowage.sql.interpreter;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The columns and WITH queries that names can mean, from the innermost query outwards. */
record ColumnScope(
    Optional<ColumnScope> outer,
    List<VisibleColumn> columns,
    Map<String, InterpreterContext.Tracked<VirtualTable>> withQueries) {
  static final ColumnScope EMPTY = new ColumnScope(Optional.empty(), List.of(), Map.of());

  /**
   * A column of a FROM clause.
   *
   * @param namesakes how many earlier columns of its table have the same name
   * @param primaryKey the names of the columns that tell apart its table's rows, if any do
   * @param needsTable whether USING has merged it with another, so that its bare name means that
   */
  record VisibleColumn(
      String table,
      String name,
      long namesakes,
      InterpretedExpression value,
      List<RowVariable> reads,
      List<String> primaryKey,
      boolean needsTable) {
    VisibleColumn merged() {
      return new VisibleColumn(table, name, namesakes, value, reads, primaryKey, true);
    }

    InterpretedExpression read(InterpreterContext context, SqlToken at) {
      context.columnReads().add(new GroupingCheck.ColumnRead(this, at));
      context.noteReads(reads);
      return value;
    }
  }

  ColumnScope nested(List<VisibleColumn> inner) {
    return new ColumnScope(Optional.of(this), inner, Map.of());
  }

  ColumnScope with(String name, InterpreterContext.Tracked<VirtualTable> query) {
    return new ColumnScope(Optional.of(this), List.of(), Map.of(name, query));
  }

  Optional<InterpreterContext.Tracked<VirtualTable>> withQuery(String name) {
    return Optional.ofNullable(withQueries.get(name))
        .or(() -> outer.flatMap(scope -> scope.withQuery(name)));
  }

  /** The columns of this level that {@code *} stands for, after the names before it. */
  List<VisibleColumn> all(List<SqlToken> qualifier) {
    return columns.stream()
        .filter(
            column ->
                qualifier.isEmpty()
                    ? !column.needsTable()
                    : column.table().equals(qualifier.getLast().value()))
        .toList();
  }

  List<VisibleColumn> matching(List<SqlToken> name) {
    return all(name.subList(0, name.size() - 1)).stream()
        .filter(column -> column.name().equals(name.getLast().value()))
        .toList();
  }

  VisibleColumn resolve(List<SqlToken> name) {
    List<VisibleColumn> found = matching(name);
    if (found.size() == 1) {
      return found.getFirst();
    }
    if (found.isEmpty() && outer.isPresent()) {
      return outer.get().resolve(name);
    }
    String written = name.stream().map(SqlToken::value).collect(Collectors.joining("."));
    throw found.isEmpty()
        ? name.getFirst()
            .error(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(written))
        : name.getFirst()
            .error(SqlState.AMBIGUOUS_COLUMN, "column \"%s\" is ambiguous".formatted(written));
  }
}
