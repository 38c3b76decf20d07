package io.stowage.sql.bind;

import com.google.common.collect.Lists;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.sql.analyzer.AnalyzedQuery;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.FixedScaleColumns;
import io.stowage.sql.typing.PaddedText;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds the root operator to a query's plan: a Result that sends the rows to the client, or a Write
 * that stores them in a table with its layout.
 */
record SinkOperatorBuilder(ClusterShape cluster) {
  /** Sends the rows to the client. */
  LogicalQuery result(AnalyzedQuery query) {
    return result(query, columns(query, PaddedText::sent));
  }

  /** The rows that a DELETE, UPDATE or MERGE changes, as the table will hold them. */
  LogicalQuery changedRows(AnalyzedQuery query) {
    return result(query, columns(query, BoundExpression::value));
  }

  private LogicalQuery result(AnalyzedQuery query, List<Column> columns) {
    List<Field> fields = fields(query.names(), columns);
    return query.rootedIn(new ResultSink(fields, columns, query.resultOrder()));
  }

  /** {@code kept} gives the constraints of the table that is replaced, for the new fields. */
  LogicalQuery create(
      SqlStatement.CreateTableAs create,
      AnalyzedQuery query,
      Function<List<Field>, List<TableConstraint>> kept) {
    List<String> names = names(create.columns(), query.names());

    List<Field> given =
        create.declared().isEmpty()
            ? IntStream.range(0, names.size())
                .mapToObj(i -> new Field(names.get(i), query.fields().get(i).value().type()))
                .toList()
            : create.declared();
    List<TableConstraint> constraints = kept.apply(given);
    List<Field> fields = withRequiredKey(given, constraints);
    // A wider type keeps the order, so the table can be sorted by its own column.
    Map<Expr, Column> stored = new HashMap<>();
    List<Column> columns = new ArrayList<>();
    for (Field field : fields) {
      BoundExpression value = query.fields().get(columns.size());
      columns.add(
          query
              .plan()
              .column(TypeCoercion.assign(value, field), query.names().get(columns.size())));
      stored.putIfAbsent(value.value(), columns.getLast());
    }
    try {
      query.requireConstraints(
          TableDefinition.standIn(create.table(), fields, constraints), columns, List.of());
    } catch (StowageException e) {
      throw new StowageException(
          e.state(),
          "table \"%s\" keeps its constraints, and one does not fit the new columns, so drop it or write EXCLUDING CONSTRAINTS: %s"
              .formatted(create.table(), e.getMessage()),
          e);
    }
    List<SortKey> order =
        query.order().stream()
            .map(
                key ->
                    new SortKey(stored.getOrDefault(key.column(), key.column()), key.direction()))
            .toList();
    LayoutBinder binder = new LayoutBinder(fields, cluster);
    Optional<TablePartitioning> spread = binder.partitioning(create.layout());
    List<SortField> sortedBy = binder.order(create.layout().sortedBy());
    Field.requireFewEnough(fields);
    LogicalWrite declared =
        new LogicalWrite(create.table(), fields, columns, spread, sortedBy, List.of())
            .withSubpartitioning(binder.subpartitioning(create.layout()));
    return query.rootedIn(
        order.isEmpty() || (query.mayOrderOnlyToChoose() && ifCompatible(declared, order).isEmpty())
            ? declared
            : ordered(declared, order));
  }

  private static List<Field> withRequiredKey(
      List<Field> fields, List<TableConstraint> constraints) {
    List<Field> result = new ArrayList<>(fields);
    constraints.stream()
        .filter(each -> each.kind() == TableConstraint.Kind.PRIMARY_KEY)
        .flatMap(key -> key.fields().stream())
        .forEach(
            i -> result.set(i, fields.get(i).withRules(fields.get(i).rules().withRequired(true))));
    return result;
  }

  /** Writes the rows as a table that has the URL for its name. One task writes a single file. */
  LogicalQuery export(SqlStatement.CopyToLocation copy, AnalyzedQuery query) {
    List<Column> columns = columns(query, field -> exported(copy, query, field));
    List<Field> fields = fields(names(List.of(), query.names()), columns);
    Optional<TablePartitioning> spread =
        copy.isSingleFile()
            ? Optional.of(new TablePartitioning.Unpartitioned(1))
            : Optional.empty();
    LogicalWrite write =
        new LogicalWrite(copy.url(), fields, columns, spread, List.of(), List.of());
    if (copy.isSingleFile()
        && !query.order().stream().map(SortKey::column).allMatch(columns::contains)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a single file can be ordered only by columns that it has; select them, or write a folder");
    }
    // Each folder's rows then come together, so it gets few files.
    List<SortKey> byFolder =
        copy.partitionBy().stream()
            .map(name -> SortKey.ascending(columns.get(folderField(name, fields))))
            .toList();
    if (Set.copyOf(byFolder).size() < byFolder.size()) {
      throw new StowageException(SqlState.DUPLICATE_COLUMN, "PARTITION_BY has one column twice");
    }
    List<SortKey> order =
        Stream.concat(
                byFolder.stream(),
                query.order().stream()
                    .filter(key -> !byFolder.contains(SortKey.ascending(key.column()))))
            .toList();
    return query.rootedIn(order.isEmpty() ? write : ordered(write, order));
  }

