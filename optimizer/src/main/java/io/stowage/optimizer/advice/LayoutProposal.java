package io.stowage.optimizer.advice;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A hash-partitioned second layout that does not exist yet. All positions are the table's.
 *
 * @param fields the fields to store, ascending; they include the keys and the order
 */
public record LayoutProposal(
    String table, List<Integer> fields, List<Integer> keys, List<SortField> order) {
  public LayoutProposal {
    fields = List.copyOf(fields);
    keys = List.copyOf(keys);
    order = List.copyOf(order);
  }

  /** Whether an existing layout has these keys and at least these fields, in whatever order. */
  public boolean isServedBy(SecondLayout layout) {
    return layout.fields().containsAll(fields)
        && layout.layoutInTable().partitioning() instanceof TablePartitioning.Partitioned stored
        && stored.keys().equals(keys)
        && stored.scheme().routing() instanceof Routing.Hash;
  }

  /** What follows {@code ALTER TABLE t ADD LAYOUT name} in the statement that builds it. */
  public String sql(Table of) {
    return "(%s) %s".formatted(names(fields, of), layoutClauses(of));
  }

  /** Its partitioning and order in SQL. */
  public String layoutClauses(Table of) {
    String partitioning = "PARTITIONED BY HASH (%s)".formatted(names(keys, of));
    return order.isEmpty()
        ? partitioning
        : order.stream()
            .map(key -> name(key.field(), of) + key.direction().suffix())
            .collect(Collectors.joining(", ", partitioning + " SORTED BY (", ")"));
  }

  /** The layout as it would be just after it was built, to plan what it would save. */
  public SecondLayout asIfBuilt(Table of, ClusterShape cluster, String name) {
    TableStatistics all = of.statistics();
    Scheme slices =
        cluster.slicesFor(keys.stream().map(key -> of.fields().get(key).type()).toList());
    Layout layout =
        new Layout(
            new TablePartitioning.Partitioned(
                slices, keys.stream().map(fields::indexOf).toList(), slices),
            order.stream()
                .map(key -> new SortField(fields.indexOf(key.field()), key.direction()))
                .toList());
    List<Value> omitted =
        keys.size() == 1
            ? SecondLayout.keysToOmit(
                all.fields().get(keys.getFirst()), all.rows(), cluster.slices())
            : List.of();
    TableStatistics statistics =
        new TableStatistics(
            all.rows(),
            Math.ceilDiv(all.rows(), cluster.slices()),
            cluster.slices(),
            fields.stream().map(all.fields()::get).toList());
    return new SecondLayout(name, fields, layout, 0, statistics, omitted, 0, 0, true);
  }

  private static String names(List<Integer> positions, Table table) {
    return positions.stream().map(field -> name(field, table)).collect(Collectors.joining(", "));
  }

  private static String name(int field, Table table) {
    return SqlIdentifiers.quote(table.fields().get(field).name());
  }
}
