package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.TypeCoercion;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Declares a layout again for fields that have other types or other values. It keeps its keys, its
 * order and its number of partitions. The bounds of a range are converted with their key, unless
 * that loses their order. They are then chosen again from the rows.
 *
 * @param before the fields as the layout knows them
 * @param after the same fields with their new types
 * @param computed the positions of those whose values a USING gives
 */
public record LayoutRetyper(
    List<Field> before, List<Field> after, Set<Integer> computed, ClusterShape cluster) {
  public Layout apply(Layout layout) {
    return new Layout(
        layout.partitioning() instanceof TablePartitioning.Partitioned routed
                && changesAny(routed.keys())
            ? partitioning(routed)
            : layout.partitioning(),
        layout.order(),
        layout.subpartitioning().map(by -> changesAny(by.fields()) ? subpartitioning(by) : by));
  }

  /** Whether one of the fields at these positions has another type or other values. */
  public boolean changesAny(List<Integer> fields) {
    return fields.stream()
        .anyMatch(
            at -> computed.contains(at) || !before.get(at).type().equals(after.get(at).type()));
  }

  private TablePartitioning partitioning(TablePartitioning.Partitioned old) {
    List<Integer> keys = old.keys();
    List<DataType> types = keys.stream().map(key -> after.get(key).type()).toList();
    if (old.scheme().routing() instanceof Routing.Range range) {
      return ranges(old, new Routing.Range(types, range.directions()));
    }
    if (IcebergBucketHash.of(old.scheme().routing()).isEmpty()) {
      return Routing.hash(types).equals(old.scheme().routing())
          ? old
          : new TablePartitioning.Partitioned(
              Scheme.hash(types, old.partitions()).in(old.scheme().group()),
              keys,
              cluster.slicesFor(types));
    }
    if (!IcebergBucketHash.accepts(types.getFirst())) {
      throw new StowageException(
          SqlState.INVALID_TABLE_DEFINITION,
          "a column of type %s cannot be divided into buckets; first SET another layout"
              .formatted(types.getFirst()));
    }
    Routing buckets = new Routing.Hash(((Routing.Hash) old.scheme().routing()).function(), types);
    return new TablePartitioning.Partitioned(
        Scheme.of(buckets, old.scheme().bounds()), keys, Scheme.of(buckets, old.slices().bounds()));
  }

  private TablePartitioning ranges(TablePartitioning.Partitioned old, Routing.Range routing) {
    List<Integer> keys = old.keys();
    if (!old.scheme().isOpen() && keys.stream().allMatch(this::keepsOrder)) {
      try {
        return routing.equals(old.scheme().routing())
            ? old
            : new TablePartitioning.Partitioned(
                converted(old.scheme(), routing), keys, converted(old.slices(), routing));
      } catch (StowageException _) {
        // The new type does not hold one of the bounds.
        return open(old, routing);
      }
    }
    return open(old, routing);
  }

  private static TablePartitioning open(TablePartitioning.Partitioned old, Routing.Range routing) {
    Scheme scheme = Scheme.open(routing, old.partitions()).in(old.slices().group());
    return new TablePartitioning.Partitioned(scheme, old.keys(), scheme);
  }

  private boolean keepsOrder(int field) {
    DataType from = before.get(field).type();
    DataType to = after.get(field).type();
    return !computed.contains(field)
        && (from.keyType().equals(to.keyType())
            || (from.isDateOrTime() && to.isDateOrTime())
            || (TypeCoercion.isNumber(from) && TypeCoercion.isNumber(to)));
  }

  private static Scheme converted(Scheme old, Routing routing) {
    return Scheme.through(
            routing, old.bounds().stream().map(bound -> converted(bound, old.routing(), routing)))
        .in(old.group());
  }

  private static RoutingPoint converted(RoutingPoint bound, Routing from, Routing to) {
    return new RoutingPoint(
        IntStream.range(0, bound.values().size())
            .mapToObj(
                i -> converted(bound.values().get(i), from.keyTypes().get(i), to.keyTypes().get(i)))
            .toList());
  }

  private static Value converted(Value value, DataType from, DataType to) {
    return LiteralTyping.require(TypeCoercion.to(new Literal(value, from), to), "a bound").value();
  }

  private Subpartitioning subpartitioning(Subpartitioning old) {
    String sql = old.sql(field -> SqlIdentifiers.quote(after.get(field).name()));
    try {
      return new SubpartitioningBinder(after, cluster)
          .bind(TokenCursor.of(sql).takeUntil(_ -> false));
    } catch (StowageException e) {
      throw new StowageException(
          SqlState.INVALID_TABLE_DEFINITION,
          "SUBPARTITIONED BY (%s) does not fit the new type, so first change that layout: %s"
              .formatted(sql, e.getMessage()),
          e);
    }
  }
}
