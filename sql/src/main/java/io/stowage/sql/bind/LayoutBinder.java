package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.LayoutClauses.OrderedColumn;
import io.stowage.sql.statement.UntypedConstant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Resolves layout clauses against a table's fields.
 *
 * @param positionOf gives the position of the field that a name refers to, or -1
 */
record LayoutBinder(
    List<Field> fields, ClusterShape cluster, Function<String, Integer> positionOf) {
  LayoutBinder(List<Field> fields, ClusterShape cluster) {
    this(fields, cluster, fields.stream().map(Field::name).toList()::indexOf);
  }

  Optional<TablePartitioning> partitioning(LayoutClauses clauses) {
    return clauses.inTheirZone(() -> clauses.partitioning().map(this::spread));
  }

  private TablePartitioning spread(LayoutClauses.Partitioning clause) {
    return switch (clause) {
      case LayoutClauses.Replicated _ -> new TablePartitioning.Replicated();
      case LayoutClauses.Unpartitioned(OptionalInt partitions) ->
          new TablePartitioning.Unpartitioned(partitions.orElse(cluster.slices()));
      case LayoutClauses.Hash hash -> hash(hash);
      case LayoutClauses.Bucket bucket -> bucket(bucket);
      case LayoutClauses.Range range -> range(range);
    };
  }

  /** The layout that the clauses declare. Without a partitioning clause, it has the one given. */
  Layout layout(LayoutClauses clauses, TablePartitioning otherwise) {
    return new Layout(
        partitioning(clauses).orElse(otherwise),
        order(clauses.sortedBy()),
        subpartitioning(clauses));
  }

  Optional<Subpartitioning> subpartitioning(LayoutClauses clauses) {
    return clauses.subpartitionedBy().isEmpty()
        ? Optional.empty()
        : clauses.inTheirZone(
            () ->
                Optional.of(
                    new SubpartitioningBinder(fields, cluster).bind(clauses.subpartitionedBy())));
  }

  List<SortField> order(List<OrderedColumn> sortedBy) {
    List<Integer> positions = positions(sortedBy.stream().map(OrderedColumn::column).toList());
    return IntStream.range(0, positions.size())
        .mapToObj(i -> new SortField(positions.get(i), sortedBy.get(i).direction()))
        .toList();
  }

  /** The positions of the named fields, none of which may be named twice. */
  List<Integer> positions(List<SqlToken> names) {

    Set<Integer> positions = new LinkedHashSet<>();
    for (SqlToken name : names) {
      int position = positionOf.apply(name.value());
      if (position < 0) {
        throw name.error(
            SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(name.value()));
      }
      if (!positions.add(position)) {
        throw name.error(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" is named twice".formatted(name.value()));
      }
    }
    return List.copyOf(positions);
  }

  private TablePartitioning hash(LayoutClauses.Hash clause) {
    List<Integer> keys = positions(clause.keys());
    Scheme slices = cluster.slicesFor(types(keys));
    Scheme scheme =
        clause.partitions().isPresent()
            ? Scheme.hash(types(keys), clause.partitions().getAsInt())
            : slices;
    return new TablePartitioning.Partitioned(scheme, keys, slices);
  }

  /**
   * Each bucket is a slice, so that a task can fill it from the same bucket of an Iceberg table.
   */
  private TablePartitioning bucket(LayoutClauses.Bucket clause) {
    List<Integer> keys = positions(List.of(clause.key()));
    DataType type = types(keys).getFirst();
    int buckets = clause.partitions().orElse(cluster.slices());
    if (!IcebergBucketHash.accepts(type) || !IcebergBucketHash.supports(buckets)) {
      throw clause
          .key()
          .error(
              SqlState.INVALID_TABLE_DEFINITION,
              "a column of type %s cannot be divided into %d buckets".formatted(type, buckets));
    }
    Scheme scheme = IcebergBucketHash.scheme(type, buckets);
    return new TablePartitioning.Partitioned(scheme, keys, scheme);
  }

  private TablePartitioning range(LayoutClauses.Range clause) {
    List<Integer> keys = positions(clause.keys().stream().map(OrderedColumn::column).toList());
    Routing.Range routing =
        new Routing.Range(
            types(keys), clause.keys().stream().map(OrderedColumn::direction).toList());
    List<RoutingPoint> bounds = new ArrayList<>();
    for (List<UntypedConstant> written : clause.bounds()) {
      RoutingPoint bound =
          bound(written, types(keys).stream().map(Routing::keyTypeWithScale).toList());
      if (!bounds.isEmpty() && routing.compare(bounds.getLast(), bound) >= 0) {
        throw invalid(written.getFirst(), "each bound must come after the one before it");
      }
      bounds.add(bound);
    }
    Scheme scheme =
        bounds.isEmpty() ? open(routing, clause.partitions()) : Scheme.of(routing, bounds);
    return new TablePartitioning.Partitioned(scheme, keys, scheme)
        .in(cluster.group(), cluster.slices());
  }

  private Scheme open(Routing.Range routing, OptionalInt declared) {
    return declared.isPresent() || cluster.slices() >= cluster.widths().clusterSlices()
        ? Scheme.open(routing, declared.orElse(cluster.slices()))
        : Scheme.openForWidth(routing, cluster.slices());
  }

  private static RoutingPoint bound(List<UntypedConstant> written, List<DataType> types) {
    if (written.size() > types.size()) {
      throw invalid(written.get(types.size()), "a bound has more values than there are keys");
    }
    return new RoutingPoint(
        IntStream.range(0, written.size())
            .mapToObj(i -> leastOfEqual(written.get(i).as(types.get(i)), types.get(i)))
            .toList());
  }

  /** So that {@code 1 day} and {@code 24 hours} lie on the same side of a bound. */
  private static Value leastOfEqual(Value value, DataType type) {
    return type.equals(DataType.INTERVAL) && !value.equals(Value.NULL)
        ? Interval.of(value).key().value()
        : value;
  }

  private List<DataType> types(List<Integer> keys) {
    return keys.stream().map(key -> fields.get(key).type()).toList();
  }

  private static StowageException invalid(UntypedConstant where, String message) {
    return where.token().error(SqlState.INVALID_TABLE_DEFINITION, message);
  }
}
