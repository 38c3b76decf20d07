package io.stowage.optimizer.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Builds physical plans by hand. Every table has the BIGINT fields k, j and v, which a scan under
 * the alias {@code a} reads as the columns ak, aj and av. Claims are written as in {@code
 * hash(ak)/4 nulls-anywhere sorted(ak, -aj)}, where a minus means descending and a number is a
 * literal.
 */
final class HandBuiltPlans {
  static final List<Field> FIELDS =
      Stream.of("k", "j", "v").map(name -> new Field(name, DataType.BIGINT)).toList();

  private static final Pattern ROUTED =
      Pattern.compile("(hash|bucket|range|open)\\(([^)]*)\\)/(\\d+)");
  private static final Pattern SORTED = Pattern.compile("sorted\\(([^)]*)\\)");

  private final Map<String, Column> columns = new HashMap<>();
  private final Map<String, Table> tables = new HashMap<>();
  private final SequencedMap<Integer, PhysicalPlan> materialized = new LinkedHashMap<>();

  /**
   * Its layout version is 1 and its data version 2. Only field k, if {@code keyed}, lacks NULLs.
   */
  void table(String name, String layout, boolean keyed) {
    FieldStatistics nullable = new FieldStatistics(1, 0, 0, Value.NULL, Value.NULL, List.of());
    TableStatistics statistics =
        new TableStatistics(
            9, 9, 1, List.of(keyed ? FieldStatistics.EMPTY : nullable, nullable, nullable));
    tables.put(
        name,
        new Table(
            name,
            FIELDS,
            layout(layout),
            1,
            2,
            keyed ? List.of(List.of(0)) : List.of(),
            statistics));
  }

  /** Its statistics say that it has no NULLs, which must not be believed. */
  void externalTable(String name, String layout) {
    tables.put(
        name, Table.external(name, FIELDS, layout(layout), TableStatistics.empty(FIELDS.size())));
  }

  Layout layout(String text) {
    List<Column> fields = columns("k, j, v");
    DeliveredProperties delivered = claim(text);
    TablePartitioning partitioning =
        switch (delivered.distribution()) {
          case Distribution.Partitioned(Scheme scheme, List<ColumnOrLiteral> keys, _) ->
              new TablePartitioning.Partitioned(
                  scheme, keys.stream().map(key -> fields.indexOf((Column) key)).toList(), scheme);
          case Distribution.Replicated _ -> new TablePartitioning.Replicated();
          case Distribution.Single _ -> new TablePartitioning.Unpartitioned(1);
          case Distribution.Scattered _ -> new TablePartitioning.Unpartitioned(4);
        };
    return new Layout(
        partitioning,
        delivered.order().stream()
            .map(key -> new SortField(fields.indexOf(key.column()), key.direction()))
            .toList());
  }

  Column column(String name) {
    return column(name, DataType.BIGINT);
  }

  Column column(String name, DataType type) {
    return columns.computeIfAbsent(name, _ -> new Column(columns.size(), name, type));
  }

  ColumnOrLiteral operand(String text) {
    return Character.isDigit(text.charAt(0)) ? Literal.bigint(Long.parseLong(text)) : column(text);
  }

  List<Column> columns(String names) {
    return split(names).map(this::column).toList();
  }

  List<SortKey> order(String keys) {
    return split(keys)
        .map(
            key ->
                new SortKey(
                    column(key.replace("-", "")),
                    key.startsWith("-") ? SortDirection.DESC : SortDirection.ASC))
        .toList();
  }

  Expr test(String left, ScalarFunction comparison, String right) {
    return FunctionCall.predicate(comparison, operand(left), operand(right));
  }

  /** Range schemes have the bounds 10, 20, ... on their first key. */
  DeliveredProperties claim(String text) {
    Matcher sorted = SORTED.matcher(text);
    List<SortKey> order = sorted.find() ? order(sorted.group(1)) : List.of();
    Matcher routed = ROUTED.matcher(text);
    if (!routed.find()) {
      Distribution unrouted =
          text.startsWith("single") ? Distribution.SINGLE : Distribution.SCATTERED;
      return new DeliveredProperties(
          text.startsWith("replicated") ? Distribution.REPLICATED : unrouted, order);
    }
    List<ColumnOrLiteral> keys = split(routed.group(2)).map(this::operand).toList();
    List<DataType> types = keys.stream().map(ColumnOrLiteral::type).toList();
    int partitions = Integer.parseInt(routed.group(3));
    Routing.Range range =
        new Routing.Range(types, Collections.nCopies(keys.size(), SortDirection.ASC));
    Scheme scheme =
        switch (routed.group(1)) {
          case "hash" -> Scheme.hash(types, partitions);
          case "bucket" -> IcebergBucketHash.scheme(types.getFirst(), partitions);
          case "open" -> Scheme.open(range, partitions);
          default ->
              Scheme.of(
                  range,
                  LongStream.range(1, partitions)
                      .mapToObj(i -> RoutingPoint.of(new Value.Whole(i * 10)))
                      .toList());
        };
    return new DeliveredProperties(
        new Distribution.Partitioned(scheme, keys, !text.contains("nulls-anywhere")), order);
  }

  PhysicalPlan node(PhysicalOperator operator, String claim, PhysicalPlan... inputs) {
    return new PhysicalPlan(operator, List.of(inputs), claim(claim), DataSize.ZERO);
  }

