package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * A function from a row's keys to a {@link RoutingPoint}, together with the order of those points.
 * Two schemes can be aligned without moving rows only if their routings are equal.
 */
public sealed interface Routing {
  /** The types of the keys, normalized by {@link DataType#keyType()}, but see {@link Hash}. */
  List<DataType> keyTypes();

  RoutingPoint pointOf(List<Value> keys);

  int compare(RoutingPoint a, RoutingPoint b);

  static Hash hash(List<DataType> types) {
    return new Hash(HashFunction.NATIVE, types.stream().map(DataType::keyType).toList());
  }

  /** Whether it can route keys of these types. */
  default boolean accepts(List<DataType> types) {
    return keyTypes().stream()
        .map(DataType::keyType)
        .toList()
        .equals(types.stream().map(DataType::keyType).toList());
  }

  /** As {@link DataType#keyType()}, except that a DECIMAL(p,s) keeps its scale. */
  static DataType keyTypeWithScale(DataType type) {
    return type instanceof NumericType numeric && numeric.isFixedWidth()
        ? NumericType.of(DataType.MAX_PRECISION, type.scale())
        : type.keyType();
  }

  /**
   * Routes rows by a hash of their keys, into the space of signed 64-bit numbers.
   *
   * <p>A NUMERIC key type that declares a scale says that the unscaled value at that scale is
   * hashed: 150 for both 1.5 and 1.500 at scale 2. Iceberg's buckets are defined so, and so are the
   * tables that were created before cluster version 6. Such a routing equals none of another scale,
   * and none whose key type is the plain NUMERIC. Each of them can route any NUMERIC.
   */
  record Hash(HashFunction function, List<DataType> keyTypes) implements Routing {
    public Hash {
      keyTypes = keyTypes.stream().map(Routing::keyTypeWithScale).toList();
    }

    @Override
    public RoutingPoint pointOf(List<Value> keys) {
      return RoutingPoint.ofHash(function.hash(keys, keyTypes));
    }

    @Override
    public int compare(RoutingPoint a, RoutingPoint b) {
      return Long.compare(a.hash(), b.hash());
    }
  }

  /** Routes rows by the key values themselves, compared in the given directions. */
  record Range(List<DataType> keyTypes, List<SortDirection> directions) implements Routing {
    public Range {
      keyTypes = keyTypes.stream().map(DataType::keyType).toList();
      directions = List.copyOf(directions);
    }

    @Override
    public RoutingPoint pointOf(List<Value> keys) {
      return new RoutingPoint(keys);
    }

    @Override
    public int compare(RoutingPoint a, RoutingPoint b) {
      int shared = Math.min(a.values().size(), b.values().size());
      for (int i = 0; i < shared; i++) {
        int order = directions.get(i).compare(a.values().get(i), b.values().get(i));
        if (order != 0) {
          return order;
        }
      }
      return Integer.compare(a.values().size(), b.values().size());
    }
  }
}
