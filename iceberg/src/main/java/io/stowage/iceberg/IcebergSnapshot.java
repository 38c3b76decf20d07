package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.limit.ListingLimit;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;

/**
 * One snapshot of an Iceberg table. Its manifests are read only once the filters of a query's scans
 * are known, and its layout is what the files that these select have in common. For one thread.
 */
public final class IcebergSnapshot {

  private final IcebergTableName name;
  private final TableScan snapshot;
  private final LongSupplier nanos;
  private final Optional<String> tableUuid;
  private final IcebergColumns columns;
  private final DataFileConverter converter;
  private final List<PartitionField> partitionFields;
  private final Map<String, List<PlannedDataFile>> filesByFilter = new HashMap<>();
  private final SortedMap<String, PlannedDataFile> selected = new TreeMap<>();

  private IcebergSnapshot(
      IcebergTableName name, TableScan snapshot, Set<String> excluded, LongSupplier nanos) {
    Table table = snapshot.table();
    this.name = name;
    this.nanos = nanos;
    ManifestCheck.requireWhole(snapshot.snapshot(), table);
    this.tableUuid =
        Optional.ofNullable(((HasTableOperations) table).operations().current().uuid());
    this.snapshot =
        new ManifestPlanningTable(snapshot).newScan().planWith(ManifestThreads.of(name.location()));
    this.columns =
        new IcebergColumns(
            table,
            snapshot.schema().columns().stream()
                .filter(column -> !excluded.contains(column.name()))
                .toList());
    this.converter = new DataFileConverter(name, table, columns);
    this.partitionFields =
        table.specs().values().stream().flatMap(spec -> spec.fields().stream()).toList();
  }

  /** Chooses one of a table's snapshots. */
  public static IcebergSnapshot open(
      IcebergTableName name,
      PinnedTables pinned,
      SnapshotChoice choice,
      Set<String> excluded,
      LongSupplier nanos) {
    Table table = pinned.get(name);
    TableScan snapshot;
    try {
      snapshot =
          switch (choice) {
            case SnapshotChoice.Current _ -> table.newScan();
            case SnapshotChoice.WithId(long id) -> table.newScan().useSnapshot(id);
            case SnapshotChoice.AsOf(Instant time) -> table.newScan().asOfTime(time.toEpochMilli());
            case SnapshotChoice.Named(String ref) -> table.newScan().useRef(ref);
          };
    } catch (IllegalArgumentException e) {
      throw name.error(SqlState.UNDEFINED_OBJECT, "has no such snapshot: " + e.getMessage());
    }
    for (String column : excluded) {
      if (snapshot.schema().asStruct().field(column) == null) {
        throw name.error(SqlState.UNDEFINED_COLUMN, "has no column \"%s\"".formatted(column));
      }
    }
    return name.translatingErrors(() -> new IcebergSnapshot(name, snapshot, excluded, nanos));
  }

  public List<ExternalColumn> columns() {
    return columns.external();
  }

  /** Old tables of format version 1 may have none. */
  public Optional<String> tableUuid() {
    return tableUuid;
  }

  public List<Field> fields() {
    return columns.fields();
  }

  /** Reads the manifests that may list rows of a scan, and adds its files to the selection. */
  public void select(Scan scan) {
    scan.fields().stream().map(columns.all()::get).forEach(this::requireReadable);
    Expression filter = filterOf(scan);
    filesByFilter.computeIfAbsent(
        ExpressionParser.toJson(filter), _ -> name.translatingErrors(() -> plan(filter)));
  }

  public List<ExternalFile> selectedFiles() {
    return selected.values().stream().map(PlannedDataFile::file).toList();
  }

  /** The buckets that all selected files claim. */
  public Optional<TablePartitioning.Partitioned> partitioning() {
    return CommonFileLayout.partitioning(selected.values(), fields());
  }

  /** The order that all selected files claim. */
  public List<SortField> order() {
    return CommonFileLayout.order(selected.values());
  }

  /**
   * The files of a scan that was selected, each with its bucket of the {@link #partitioning}. If
   * the optimizer has changed the scan's filter since, they are all selected files.
   */
  public List<ExternalFile> files(Scan scan) {
    Optional<Integer> key = partitioning().map(buckets -> buckets.keys().getFirst());
    return filesByFilter
        .getOrDefault(ExpressionParser.toJson(filterOf(scan)), List.copyOf(selected.values()))
        .stream()
        .map(planned -> planned.file().inBucket(key.flatMap(planned::bucketOf)))
        .toList();
  }

  private Expression filterOf(Scan scan) {
    return new PruningFilterTranslator(scan, columns.all(), partitionFields).translate();
  }

  /** Manifests are read in parallel, so the files are sorted to make tasks repeatable. */
  private List<PlannedDataFile> plan(Expression filter) {
    List<PlannedDataFile> files = new ArrayList<>();
    ListingLimit limit = new ListingLimit(nanos, "filter it by its partitions, or compact it");
    String table = "Iceberg table \"%s\"".formatted(name);
    try (CloseableIterable<FileScanTask> tasks =
        snapshot.filter(filter).ignoreResiduals().planFiles()) {
      for (FileScanTask task : tasks) {
        files.add(selected.computeIfAbsent(entryOf(task.file()), _ -> converter.convert(task)));
        limit.check(table, files.size(), selected.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    files.sort(Comparator.comparing(planned -> planned.file().object().url()));
    return files;
  }

  /** A file that was appended twice has two entries, to which different deletes may apply. */
  private static String entryOf(DataFile file) {
    return file.location() + " " + file.pos() + " " + Objects.hashCode(file.manifestLocation());
  }

  private void requireReadable(Types.NestedField column) {
    if (IcebergTypes.toSql(column.type()).isEmpty()) {
      throw name.error(
          SqlState.FEATURE_NOT_SUPPORTED,
          "has the column \"%s\" of type %s, for which there is no type here; select only other columns, or give read_iceberg the option exclude => '%s'"
              .formatted(
                  column.name(),
                  column.type(),
                  SqlIdentifiers.quote(column.name()).replace("'", "''")));
    }
  }
}
