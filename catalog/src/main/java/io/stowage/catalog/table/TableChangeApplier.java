package io.stowage.catalog.table;

import io.stowage.catalog.job.JobAttempt;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the next version of a table from a committed change. It rejects a change whose files do
 * not fit the table's layout.
 */
public final class TableChangeApplier {
  private TableChangeApplier() {}

  /**
   * Returns the reason why a change cannot be applied to the table's current version, if there is
   * one.
   *
   * @param attempt names the target, and what it read
   */
  public static Optional<String> conflict(
      TableChange change, Optional<Table> current, JobAttempt attempt) {
    String name = attempt.target().orElseThrow();
    boolean expected =
        switch (change) {
          case TableChange.Create _ -> current.isEmpty();
          case TableChange.Replace _ ->
              attempt.inputs().stream()
                  .filter(input -> input.table().equals(name))
                  .allMatch(
                      input ->
                          current.isPresent()
                              && current.get().dataVersion() == input.dataVersion());
          case TableChange.Append append ->
              current.isPresent() && current.get().layoutVersion() == append.layoutVersion();
          case TableChange.Rewrite rewrite ->
              current.isPresent()
                  && current.get().layoutVersion() == rewrite.layoutVersion()
                  && current.get().dataVersion() == rewrite.dataVersion();
          case TableChange.Drop _ -> current.isPresent();
        };
    String event =
        current.isEmpty()
            ? "dropped"
            : change instanceof TableChange.Create ? "created" : "changed";
    return expected
        ? Optional.empty()
        : Optional.of("table \"%s\" was %s by another job".formatted(name, event));
  }

  /**
   * The table after a change that does not conflict; empty if it is dropped.
   *
   * @param version a number that no version has had
   */
  public static Optional<TableManifest> next(
      String name, Supplier<TableManifest> current, TableChange change, long version) {
    return switch (change) {
      case TableChange.Create(TableChange.TableContents contents) ->
          Optional.of(whole(name, contents, version, version));
      case TableChange.Replace(TableChange.TableContents contents) ->
          Optional.of(whole(name, contents, version, version));
      case TableChange.Append append -> Optional.of(appended(current.get(), append, version));
      case TableChange.Rewrite rewrite -> Optional.of(rewritten(current.get(), rewrite, version));
      case TableChange.Drop _ -> Optional.empty();
    };
  }

  private static TableManifest appended(
      TableManifest current, TableChange.Append append, long version) {
    Table table = current.table();
    boolean closes = !append.layout().equals(table.layout());
    require(
        !closes || closes(append.layout(), table.layout()),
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
    return whole(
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
        && written.order().equals(declared.order());
  }

  private static TableManifest rewritten(
      TableManifest current, TableChange.Rewrite rewrite, long version) {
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
        whole(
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

  private static TableManifest whole(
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

  private static void require(boolean condition, String table, String otherwise) {
    if (!condition) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "table \"%s\" was left as it was, because %s".formatted(table, otherwise));
    }
  }
}
