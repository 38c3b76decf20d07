package io.stowage.model.table;

import io.stowage.model.type.DataType;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An inner equi-join of a table with another, its <em>partner</em>. NULL keys match nothing.
 *
 * @param keys the pairs of fields that must be equal. They are kept in the order of their names, so
 *     that two ways of writing one join are equal.
 */
public record TableJoin(String partner, List<FieldPair> keys) {
  /** The names of a field of the table and of a field of its partner. */
  public record FieldPair(String own, String partner) {}

  public TableJoin {
    keys =
        keys.stream()
            .distinct()
            .sorted(Comparator.comparing(FieldPair::own).thenComparing(FieldPair::partner))
            .toList();
  }

  /** The same join as the partner sees it, given the name of this side's table. */
  public TableJoin reversed(String table) {
    return new TableJoin(
        table, keys.stream().map(key -> new FieldPair(key.partner(), key.own())).toList());
  }

  /** What follows JOIN in the ADD LAYOUT that stores this join. */
  public String sql() {
    return keys.stream()
        .map(key -> SqlIdentifiers.quote(key.own()) + " = " + SqlIdentifiers.quote(key.partner()))
        .collect(Collectors.joining(" AND ", SqlIdentifiers.quoteTable(partner) + " ON ", ""));
  }

  /** Whether keys of this type that are equal are also the same. */
  public static boolean equalKeysAreIdentical(DataType type) {
    return switch (type.keyType().kind()) {
      case DECIMAL -> !type.equalValuesMayDiffer();
      case BIGINT, BOOLEAN, TEXT, DATE, TIME, TIMESTAMP -> true;
      default -> false;
    };
  }
}
