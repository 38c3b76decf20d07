package io.stowage.optimizer.advice;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A second layout that does not exist yet. All positions are the table's.
 *
 * @param fields the fields to store, ascending; they include the keys and the order
 * @param byRange whether it is partitioned into ranges of its order, for an ORDER BY, and not by a
 *     hash. The keys are then the fields of the order.
 */
public record LayoutProposal(
    String table,
    List<Integer> fields,
    List<Integer> keys,
    List<SortField> order,
    boolean byRange) {
  public LayoutProposal {
    fields = List.copyOf(fields);
    keys = List.copyOf(keys);
    order = List.copyOf(order);
  }

  /** A hash-partitioned layout. */
  public LayoutProposal(
      String table, List<Integer> fields, List<Integer> keys, List<SortField> order) {
    this(table, fields, keys, order, false);
  }

  /** The proposal that an existing layout would have been built from, if it is partitioned. */
  public static Optional<LayoutProposal> describing(String table, SecondLayout existing) {
    Layout layout = existing.layoutInTable();
    return layout.partitioning() instanceof TablePartitioning.Partitioned stored
        ? Optional.of(
            new LayoutProposal(
                table,
                existing.fields(),
                stored.keys(),
                layout.order(),
                stored.scheme().routing() instanceof Routing.Range))
        : Optional.empty();
  }

  /**
   * Whether this layout makes another unnecessary. A hash of some keys keeps equal values of all of
   * them together, but ranges must have exactly the order that is wanted.
   */
  public boolean serves(LayoutProposal wanted) {
    return table.equals(wanted.table)
        && byRange == wanted.byRange
        && fields.containsAll(wanted.fields)
        && (byRange ? order.equals(wanted.order) : wanted.keys.containsAll(keys));
  }

  /** Whether an existing layout has these keys and at least these fields, in whatever order. */
  public boolean isServedBy(SecondLayout layout) {
    return describing(table, layout)
        .filter(stored -> stored.keys.equals(keys) && stored.serves(this))
        .isPresent();
  }

  /** What follows {@code ALTER TABLE t ADD LAYOUT name} in the statement that builds it. */
  public String sql(Table of) {
    return "(%s) %s".formatted(names(fields, of), layoutClauses(of, Optional.empty()));
  }

  /** Its partitioning and order in SQL, with this subpartitioning between them. */
  public String layoutClauses(Table of, Optional<Subpartitioning> subpartitioning) {
    String sortKeys =
        order.stream()
            .map(key -> name(key.field(), of) + key.direction().suffix())
            .collect(Collectors.joining(", "));
    String partitioning =
        byRange ? "RANGE (%s)".formatted(sortKeys) : "HASH (%s)".formatted(names(keys, of));
    return "PARTITIONED BY "
        + partitioning
        + subpartitioning
            .map(by -> " SUBPARTITIONED BY (%s)".formatted(by.sql(field -> name(field, of))))
            .orElse("")
        + (order.isEmpty() ? "" : " SORTED BY (%s)".formatted(sortKeys));
  }

  /** The layout as it would be just after it was built, to plan what it would save. */
  public SecondLayout asIfBuilt(Table of, ClusterShape cluster, String name) {
    if (byRange) {
      throw new IllegalStateException(
          "the bounds of a range layout are not known before it is built");
    }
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
