package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.typing.BoundExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The names that a FROM clause, or a part of one, makes visible. */
final class FromClauseNamespace {
  /**
   * A column that can be referred to by name. It has no source if USING merged it, or if its
   * subquery has no alias.
   */
  record VisibleColumn(Optional<String> source, String name, BoundExpression value) {
    @Override
    public String toString() {
      return source.map(table -> table + ".").orElse("") + name;
    }
  }

  /**
   * A table, subquery or function under its name. Only a table without an alias has a schema.
   *
   * @param isScalar whether it is a function of one column, for which its name stands too
   * @param wholeRow the fields of its row. In a view they are those that the table has now.
   */
  record Source(
      SqlToken name,
      Optional<Schema> schema,
      List<VisibleColumn> columns,
      boolean isScalar,
      List<VisibleColumn> wholeRow) {}

  /**
   * The schema of a table in FROM.
   *
   * @param isCertain false if the text may know the table under another schema, as that of a view
   *     does whose table has been moved
   */
  record Schema(String name, boolean isCertain) {
    static final Schema UNKNOWN = new Schema("", false);
  }

  private final List<Source> sources;
  private final List<VisibleColumn> columns;

  /** Filled when a name is first looked up. */
  private final Map<String, List<VisibleColumn>> byName = new HashMap<>();

  /** {@code columns} are those that {@code *} and names without a qualifier see. */
  FromClauseNamespace(List<Source> sources, List<VisibleColumn> columns) {
    this.sources = sources;
    this.columns = columns;
  }

  static FromClauseNamespace empty() {
    return new FromClauseNamespace(List.of(), List.of());
  }

  static FromClauseNamespace of(
      Optional<SqlToken> source, List<String> names, List<BoundExpression> values) {
    List<VisibleColumn> columns =
        IntStream.range(0, names.size())
            .mapToObj(
                i -> new VisibleColumn(source.map(SqlToken::value), names.get(i), values.get(i)))
            .toList();
    return new FromClauseNamespace(
        source.stream()
            .map(name -> new Source(name, Optional.empty(), columns, false, columns))
            .toList(),
        columns);
  }

  List<VisibleColumn> columns() {
    return columns;
  }

  /** Combines the names of a join's two sides, and rejects duplicate table names. */
  FromClauseNamespace joinedWith(FromClauseNamespace right) {
    for (Source source : right.sources) {
      if (source(source.name().value()).isPresent()) {
        throw source
            .name()
            .error(
                SqlState.DUPLICATE_ALIAS,
                "FROM has two tables named \"%s\"; give one an alias"
                    .formatted(source.name().value()));
      }
    }
    return followedBy(right);
  }

  /**
   * Combines the names that a lateral subquery can see. Unlike {@link #joinedWith} it does not
   * check for duplicates, since the join itself will.
   */
  FromClauseNamespace followedBy(FromClauseNamespace right) {
    return new FromClauseNamespace(
        Stream.concat(sources.stream(), right.sources.stream()).toList(),
        Stream.concat(columns.stream(), right.columns.stream()).toList());
  }

  FromClauseNamespace inSchema(Schema schema) {
    return new FromClauseNamespace(
        sources.stream()
            .map(s -> new Source(s.name(), Optional.of(schema), s.columns(), false, s.wholeRow()))
            .toList(),
        columns);
  }

  FromClauseNamespace withWholeRow(BoundQuery row) {
    return new FromClauseNamespace(
        sources.stream()
            .map(
                s ->
                    new Source(
                        s.name(),
                        s.schema(),
                        s.columns(),
                        s.isScalar(),
                        of(Optional.of(s.name()), row.names(), row.fields()).columns))
            .toList(),
        columns);
  }

  FromClauseNamespace asScalar() {
    return new FromClauseNamespace(
        sources.stream()
            .map(s -> new Source(s.name(), s.schema(), s.columns(), true, s.wholeRow()))
            .toList(),
        columns);
  }

  FromClauseNamespace withVisibleColumns(List<VisibleColumn> other) {
    return new FromClauseNamespace(sources, other);
  }

  Optional<Source> source(String name) {
    return sources.stream().filter(source -> source.name().value().equals(name)).findFirst();
  }

  Optional<VisibleColumn> column(SqlToken name) {
    if (byName.isEmpty()) {
      columns.forEach(
          column -> byName.computeIfAbsent(column.name(), _ -> new ArrayList<>()).add(column));
    }
    return find(byName.getOrDefault(name.value(), List.of()), name.value(), name);
  }

  /** The columns of the plan that these names stand for. */
  Stream<Column> planColumns() {
    return Stream.concat(
            columns.stream(),
            sources.stream()
                .flatMap(s -> Stream.concat(s.columns().stream(), s.wholeRow().stream())))
        .flatMap(column -> column.value().columns());
  }

  boolean hasAnyOf(Set<Column> read) {
    return planColumns().anyMatch(read::contains);
  }

  static Optional<VisibleColumn> find(List<VisibleColumn> columns, String name, SqlToken at) {
    RowSizeAndCancellationGuard.checkCancelled();
    List<VisibleColumn> found =
        columns.stream().filter(column -> column.name().equals(name)).toList();
    if (found.size() > 1) {
      throw at.error(
          SqlState.AMBIGUOUS_COLUMN,
          "column \"%s\" is ambiguous; qualify it with its table".formatted(name));
    }
    return found.stream().findFirst();
  }
}
