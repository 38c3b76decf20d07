package io.stowage.optimizer.advice;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableJoin;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A second layout that does not exist yet. All positions are the table's.
 *
 * @param fields the fields to store, ascending; they include the keys and the order
 * @param byRange whether it is partitioned into ranges of its order, for an ORDER BY, and not by a
 *     hash. The keys are then the fields of the order.
 * @param join present for a stored join. All positions are then those of {@link JoinedTables}.
 */
public record LayoutProposal(
    String table,
    List<Integer> fields,
    List<Integer> keys,
    List<SortField> order,
    boolean byRange,
    Optional<TableJoin> join) {
  public LayoutProposal {
    fields = List.copyOf(fields);
    keys = List.copyOf(keys);
    order = List.copyOf(order);
  }

  /** A hash-partitioned layout of one table. */
  public LayoutProposal(
      String table, List<Integer> fields, List<Integer> keys, List<SortField> order) {
    this(table, fields, keys, order, false, Optional.empty());
  }

  /** The rows that it takes its fields from: its table, or the wide table of its join. */
  public Optional<Table> findSource(TableLookup tables) {
    return tables
        .find(table)
        .flatMap(
            own ->
                join.isEmpty()
                    ? Optional.of(own)
                    : JoinedTables.find(own, join.get(), tables).map(JoinedTables::asTable));
  }

  public Table source(TableLookup tables) {
    return findSource(tables).orElseThrow();
  }

  /** Its table, and the partner if it is a join. */
  public Stream<String> tables() {
    return Stream.concat(Stream.of(table), join.map(TableJoin::partner).stream());
  }

  /** Layouts that are equal in this can be merged into one. */
  public String sourceName() {
    return table + join.map(LayoutProposal::joinClause).orElse("");
  }

  /** The same rows and order, with other fields and keys. */
  public LayoutProposal with(List<Integer> otherFields, List<Integer> otherKeys) {
    return new LayoutProposal(table, otherFields, otherKeys, order, byRange, join);
  }

  /**
   * The proposal that an existing layout would have been built from, if it is partitioned. A join
   * is described from the side that {@link #ownsJoin} chooses, whichever table it belongs to.
   */
  public static Optional<LayoutProposal> describing(
      String table, SecondLayout existing, TableLookup tables) {
    if (existing.join().isEmpty()) {
      return describing(table, existing.layout(), existing.fields(), Optional.empty());
    }
    StoredJoin stored = existing.join().get();
    return tables
        .find(table)
        .flatMap(own -> JoinedTables.find(own, stored.join(), tables))
        .flatMap(
            joined ->
                joined
                    .positionsOf(stored.fields())
                    .flatMap(fields -> describing(joined, existing.layout(), fields)));
  }

  private static Optional<LayoutProposal> describing(
      JoinedTables joined, Layout layout, List<Integer> fields) {
    return ownsJoin(joined.table().name(), joined.partner().name())
        ? describing(joined.table().name(), layout, fields, Optional.of(joined.join()))
        : describing(
            joined.reversed(), layout, fields.stream().map(joined::positionInReversed).toList());
  }

  private static Optional<LayoutProposal> describing(
      String table, Layout layout, List<Integer> fields, Optional<TableJoin> join) {
    return layout.partitioning() instanceof TablePartitioning.Partitioned stored
        ? Optional.of(
            new LayoutProposal(
                table,
                fields,
                stored.keys().stream().map(fields::get).toList(),
                layout.order().stream()
                    .map(key -> new SortField(fields.get(key.field()), key.direction()))
                    .toList(),
                stored.scheme().routing() instanceof Routing.Range,
                join))
        : Optional.empty();
  }

  /** A proposed join belongs to the table whose name comes first, so that all jobs agree on it. */
  static boolean ownsJoin(String table, String partner) {
    return table.compareTo(partner) <= 0;
  }

  /**
   * Whether this layout makes another unnecessary. A hash of some keys keeps equal values of all of
   * them together, but ranges must have exactly the order that is wanted.
   */
  public boolean serves(LayoutProposal wanted) {
    return table.equals(wanted.table)
        && join.equals(wanted.join)
        && byRange == wanted.byRange
        && fields.containsAll(wanted.fields)
        && (byRange ? order.equals(wanted.order) : wanted.keys.containsAll(keys));
  }

  /** Whether a table's layout has these keys and at least these fields, in whatever order. */
  public boolean isServedBy(String owner, SecondLayout layout, TableLookup tables) {
    return describing(owner, layout, tables)
        .filter(stored -> stored.keys.equals(keys) && stored.serves(this))
        .isPresent();
  }

  /** What follows {@code ALTER TABLE t ADD LAYOUT name} in the statement that builds it. */
  public String sql(Table of) {
    return "(%s)%s %s"
        .formatted(
            names(fields, of),
            join.map(LayoutProposal::joinClause).orElse(""),
            layoutClauses(of, Optional.empty()));
  }

  private static String joinClause(TableJoin join) {
    return " JOIN " + join.sql();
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
  public SecondLayout asIfBuilt(TableLookup tables, ClusterShape cluster, String name) {
    if (byRange) {
      throw new IllegalStateException(
          "the bounds of a range layout are not known before it is built");
    }
    Table of = source(tables);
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
    Optional<StoredJoin> stored =
        join.map(
            it ->
                new JoinedTables(tables.get(table), tables.get(it.partner()), it).storing(fields));
    List<Value> kept =
        omitted.stream().filter(key -> join.isEmpty() || key.equals(Value.NULL)).toList();
    return new SecondLayout(
        name, fields, layout, 0, statistics, kept, 0, 0, true, List.of(), stored);
  }

  private static String names(List<Integer> positions, Table table) {
    return positions.stream().map(field -> name(field, table)).collect(Collectors.joining(", "));
  }

  private static String name(int field, Table table) {
    return SqlIdentifiers.quote(table.fields().get(field).name());
  }
}
