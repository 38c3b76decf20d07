package io.stowage.coordinator.external;

import com.google.common.primitives.Ints;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.external.TextConventions;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The table of a {@code read_postgres}. Its "files" are ranges of the source's pages, which need no
 * key or index, are of equal size whatever the rows' values, and are each read by one connection.
 */
final class PostgresExternalTable implements ExternalTable {
  private static final int USUAL_CONNECTIONS = 8;
  private static final int MOST_CONNECTIONS = 256;

  /** Guesses, for a table that was never analyzed and for a view. */
  private static final int BYTES_PER_ROW = 100;

  private static final int ROWS_OF_VIEW = 100_000;
  private static final int ROWS_PER_VALUE = 10;
  private static final int TEXT_BYTES = 16;

  private final PostgresSnapshot snapshot;
  private final PostgresRelation relation;
  private final SqlTimeZone zone = SqlTimeZone.current();
  private final int parts;
  private final Table table;

  /** The columns whose types the call gives. */
  private final Map<String, DataType> types = new HashMap<>();

  PostgresExternalTable(ExternalTableName call, PostgresSnapshot snapshot) {
    call.requireKnownOptions();
    this.snapshot = snapshot;
    int connections = connectionsOf(call);
    relation = snapshot.add(call.urls().getLast());
    parts =
        relation.pages() == 0 ? 1 : Math.clamp(relation.bytes() / BYTES_PER_TASK, 1, connections);
    List<Field> fields = fieldsOf(call);
    long rows =
        relation.rows() > 0
            ? relation.rows()
            : relation.bytes() > 0 ? relation.bytes() / BYTES_PER_ROW : ROWS_OF_VIEW;
    List<FieldStatistics> statistics =
        fields.stream()
            .map(
                field ->
                    new FieldStatistics(
                        0,
                        rows
                            * (field.type().width()
                                + (field.type().isByteString() ? TEXT_BYTES : 0)),
                        Math.ceilDiv(rows, ROWS_PER_VALUE),
                        Value.NULL,
                        Value.NULL,
                        List.of()))
            .toList();
    table =
        Table.external(
            call.toString(),
            fields,
            ExternalTable.unclaimedLayout(parts * BYTES_PER_TASK),
            new TableStatistics(rows, 0, parts, statistics));
  }

  private static int connectionsOf(ExternalTableName call) {
    Integer given =
        call.option("connections").isEmpty()
            ? Integer.valueOf(USUAL_CONNECTIONS)
            : Ints.tryParse(call.option("connections").get());
    if (given == null || given < 1 || given > MOST_CONNECTIONS) {
      throw CsvReadOptions.invalid("connections", "a number from 1 to " + MOST_CONNECTIONS);
    }
    return given;
  }

  private List<Field> fieldsOf(ExternalTableName call) {
    List<String> named = ExternalReadOptions.namesIn(call, "types", types);
    if (types.size() < named.size()
        || !relation.fields().stream().map(Field::name).toList().containsAll(named)) {
      throw CsvReadOptions.invalid(
          "types", "columns of %s, each with a type".formatted(relation.name()));
    }
    if (relation.fields().isEmpty()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED, relation.name() + " has no columns to read");
    }
    return relation.fields().stream()
        .map(field -> new Field(field.name(), types.getOrDefault(field.name(), field.type())))
        .toList();
  }

  @Override
  public Table table() {
    return table;
  }

  @Override
  public Location location() {
    return snapshot.database();
  }

  @Override
  public ExternalSource source() {
    return new ExternalSource(
        location(),
        CancellableIo.call(() -> snapshot.rowsOf(relation)),
        table.fields().stream()
            .map(field -> new ExternalColumn(field.name(), field.type()))
            .toList(),
        List.of(),
        new TextConventions(Map.of(), "", zone.name()),
        false,
        false);
  }

  @Override
  public void release() {
    snapshot.release();
  }

  @Override
  public boolean makesClaims() {
    return false;
  }

  /** A row of NULLs is NULL and its text is not, so only the user may take one for the other. */
  private void requireScalar(String column) {
    if (relation.composite().contains(column) && !types.containsKey(column)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "column \"%s\" of %s has a composite type, which Stowage lacks; leave it out, or read its text with types => %s"
              .formatted(
                  column,
                  relation.name(),
                  SqlIdentifiers.literal(SqlIdentifiers.quote(column) + " TEXT")));
    }
  }

  /** The last range has no end, since the table may grow before the snapshot is taken. */
  @Override
  public List<ExternalFile> files(Scan scan) {
    scan.fields().forEach(field -> requireScalar(table.fields().get(field).name()));
    List<String> pushed =
        PostgresConditions.of(
            scan,
            field ->
                Optional.of(table.fields().get(field)).filter(relation.comparable()::contains));
    return IntStream.range(0, parts)
        .mapToObj(
            part -> {
              List<String> conditions = new ArrayList<>(pushed);
              conditions.add(PostgresMomentCheck.inSnapshotsPartitions(relation));
              if (part > 0) {
                conditions.add("ctid >= '(%d,0)'".formatted(relation.pages() * part / parts));
              }
              if (part + 1 < parts) {
                conditions.add("ctid < '(%d,0)'".formatted(relation.pages() * (part + 1) / parts));
              }
              String rows =
                  "FROM %s WHERE %s".formatted(relation.name(), String.join(" AND ", conditions));
              return new ExternalFile(
                  new StoredObject(
                      location().url() + "/" + relation.name(),
                      Math.max(1, relation.bytes() / parts),
                      rows),
                  table.statistics().rows() / parts,
                  Map.of(),
                  false);
            })
        .toList();
  }
}
