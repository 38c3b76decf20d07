package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Derives what table scans, VALUES and series deliver. */
final class LeafOperatorVerifier {
  private final FactVariableRegistry variables;
  private final Map<String, Table> tables;
  private final Set<String> trusted;

  LeafOperatorVerifier(
      FactVariableRegistry variables, Map<String, Table> tables, Set<String> trusted) {
    this.variables = variables;
    this.tables = tables;
    this.trusted = trusted;
  }

  VerifiedOperatorProperties scan(TableScan operator, Distribution claim) {
    Scan scan = operator.scan();
    Table table = Objects.requireNonNull(tables.get(scan.table()));
    for (int i = 0; i < scan.columns().size(); i++) {
      int field = scan.fields().get(i);
      PlanRejection.require(
          field == Table.ROW_ID
              ? scan.part().equals(TablePart.WHOLE)
                  && scan.columns().get(i).type().equals(DataType.BIGINT)
              : field < table.fields().size()
                  && table.fields().get(field).type().equals(scan.columns().get(i).type()),
          "the table has no such field");
    }
    VerifiedFacts facts = factsOf(scan.columns());
    if (trusted.contains(table.name()) && !table.isExternal()) {
      addContents(scan, table, facts);
    }
    List<SortKey> order =
        table.layoutOf(scan.part()).order().stream()
            .map(step -> new SortKey(columnOf(step.field(), scan, table), step.direction()))
            .toList();
    VerifiedOperatorProperties rows =
        FilterAndProjectVerifier.filter(
            new Filter(scan.filter()),
            new VerifiedOperatorProperties(scan.columns(), facts, Distribution.SCATTERED, order));
    return rows.delivering(distribution(operator, table, rows.facts(), claim), order);
  }

  VerifiedOperatorProperties values(Values values) {
    VerifiedFacts facts = factsOf(values.columns());
    for (int i = 0; i < values.columns().size(); i++) {
      Column column = values.columns().get(i);
      Set<Value> distinct = new HashSet<>();
      for (List<Value> row : values.rows()) {
        distinct.add(row.get(i));
      }
      if (!distinct.contains(Value.NULL)) {
        facts.addNotNull(column);
      }
      if (distinct.size() == 1) {
        facts.addEquality(column, new Literal(distinct.iterator().next(), column.type()));
      }
    }
    if (values.rows().size() <= 1) {
      facts.addKey(List.of());
    }
    return new VerifiedOperatorProperties(values.columns(), facts, Distribution.SINGLE, List.of());
  }

  VerifiedOperatorProperties series(GenerateSeries series) {
    List<Column> columns = List.of(series.column());
    VerifiedFacts facts = factsOf(columns);
    facts.addNotNull(series.column());
    facts.addKey(series.count() <= 1 ? List.of() : columns);
    SortKey order =
        new SortKey(series.column(), series.step() < 0 ? SortDirection.DESC : SortDirection.ASC);
    return new VerifiedOperatorProperties(columns, facts, Distribution.SINGLE, List.of(order));
  }

  /** They lie where the plan that made them, which was checked by itself, has left them. */
  VerifiedOperatorProperties recursive(RecursiveRows rows, DeliveredProperties claim) {
    return new VerifiedOperatorProperties(
        rows.columns(), factsOf(rows.columns()), claim.distribution(), List.of());
  }

  private VerifiedFacts factsOf(List<Column> columns) {
    VerifiedFacts facts = new VerifiedFacts(variables);
    facts.define(columns);
    return facts;
  }

  private static void addContents(Scan scan, Table table, VerifiedFacts facts) {
    for (List<Integer> key : table.uniqueKeys()) {
      if (scan.fields().containsAll(key)) {
        facts.addKey(key.stream().flatMap(field -> scan.columnOf(field).stream()).toList());
      }
    }
    for (int i = 0; i < scan.columns().size(); i++) {
      if (table.statistics().ofField(scan.fields().get(i)).nulls() == 0) {
        facts.addNotNull(scan.columns().get(i));
      }
    }
  }

  private Distribution distribution(
      TableScan operator, Table table, VerifiedFacts facts, Distribution claim) {
    TablePartitioning partitioning = table.layoutOf(operator.scan().part()).partitioning();
    PlanRejection.require(
        !table.isExternal() || operator.wanted().contains(RoutingInterval.ALL),
        "it skips external files by claims that nobody then checks");
    PlanRejection.require(
        partitioning instanceof TablePartitioning.Partitioned
            || operator.wanted().contains(RoutingInterval.ALL)
            || operator.scan().filter().equals(Literal.FALSE),
        "it prunes a table that is not partitioned");
    return switch (partitioning) {
      case TablePartitioning.Unpartitioned(int partitions) ->
          partitions == 1 ? Distribution.SINGLE : Distribution.SCATTERED;
      case TablePartitioning.Replicated _ ->
          claim instanceof Distribution.Replicated ? claim : Distribution.SINGLE;
      case TablePartitioning.Partitioned(_, List<Integer> fields, Scheme slices) -> {
        List<Column> keys =
            fields.stream().map(field -> columnOf(field, operator.scan(), table)).toList();
        PlanRejection.require(
            new PartitionPruningVerifier(slices.routing(), keys)
                .covers(operator.wanted(), operator.scan().filter(), facts),
            "it skips intervals in which rows can pass its filter");
        Scheme scheme =
            claim instanceof Distribution.Partitioned(Scheme finer, _, _)
                    && (finer.refines(slices)
                        || (table.isExternal() && hasBucketsAsIntervals(finer.routing(), slices)))
                ? finer
                : slices;
        yield scheme.isOpen()
            ? Distribution.SCATTERED
            : new Distribution.Partitioned(scheme, List.copyOf(keys), true);
      }
    };
  }

  /** Any task can read any external file, so its buckets serve every scheme of such a routing. */
  private static boolean hasBucketsAsIntervals(Routing routing, Scheme buckets) {
    return routing instanceof Routing.Hash(IcebergBucketHash(int modulus), List<DataType> keyTypes)
        && IcebergBucketHash.of(buckets.routing()).isPresent()
        && keyTypes.equals(buckets.routing().keyTypes())
        && buckets.partitions() % modulus == 0;
  }

  private Column columnOf(int position, Scan scan, Table table) {
    Field field = table.fields().get(position);
    return scan.columnOf(position).orElseGet(() -> variables.unnamed(field.name(), field.type()));
  }
}