  /** Only these types have one text for each value, in every time zone. */
  private static int folderField(String name, List<Field> fields) {
    int position = Lists.transform(fields, Field::name).indexOf(name);
    if (position < 0) {
      throw new StowageException(
          SqlState.UNDEFINED_COLUMN,
          "PARTITION_BY names \"%s\", which is not copied".formatted(name));
    }
    DataType type = fields.get(position).type();
    if (!type.isInteger()
        && !EnumSet.of(DataType.Kind.DATE, DataType.Kind.TEXT, DataType.Kind.BOOLEAN)
            .contains(type.kind())) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "PARTITION_BY takes integers, dates, texts and booleans, and \"%s\" is %s; add a column such as its day"
              .formatted(name, type));
    }
    return position;
  }

  /**
   * A CSV file shows values as COPY TO STDOUT does. But a single file must have its sort keys as
   * they are.
   */
  private static Expr exported(
      SqlStatement.CopyToLocation copy, AnalyzedQuery query, BoundExpression field) {
    if (copy.options().format() != CopyOptions.Format.CSV
        || (copy.isSingleFile()
            && query.order().stream().anyMatch(key -> key.column().equals(field.value())))) {
      return field.value();
    }
    return PaddedText.shown(field).value();
  }

  /**
   * Makes the written table keep the query's top-level ORDER BY, or fails if that conflicts with
   * the declared layout.
   */
  private static LogicalWrite ordered(LogicalWrite write, List<SortKey> orderBy) {
    return ifCompatible(write, orderBy)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    ("ORDER BY conflicts with the layout declared for \"%s\"; drop one of them, or partition by"
                            + " RANGE of the first sort keys")
                        .formatted(write.table())));
  }

  private static Optional<LogicalWrite> ifCompatible(LogicalWrite write, List<SortKey> orderBy) {
    List<SortKey> order = startsWith(write.order(), orderBy) ? write.order() : orderBy;
    List<Column> columns = write.columns();
    boolean agrees = startsWith(order, write.order()) && write.subpartitioning().isEmpty();
    if (agrees && write.partitioning().isEmpty()) {
      return Optional.of(
          new LogicalWrite(
              write.table(), write.fields(), columns, write.partitioning(), List.of(), order));
    }
    List<SortField> sortedBy =
        order.stream()
            .map(key -> new SortField(columns.indexOf(key.column()), key.direction()))
            .toList();
    if (agrees
        && keepsOrder(write.partitioning().orElseThrow(), order, columns)
        && sortedBy.stream().allMatch(step -> step.field() >= 0)) {
      return Optional.of(
          new LogicalWrite(
              write.table(), write.fields(), columns, write.partitioning(), sortedBy, order));
    }
    return Optional.empty();
  }

  LogicalQuery insert(SqlStatement.Insert insert, Table table, AnalyzedQuery query) {
    if (insert.replacedSubpartition().isEmpty()) {
      query.requireIndependentOf(table);
    }
    List<Column> columns =
        query.insertedInto(
            table,
            insert.columns(),
            stored ->
                insert
                    .replacedSubpartition()
                    .flatMap(
                        value ->
                            table
                                .layout()
                                .subpartitioning()
                                .map(
                                    by ->
                                        NamedSubpartition.of(value, by, table.fields(), cluster)
                                            .excludes(by.over(stored::get))))
                    .orElse(Literal.TRUE));
    return write(table, table.layout(), columns, query);
  }

  /**
   * Plans ALTER TABLE ... SET. Without a partitioning clause, the table keeps its partitioning, and
   * also its subpartitioning unless another is given.
   */
  LogicalQuery rewrite(Table table, LayoutClauses clauses, AnalyzedQuery scan) {
    Layout layout =
        new LayoutBinder(table.fields(), cluster).layout(clauses, table.layout().partitioning());
    if (clauses.partitioning().isEmpty() && layout.subpartitioning().isEmpty()) {
      layout = new Layout(layout.partitioning(), layout.order(), table.layout().subpartitioning());
    }
    return write(
        table, layout, columns(scan, field -> FixedScaleColumns.stored(field.value())), scan);
  }

  private static LogicalQuery write(
      Table table, Layout layout, List<Column> columns, AnalyzedQuery query) {
    return query.rootedIn(new LogicalWrite(table.name(), table.fields(), columns, layout));
  }

  /**
   * Whether reading the partitions one after another, each sorted in this order, gives rows that
   * are sorted as a whole.
   */
  private static boolean keepsOrder(
      TablePartitioning partitioning, List<SortKey> order, List<Column> columns) {
    if (!(partitioning
        instanceof TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme _))) {
      return partitioning.partitions() == 1;
    }
    if (!(scheme.routing() instanceof Routing.Range range)) {
      return false;
    }
    List<SortKey> routed =
        IntStream.range(0, keys.size())
            .mapToObj(i -> new SortKey(columns.get(keys.get(i)), range.directions().get(i)))
            .toList();
    return startsWith(order, routed) || startsWith(routed, order);
  }

  private static boolean startsWith(List<SortKey> order, List<SortKey> prefix) {
    return order.size() >= prefix.size() && order.subList(0, prefix.size()).equals(prefix);
  }

  private static List<Column> columns(AnalyzedQuery query, Function<BoundExpression, Expr> value) {
    return IntStream.range(0, query.fields().size())
        .mapToObj(
            i -> query.plan().column(value.apply(query.fields().get(i)), query.names().get(i)))
        .toList();
  }

  static List<String> names(List<SqlToken> given, List<String> own) {
    if (given.size() > own.size()) {
      throw given
          .get(own.size())
          .error(SqlState.SYNTAX_ERROR, "there are more names than the query has columns");
    }
    List<String> names =
        Stream.concat(given.stream().map(SqlToken::value), own.stream().skip(given.size()))
            .toList();
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new StowageException(
            SqlState.DUPLICATE_COLUMN,
            "the query has two columns named \"%s\"; rename one with AS".formatted(name));
      }
    }
    return names;
  }

  private static List<Field> fields(List<String> names, List<Column> columns) {
    return IntStream.range(0, names.size())
        .mapToObj(i -> new Field(names.get(i), columns.get(i).type()))
        .toList();
  }
}
