package io.stowage.model.table;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One version of a table with its files, in partition order and then oldest first. A job's input
 * may list only the {@link FileSelection} that the job can read.
 *
 * @param layouts the files of those second layouts that the job reads, by name
 */
public record TableManifest(Table table, List<DataFile> files, Map<String, LayoutFiles> layouts) {
  public TableManifest {
    files = List.copyOf(files);
    layouts = Map.copyOf(layouts);
  }

  public TableManifest(Table table, List<DataFile> files) {
    this(table, files, Map.of());
  }

  /**
   * The files of one second layout.
   *
   * @param files its own, in partition order and then oldest first
   * @param remainder the table's files that it does not cover
   */
  public record LayoutFiles(List<DataFile> files, Set<FileId> remainder) {
    public LayoutFiles {
      files = List.copyOf(files);
      remainder = Set.copyOf(remainder);
    }
  }

  /**
   * Everything on disk: the table's own files with their deletion vectors, and then those of its
   * second layouts.
   */
  public Stream<DataFile> allFiles() {
    Stream<DataFile> inLayouts =
        table.secondLayouts().stream().flatMap(layout -> filesOf(layout.name()).files().stream());
    return Stream.concat(files.stream(), inLayouts).flatMap(DataFile::storedFiles);
  }

  /**
   * The {@linkplain Table#ROW_ID row id} of each file's first row. The stored rows of all files are
   * numbered in order, so files of 5, 3 and 4 rows start at 0, 5 and 8, whichever of their rows
   * have been deleted.
   */
  public Map<FileId, Long> firstRowIds() {
    Map<FileId, Long> first = new HashMap<>();
    long next = 0;
    for (DataFile file : files) {
      first.put(file.id(), next);
      next += file.storedRows();
    }
    return first;
  }

  /** The same files, sorted by partition. Within one, they keep their order. */
  public TableManifest inPartitionOrder() {
    Map<String, LayoutFiles> sorted = new HashMap<>();
    layouts.forEach(
        (name, layout) ->
            sorted.put(
                name,
                new LayoutFiles(
                    inPartitionOrder(layout.files(), table.secondLayout(name).layout()),
                    layout.remainder())));
    return new TableManifest(table, inPartitionOrder(files, table.layout()), sorted);
  }

  private static List<DataFile> inPartitionOrder(List<DataFile> files, Layout layout) {
    Comparator<DataFile> order =
        layout.partitioning() instanceof TablePartitioning.Partitioned partitioned
            ? Comparator.comparing(
                file -> file.interval().from().orElse(null),
                Comparator.nullsFirst(partitioned.scheme().routing()::compare))
            : Comparator.comparingInt(DataFile::partition);
    return files.stream().sorted(order).toList();
  }

  /** The same version, of whose own files only some are listed. Its statistics are still of all. */
  public TableManifest listing(FileSelection selection) {
    return selection.equals(FileSelection.ALL)
        ? this
        : new TableManifest(
            table,
            files.stream().filter(file -> selection.includes(file, table.layout())).toList(),
            layouts);
  }

  /** One part, described as a table of its own. */
  public TableManifest part(TablePart part) {
    return switch (part) {
      case TablePart.Whole _ -> this;
      case TablePart.InLayout(String name) ->
          new TableManifest(table.secondLayout(name).asTable(table), filesOf(name).files());
      case TablePart.Remainder(String name) -> subset(filesOf(name).remainder()::contains);
      case TablePart.OmittedKeys(String name) ->
          subset(Predicate.not(filesOf(name).remainder()::contains));
    };
  }

  private LayoutFiles filesOf(String layout) {
    return Objects.requireNonNull(
        layouts.get(layout),
        () -> "layout \"%s\" of table \"%s\" was not pinned".formatted(layout, table.name()));
  }

  /** Some of the table's files. Their rows are counted, and their fields are estimated. */
  private TableManifest subset(Predicate<FileId> included) {
    List<DataFile> kept = files.stream().filter(file -> included.test(file.id())).toList();
    long rows = kept.stream().mapToLong(DataFile::rows).sum();
    TableStatistics all = table.statistics();
    List<FieldStatistics> shares =
        all.fields().stream().map(field -> field.afterDeleting(rows, all.rows())).toList();
    return new TableManifest(
        new Table(
            table.name(),
            table.fields(),
            table.layout(),
            table.layoutVersion(),
            table.dataVersion(),
            table.uniqueKeys(),
            new TableStatistics(rows, rows, kept.size(), shares)),
        kept);
  }

  /** Whether its files may record the values that a corrected function had before. */
  public boolean subpartitionsMayBeStale() {
    return table
        .layout()
        .subpartitioning()
        .filter(by -> by.mayBeStale(files.stream().flatMap(file -> file.subpartition().stream())))
        .isPresent();
  }
}
