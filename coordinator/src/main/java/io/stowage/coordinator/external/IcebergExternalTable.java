package io.stowage.coordinator.external;

import io.stowage.iceberg.IcebergSnapshot;
import io.stowage.iceberg.IcebergTableName;
import io.stowage.iceberg.PinnedTables;
import io.stowage.iceberg.SnapshotChoice;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The table of a {@code read_iceberg}. It has only columns while the query is bound, and gets its
 * layout and statistics from the files that the query's scans select.
 */
final class IcebergExternalTable implements ExternalTable {
  private static final List<String> SNAPSHOT_OPTIONS = List.of("snapshot_id", "as_of", "ref");

  /** Manifests say nothing of distinct values, so each is taken to repeat this often. */
  private static final int ROWS_PER_VALUE = 10;

  private static final int LEAST_TEXT_BYTES = 8;
  private static final int COMPRESSION_RATIO = 3;

  private final String name;
  private final IcebergSnapshot snapshot;
  private final ExternalSource source;
  private final boolean trustsClaims;
  private Table table;

  IcebergExternalTable(
      ExternalTableName call,
      IcebergTableName table,
      PinnedTables pinned,
      boolean trustsClaims,
      LongSupplier nanos) {
    call.requireKnownOptions();
    this.name = call.toString();
    this.snapshot =
        IcebergSnapshot.open(
            table, pinned, snapshotOf(call), ExternalReadOptions.excludedBy(call), nanos);
    this.source =
        new ExternalSource(
            table.location().withoutCatalog(), ExternalFileFormat.PARQUET, snapshot.columns());
    this.trustsClaims = trustsClaims;
    this.table = describe();
  }

  private static SnapshotChoice snapshotOf(ExternalTableName call) {
    if (SNAPSHOT_OPTIONS.stream().filter(call.options()::containsKey).count() > 1) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "give only one of " + String.join(", ", SNAPSHOT_OPTIONS));
    }
    return call.option("snapshot_id")
        .<SnapshotChoice>map(id -> new SnapshotChoice.WithId(whole(DataType.BIGINT, id)))
        .or(() -> call.option("as_of").map(time -> new SnapshotChoice.AsOf(instantOf(time))))
        .or(() -> call.option("ref").map(SnapshotChoice.Named::new))
        .orElse(new SnapshotChoice.Current());
  }

  /** A time without an offset is in UTC, whatever the session's zone. */
  private static Instant instantOf(String text) {
    return Instant.EPOCH.plus(
        SqlTimeZone.UTC.apply(() -> whole(DataType.TIMESTAMPTZ, text)), ChronoUnit.MICROS);
  }

  private static long whole(DataType type, String text) {
    return ((Value.Whole) ValueTextFormat.parse(type, text)).value();
  }

  @Override
  public void prepareFor(List<Scan> scans) {
    table =
        CancellableIo.call(
            () -> {
              scans.forEach(snapshot::select);
              return describe();
            });
  }

  @Override
  public Table table() {
    return table;
  }

  @Override
  public List<String> notes() {
    return snapshot.tableUuid().map(uuid -> UUID_NOTE + uuid).stream().toList();
  }

  @Override
  public boolean makesClaims() {
    return trustsClaims && (snapshot.partitioning().isPresent() || !snapshot.order().isEmpty());
  }

  @Override
  public ExternalSource source() {
    return source;
  }

  @Override
  public List<ExternalFile> files(Scan scan) {
    return snapshot.files(scan);
  }

  private Table describe() {
    List<ExternalFile> files = snapshot.selectedFiles();
    long bytes = files.stream().mapToLong(file -> file.object().size()).sum();
    Layout unclaimed = ExternalTable.unclaimedLayout(bytes);
    Optional<TablePartitioning> buckets =
        snapshot.partitioning().map(TablePartitioning.class::cast);
    List<Field> fields = snapshot.fields();
    return Table.external(
        name,
        fields,
        trustsClaims
            ? new Layout(buckets.orElse(unclaimed.partitioning()), snapshot.order())
            : unclaimed,
        estimate(fields, files, bytes));
  }

  /** The texts share whatever uncompressed bytes the other fields leave. */
  private static TableStatistics estimate(
      List<Field> fields, List<ExternalFile> files, long bytes) {
    long rows = files.stream().mapToLong(ExternalFile::rows).sum();
    long fixedBytes = rows * fields.stream().mapToLong(field -> field.type().width()).sum();
    long texts = fields.stream().filter(field -> field.type().isText()).count();
    long textBytes =
        Math.max(
            rows * LEAST_TEXT_BYTES, (bytes * COMPRESSION_RATIO - fixedBytes) / Math.max(1, texts));
    List<FieldStatistics> statistics =
        fields.stream()
            .map(Field::type)
            .map(
                type ->
                    new FieldStatistics(
                        0,
                        rows * type.width() + (type.isText() ? textBytes : 0),
                        type.equals(DataType.BOOLEAN) ? 2 : Math.ceilDiv(rows, ROWS_PER_VALUE),
                        Value.NULL,
                        Value.NULL,
                        List.of()))
            .toList();
    return new TableStatistics(rows, 0, files.size(), statistics);
  }
}