  PhysicalPlan scan(String table, String alias, String claim) {
    return scan(table, alias, claim, Literal.TRUE, List.of(RoutingInterval.ALL));
  }

  PhysicalPlan scan(
      String table, String alias, String claim, Expr filter, List<RoutingInterval> wanted) {
    List<Column> read = FIELDS.stream().map(field -> column(alias + field.name())).toList();
    return node(new TableScan(new Scan(table, read, List.of(0, 1, 2), filter), wanted), claim);
  }

  PhysicalPlan filter(Expr condition, String claim, PhysicalPlan input) {
    return node(new Filter(condition), claim, input);
  }

  PhysicalPlan compute(Column column, Expr value, String claim, PhysicalPlan input) {
    Stream<Assignment> kept = input.columns().stream().map(Assignment::keep);
    return node(
        new Project(Stream.concat(kept, Stream.of(new Assignment(column, value))).toList()),
        claim,
        input);
  }

  /** An exchange that brings about what it claims. */
  PhysicalPlan move(String claim, PhysicalPlan input) {
    ExchangeKind movement =
        switch (claim(claim).distribution()) {
          case Distribution.Partitioned(Scheme scheme, List<ColumnOrLiteral> keys, _) ->
              new ExchangeKind.Repartition(scheme, keys);
          case Distribution.Single _ -> new ExchangeKind.Gather();
          case Distribution.Replicated _ -> new ExchangeKind.Broadcast();
          case Distribution.Scattered _ -> new ExchangeKind.Align();
        };
    return node(new Exchange(movement), claim, input);
  }

  PhysicalPlan sort(String keys, PhysicalPlan input) {
    return new PhysicalPlan(
        new Sort(order(keys), 0),
        List.of(input),
        new DeliveredProperties(input.distribution(), order(keys)),
        DataSize.ZERO);
  }

  /** Keys are written as in {@code ak = bk, aj <=> bj}. */
  Join on(JoinKind kind, String keys, PhysicalPlan left, PhysicalPlan right) {
    List<Join.Key> pairs =
        split(keys)
            .map(
                key ->
                    new Join.Key(
                        column(key.substring(0, key.indexOf(' '))),
                        column(key.substring(key.lastIndexOf(' ') + 1)),
                        key.contains("<=>")))
            .toList();
    List<Column> both = Stream.concat(left.columns().stream(), right.columns().stream()).toList();
    return new Join(kind, pairs, Literal.TRUE, kind.isFilter() ? left.columns() : both);
  }

  PhysicalPlan join(
      JoinKind kind, String keys, String claim, PhysicalPlan left, PhysicalPlan right) {
    return node(new HashJoin(on(kind, keys, left, right), JoinSide.RIGHT), claim, left, right);
  }

  Aggregate counting(String keys) {
    AggregateCall count =
        new AggregateCall(
            column("count" + columns.size()),
            AggregateFunction.COUNT,
            Optional.empty(),
            Optional.empty());
    return Aggregate.of(columns(keys), List.of(count));
  }

  PhysicalPlan group(String keys, String claim, PhysicalPlan input) {
    return node(new HashAggregate(counting(keys)), claim, input);
  }

  PhysicalPlan stream(String keys, String claim, PhysicalPlan input) {
    return node(new StreamAggregate(counting(keys), columns(keys)), claim, input);
  }

  PhysicalPlan union(String claim, PhysicalPlan first, PhysicalPlan second) {
    return node(
        new UnionAll(columns("uk, uj, uv"), List.of(first.columns(), second.columns())),
        claim,
        first,
        second);
  }

  PhysicalPlan hold(PhysicalPlan plan, String alias, String claim) {
    return hold(0, plan, alias, claim);
  }

  PhysicalPlan hold(int id, PhysicalPlan plan, String alias, String claim) {
    materialized.put(id, plan);
    return node(
        MaterializedScan.whole(
            id, FIELDS.stream().map(field -> column(alias + field.name())).toList()),
        claim);
  }

  PhysicalPlan result(String order, PhysicalPlan input) {
    return node(new ResultSink(List.of(), List.of(), order(order)), "scattered", input);
  }

  PhysicalPlan write(
      String layout, String written, List<List<Integer>> uniqueKeys, PhysicalPlan input) {
    LogicalWrite write =
        new LogicalWrite(
            "out",
            FIELDS,
            columns(written),
            Optional.of(layout(layout).partitioning()),
            layout(layout).order(),
            List.of());
    return node(new TableWrite(write, layout(layout), uniqueKeys), "scattered", input);
  }

  /** Checks a plan, under a result without order if it has no root yet. */
  List<TableVersionAssumption> accepts(PhysicalPlan plan) {
    boolean rooted = plan.operator() instanceof ResultSink || plan.operator() instanceof TableWrite;
    return PlanChecker.check(
        new JobPlan(materialized, rooted ? plan : result("", plan)),
        TableLookup.of(tables.values()));
  }

  void rejects(String operator, String reason, PhysicalPlan plan) {
    assertThatThrownBy(() -> accepts(plan))
        .isInstanceOfSatisfying(
            StowageException.class, e -> assertThat(e.state()).isEqualTo(SqlState.INTERNAL_ERROR))
        .hasMessageContaining(" at " + operator)
        .hasMessageContaining(reason);
  }

  private static Stream<String> split(String list) {
    return list.isEmpty() ? Stream.empty() : Stream.of(list.split(", "));
  }
}
