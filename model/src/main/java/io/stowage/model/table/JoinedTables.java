package io.stowage.model.table;

import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Two tables and a join of them, seen as one wide table from which a stored join takes its fields.
 *
 * <p>For {@code legs (shipment, depot)} joined with {@code shipments (id, depot)} on {@code
 * shipment = id}, the fields are {@code shipment, depot, id, shipments.depot}: the table's, and
 * then the partner's, qualified where the name is taken. The two keys always hold the same value,
 * so {@link #positionOfPartnerField} gives 0 for {@code id}, and it is stored only once.
 */
public record JoinedTables(Table table, Table partner, TableJoin join) {
  /** More than any cluster can store, and few enough that sums of their bytes fit a long. */
  private static final double MOST_ESTIMATED_ROWS = 1e13;

  /** The join with the partner as it is now. Empty if that, or one of the keys, no longer fits. */
  public static Optional<JoinedTables> find(Table table, TableJoin join, TableLookup tables) {
    return tables
        .find(join.partner())
        .map(partner -> new JoinedTables(table, partner, join))
        .filter(joined -> join.keys().stream().allMatch(joined::canCompare));
  }

  public JoinedTables reversed() {
    return new JoinedTables(partner, table, join.reversed(table.name()));
  }

  /** The positions of the keys in the table, in the order of {@link #partnerKeys}. */
  public List<Integer> ownKeys() {
    return join.keys().stream().map(key -> indexOf(table, key.own())).toList();
  }

  public List<Integer> partnerKeys() {
    return join.keys().stream().map(key -> indexOf(partner, key.partner())).toList();
  }

  /** The fields of the wide table. They keep only their names and types. */
  public List<Field> fields() {
    Set<String> taken = table.fields().stream().map(Field::name).collect(Collectors.toSet());
    UnaryOperator<String> qualify =
        name -> taken.contains(name) ? partner.name() + "." + name : name;
    return Stream.concat(
            table.fields().stream().map(field -> new Field(field.name(), field.type())),
            partner.fields().stream()
                .map(field -> new Field(qualify.apply(field.name()), field.type())))
        .toList();
  }

  /** The position of the wide table's field that holds the values of one of the partner's. */
  public int positionOfPartnerField(int field) {
    int key = partnerKeys().indexOf(field);
    DataType type = partner.fields().get(field).type();

    boolean isSameValue =
        key >= 0
            && type.equals(table.fields().get(ownKeys().get(key)).type())
            && TableJoin.equalKeysAreIdentical(type);
    return isSameValue ? ownKeys().get(key) : table.fields().size() + field;
  }

  /** The position in the {@link #reversed} join of the field that has this position here. */
  public int positionInReversed(int position) {
    int ownFields = table.fields().size();
    return position < ownFields
        ? reversed().positionOfPartnerField(position)
        : position - ownFields;
  }

  /** The positions of fields with these names, unless one of them no longer exists. */
  public Optional<List<Integer>> positionsOf(List<Field> wanted) {
    List<String> names = fields().stream().map(Field::name).toList();
    return Optional.of(wanted.stream().map(field -> names.indexOf(field.name())).toList())
        .filter(positions -> !positions.contains(-1));
  }

  /** The definition of a stored join of these fields that is built from these two versions. */
  public StoredJoin storing(List<Integer> positions) {
    return new StoredJoin(
        join,
        positions.stream().map(fields()::get).toList(),
        StoredJoin.SourceVersion.of(table),
        StoredJoin.SourceVersion.of(partner));
  }

  /**
   * The wide table, with estimated statistics. Its version is a hash of those of both tables. The
   * newest of them would not do, since an older table can be renamed into the place of either.
   */
  public Table asTable() {
    long version =
        LongStream.of(
                    table.layoutVersion(),
                    table.dataVersion(),
                    partner.layoutVersion(),
                    partner.dataVersion())
                .reduce(KeyHash.SEED, KeyHash::combine)
            >>> 1;
    long rows = estimatedRows();
    List<FieldStatistics> statistics =
        Stream.concat(scaled(table, ownKeys(), rows), scaled(partner, partnerKeys(), rows))
            .toList();
    return new Table(
        table.name(),
        fields(),
        new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
        version,
        version,
        List.of(),
        new TableStatistics(rows, rows, table.statistics().files(), statistics));
  }

  /**
   * Errs upwards: it counts on the most selective key alone, and adds the pairs of heavy values.
   */
  private long estimatedRows() {
    double rows = Double.MAX_VALUE;
    for (int i = 0; i < join.keys().size(); i++) {
      FieldStatistics own = table.statistics().fields().get(ownKeys().get(i));
      FieldStatistics other = partner.statistics().fields().get(partnerKeys().get(i));
      double pairs =
          (double) (table.statistics().rows() - own.nulls())
              * (partner.statistics().rows() - other.nulls())
              / Math.max(1, Math.max(own.distinct(), other.distinct()));
      rows = Math.min(rows, pairs + pairsOfHeavyValues(own, other));
    }
    if (partner.uniqueKeys().stream().anyMatch(partnerKeys()::containsAll)) {
      rows = Math.min(rows, (double) table.statistics().rows());
    }
    if (table.uniqueKeys().stream().anyMatch(ownKeys()::containsAll)) {
      rows = Math.min(rows, (double) partner.statistics().rows());
    }
    return Math.round(Math.clamp(rows, 0, MOST_ESTIMATED_ROWS));
  }

  private static double pairsOfHeavyValues(FieldStatistics own, FieldStatistics other) {
    return own.heavy().stream()
        .flatMapToDouble(
            left ->
                other.heavy().stream()
                    .filter(right -> right.value().equals(left.value()))
                    .mapToDouble(right -> (double) left.rows() * right.rows()))
        .sum();
  }

  private static Stream<FieldStatistics> scaled(Table side, List<Integer> keys, long rows) {
    double factor = (double) rows / Math.max(1, side.statistics().rows());
    return IntStream.range(0, side.fields().size())
        .mapToObj(
            position -> {
              FieldStatistics field = side.statistics().fields().get(position);
              return new FieldStatistics(
                  keys.contains(position) ? 0 : Math.round(field.nulls() * factor),
                  Math.round(field.bytes() * factor),
                  Math.min(field.distinct(), rows),
                  field.min(),
                  field.max(),
                  field.heavy().stream()
                      .map(
                          heavy ->
                              new FieldStatistics.HeavyValue(
                                  heavy.value(), Math.round(heavy.rows() * factor)))
                      .toList());
            });
  }

  private boolean canCompare(TableJoin.FieldPair key) {
    int own = indexOf(table, key.own());
    int other = indexOf(partner, key.partner());
    return own >= 0
        && other >= 0
        && table
            .fields()
            .get(own)
            .type()
            .keyType()
            .equals(partner.fields().get(other).type().keyType());
  }

  private static int indexOf(Table side, String name) {
    return side.fields().stream().map(Field::name).toList().indexOf(name);
  }
}
