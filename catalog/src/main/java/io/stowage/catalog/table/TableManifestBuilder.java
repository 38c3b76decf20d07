package io.stowage.catalog.table;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds the manifest that a change makes of a table, or of a second layout's own files. It counts
 * the rows, and rejects files that do not fit the layout. The result lists no second layouts.
 */
final class TableManifestBuilder {
  private TableManifestBuilder() {}

  static TableManifest appended(TableManifest current, TableChange.Append append, long version) {
    Table table = current.table();
    boolean closes = !append.layout().equals(table.layout());
    require(
        !closes
            || closes(append.layout(), table.layout())
            || regroupsEmpty(append.layout(), current),
        table.name(),
        "the rows were written in another layout");
    require(
        append.statistics().size() == table.fields().size(),
        table.name(),
        "its fields and statistics differ in number");
    List<FieldStatistics> statistics =
        IntStream.range(0, table.fields().size())
            .mapToObj(
                i ->
                    AppendStatisticsMerger.statistics(
                        table.statistics().fields().get(i), append.statistics().get(i)))
            .toList();
    List<DataFile> files =
        Stream.concat(current.files().stream(), append.files().stream()).toList();
    return of(
        table.name(),
        new TableChange.TableContents(
            table.fields(),
            append.layout(),
            current.files().isEmpty() ? append.uniqueKeys() : List.of(),
            statistics,
            files),
        closes ? version : table.layoutVersion(),
        version);
  }

  private static boolean closes(Layout written, Layout declared) {
    return declared.partitioning() instanceof TablePartitioning.Partitioned open
        && open.scheme().isOpen()
        && written.partitioning() instanceof TablePartitioning.Partitioned closed
        && closed.keys().equals(open.keys())
        && closed.scheme().routing().equals(open.scheme().routing())
        && written.equals(declared.withPartitioning(closed));
  }

  /** The first rows of a table may take it to a group that is wide enough for them. */
  private static boolean regroupsEmpty(Layout written, TableManifest current) {
    Layout declared = current.table().layout();
    return current.files().isEmpty()
        && current.table().statistics().files() == 0
        && declared.partitioning() instanceof TablePartitioning.Partitioned old
        && written
            .slices()
            .map(slices -> declared.withPartitioning(old.in(slices.group(), slices.partitions())))
            .equals(Optional.of(written));
  }

  static TableManifest rewritten(TableManifest current, TableChange.Rewrite rewrite, long version) {
    Table table = current.table();
    Set<FileId> kept = Set.copyOf(rewrite.kept());
    List<DataFile> files =
        Stream.concat(
                current.files().stream().filter(file -> kept.contains(file.id())),
                rewrite.files().stream())
            .toList();
    require(
        files.size() == kept.size() + rewrite.files().size(),
        table.name(),
        "a file to keep is not one of its files");
    TableManifest next =
        of(
            table.name(),
            new TableChange.TableContents(
                table.fields(),
                rewrite.layout(),
                table.uniqueKeys(),
                table.statistics().fields(),
                files),
            version,
            version);
    require(
        next.table().statistics().rows() == table.statistics().rows(),
        table.name(),
        "rewriting it changed the number of its rows");
    return next;
  }

  /** Replaces files by others that have the same rows in each partition, slice and subpartition. */
  static TableManifest compacted(TableManifest current, TableChange.Compact compact) {
    Table table = current.table();
    Set<FileId> replaced = Set.copyOf(compact.replaced());
    List<DataFile> files =
        Stream.concat(
                current.files().stream().filter(file -> !replaced.contains(file.id())),
                compact.files().stream())
            .toList();
    TableManifest next =
        of(
            table.name(),
            new TableChange.TableContents(
                table.fields(),
                table.layout(),
                table.uniqueKeys(),
                table.statistics().fields(),
                files),
            table.layoutVersion(),
            table.dataVersion());
    require(
        rowsByPartitionAndSlice(next, compact).equals(rowsByPartitionAndSlice(current, compact)),
        table.name(),
        "compacting it changed the number of rows in a partition");
    return next;
  }

  private static Map<Integer, Map<Optional<Value>, Long>> rowsByPartitionAndSlice(
      TableManifest manifest, TableChange.Compact compact) {
    Optional<Scheme> cuts =
        manifest.table().layout().partitioning()
                instanceof TablePartitioning.Partitioned partitioned
            ? Optional.of(partitioned.cuts())
            : Optional.empty();
    return manifest.files().stream()
        .collect(
            Collectors.groupingBy(
                file ->
                    cuts.flatMap(scheme -> file.interval().from().map(scheme::partitionOf))
                        .orElse(file.partition()),
                Collectors.groupingBy(
                    file -> file.subpartition().filter(_ -> !compact.regroups()),
                    Collectors.summingLong(DataFile::rows))));
  }

  static TableManifest of(
      String name, TableChange.TableContents contents, long layoutVersion, long dataVersion) {
    List<DataFile> files = contents.files();
    require(
        contents.statistics().size() == contents.fields().size(),
        name,
        "its fields and statistics differ in number");
    require(
        files.stream().map(DataFile::id).distinct().count() == files.size(),
        name,
        "a file is listed twice");
    TablePartitioning partitioning = contents.layout().partitioning();
    Map<Integer, Long> sliceRows = new HashMap<>();
    for (DataFile file : files) {
      require(
          fits(file, partitioning), name, "a file does not lie within one partition and one slice");
      require(
          file.subpartition().isPresent() == contents.layout().subpartitioning().isPresent(),
          name,
          "a file was not written with its subpartitioning");
      int slice =
          partitioning instanceof TablePartitioning.Partitioned partitioned
              ? file.interval().from().map(partitioned.slices()::partitionOf).orElse(0)
              : file.partition();
      sliceRows.merge(slice, file.rows(), Long::sum);
    }
    var rows = sliceRows.values().stream().mapToLong(Long::longValue).summaryStatistics();
    var statistics =
        new TableStatistics(
            rows.getSum(), Math.max(0, rows.getMax()), files.size(), contents.statistics());
    return new TableManifest(
        new Table(
            name,
            contents.fields(),
            contents.layout(),
            layoutVersion,
            dataVersion,
            contents.uniqueKeys(),
            statistics),
        files);
  }

  private static boolean fits(DataFile file, TablePartitioning partitioning) {
    return switch (partitioning) {
      case TablePartitioning.Partitioned(Scheme scheme, var _, Scheme slices) ->
          within(file.interval(), scheme) && within(file.interval(), slices);
      case TablePartitioning.Unpartitioned(int partitions) ->
          0 <= file.partition() && file.partition() < partitions;
      case TablePartitioning.Replicated _ -> file.partition() == 0;
    };
  }

  private static boolean within(RoutingInterval interval, Scheme scheme) {
    return !scheme.isOpen() && scheme.partitionsOf(interval).count() == 1;
  }

  static void require(boolean condition, String table, String otherwise) {
    if (!condition) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "table \"%s\" was left as it was, because %s".formatted(table, otherwise));
    }
  }
}
