package io.stowage.acceptance.fuzz.generate;

import io.stowage.model.table.Field;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableJoin;
import io.stowage.model.table.TableLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates stored joins, and the SQL of the joins that they hold. */
public final class RandomStoredJoins {
  private RandomStoredJoins() {}

  /** A join on one or two pairs of columns that can be compared. */
  public static JoinedTables draw(SeededRandom random, Table table, Table partner) {
    List<TableJoin.FieldPair> possible = new ArrayList<>();
    for (Field own : table.fields()) {
      partner.fields().stream()
          .filter(other -> other.type().keyType().equals(own.type().keyType()))
          .forEach(other -> possible.add(new TableJoin.FieldPair(own.name(), other.name())));
    }
    List<TableJoin.FieldPair> keys = random.some(possible, random.oneOf(1, 1, 1, 2));
    return new JoinedTables(table, partner, new TableJoin(partner.name(), keys));
  }

  /**
   * What follows the name in an ADD LAYOUT. Subpartitions can name only the table's own columns.
   */
  public static String definition(SeededRandom random, JoinedTables joined) {
    int ownFields = joined.table().fields().size();
    List<Field> distinct =
        IntStream.range(0, joined.fields().size())
            .filter(i -> i < ownFields || joined.positionOfPartnerField(i - ownFields) == i)
            .mapToObj(joined.fields()::get)
            .toList();
    return Stream.generate(
            () -> RandomLayoutClauses.forSecondLayout(random, random.shuffled(distinct)))
        .filter(clauses -> !clauses.matches(".*SUBPARTITIONED BY .*\\..*"))
        .findFirst()
        .orElseThrow()
        .replaceFirst("PARTITIONED", "JOIN " + joined.join().sql() + " PARTITIONED");
  }

  /** The join as a FROM clause. */
  public static String from(JoinedTables joined) {
    return joined.join().keys().stream()
        .map(
            key ->
                "%s.%s = %s.%s"
                    .formatted(
                        joined.table().name(), key.own(), joined.partner().name(), key.partner()))
        .collect(
            Collectors.joining(
                " AND ", joined.table().name() + " JOIN " + joined.partner().name() + " ON ", ""));
  }

  /** The qualified name of a field of the wide table. */
  public static String column(JoinedTables joined, int position) {
    int ownFields = joined.table().fields().size();
    Table side = position < ownFields ? joined.table() : joined.partner();
    return side.name()
        + "."
        + side.fields().get(position < ownFields ? position : position - ownFields).name();
  }

  /** The two tables as they are now, unless a column of the stored join no longer exists. */
  public static Optional<JoinedTables> resolve(NamedStoredJoin stored, TableLookup tables) {
    return JoinedTables.find(stored.table(), stored.definition().join(), tables)
        .filter(joined -> joined.positionsOf(stored.definition().fields()).isPresent());
  }
}
