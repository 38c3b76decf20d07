package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableJoin;
import io.stowage.sql.statement.LayoutJoinClause;
import java.util.List;
import java.util.Optional;

/** Resolves the JOIN clause of ADD LAYOUT, and the names of columns in such a statement. */
public final class LayoutJoinBinder {
  private LayoutJoinBinder() {}

  public static JoinedTables bind(LayoutJoinClause clause, Table table, Table partner) {
    if (table.name().equals(partner.name())) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED, "a layout cannot store the join of a table with itself");
    }
    List<TableJoin.FieldPair> keys =
        clause.keys().stream().map(key -> pairOf(key, table, partner)).toList();
    return new JoinedTables(table, partner, new TableJoin(partner.name(), keys));
  }

  /** The position of the wide table's field that a name refers to, or -1. */
  static int positionOf(String name, JoinedTables joined) {
    return find(name, joined.table())
        .map(joined.table().fields()::indexOf)
        .or(
            () ->
                find(name, joined.partner())
                    .map(joined.partner().fields()::indexOf)
                    .map(joined::positionOfPartnerField))
        .orElse(-1);
  }

  private static TableJoin.FieldPair pairOf(
      LayoutJoinClause.ColumnEquality key, Table table, Table partner) {
    boolean ownIsLeft =
        find(key.left().value(), table).isPresent()
            && find(key.right().value(), partner).isPresent();
    Optional<Field> own = find((ownIsLeft ? key.left() : key.right()).value(), table);
    Optional<Field> other = find((ownIsLeft ? key.right() : key.left()).value(), partner);
    if (own.isEmpty() || other.isEmpty()) {
      throw key.left()
          .error(
              SqlState.UNDEFINED_COLUMN,
              "\"%s\" and \"%s\" must be a column of \"%s\" and a column of \"%s\""
                  .formatted(
                      key.left().value(), key.right().value(), table.name(), partner.name()));
    }
    if (!own.get().type().keyType().equals(other.get().type().keyType())) {
      throw key.left()
          .error(
              SqlState.DATATYPE_MISMATCH,
              "the keys of a stored join must be comparable without a cast, but these are %s and %s"
                  .formatted(own.get().type(), other.get().type()));
    }
    return new TableJoin.FieldPair(own.get().name(), other.get().name());
  }

  /**
   * The table's field that has this name, which may be qualified by the table's, or its last part.
   */
  private static Optional<Field> find(String name, Table table) {
    return table.fields().stream()
        .filter(
            field ->
                name.equals(field.name())
                    || (name.endsWith("." + field.name())
                        && ("." + table.name() + "." + field.name()).endsWith("." + name)))
        .findFirst();
  }
}
