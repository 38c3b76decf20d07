package io.stowage.catalog.table;

import io.stowage.catalog.job.Attempt;
import io.stowage.catalog.job.Change;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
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
public final class Succession {
  private Succession() {}

  /**
   * Returns the reason why a change cannot be applied to the table's current version, if there is
   * one.
   *
   * @param attempt names the target, and what it read
   */
  public static Optional<String> conflict(Change change, Optional<Table> current, Attempt attempt) {
    String name = attempt.target().orElseThrow();
    boolean expected =
        switch (change) {
          case Change.Create _ -> current.isEmpty();
          case Change.Replace _ ->
              attempt.inputs().stream()
                  .filter(input -> input.table().equals(name))
                  .allMatch(
                      input ->
                          current.isPresent()
                              && current.get().dataVersion() == input.dataVersion());
          case Change.Append append ->
              current.isPresent() && current.get().layoutVersion() == append.layoutVersion();
          case Change.Rewrite rewrite ->
              current.isPresent()
                  && current.get().layoutVersion() == rewrite.layoutVersion()
                  && current.get().dataVersion() == rewrite.dataVersion();
          case Change.Drop _ -> current.isPresent();
        };
    String event =
        current.isEmpty() ? "dropped" : change instanceof Change.Create ? "created" : "changed";
    return expected
        ? Optional.empty()
        : Optional.of("table \"%s\" was %s by another job".formatted(name, event));
  }

  /**
   * The table after a change that does not conflict; empty if it is dropped.
   *
   * @param version a number that no version has had
   */
  public static Optional<Manifest> next(
      String name, Supplier<Manifest> current, Change change, long version) {
    return switch (change) {
      case Change.Create(Change.Contents contents) ->
          Optional.of(whole(name, contents, version, version));
      case Change.Replace(Change.Contents contents) ->
          Optional.of(whole(name, contents, version, version));
      case Change.Append append -> Optional.of(appended(current.get(), append, version));
      case Change.Rewrite rewrite -> Optional.of(rewritten(current.get(), rewrite, version));
      case Change.Drop _ -> Optional.empty();
    };
  }

  private static Manifest appended(Manifest current, Change.Append append, long version) {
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
                    Appended.statistics(
                        table.statistics().fields().get(i), append.statistics().get(i)))
            .toList();
    List<DataFile> files =
        Stream.concat(current.files().stream(), append.files().stream()).toList();
    return whole(
        table.name(),
        new Change.Contents(
            table.fields(),
            append.layout(),
            current.files().isEmpty() ? append.uniqueKeys() : List.of(),
            statistics,
            files),
        closes ? version : table.layoutVersion(),
        version);
  }

  private static boolean closes(Layout written, Layout declared) {
    return declared.spread() instanceof Spread.Partitioned open
        && open.scheme().isOpen()
        && written.spread() instanceof Spread.Partitioned closed
        && closed.keys().equals(open.keys())
        && closed.scheme().routing().equals(open.scheme().routing())
        && written.order().equals(declared.order());
  }

  private static Manifest rewritten(Manifest current, Change.Rewrite rewrite, long version) {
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
    Manifest next =
        whole(
            table.name(),
            new Change.Contents(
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

  private static Manifest whole(
      String name, Change.Contents contents, long layoutVersion, long dataVersion) {
    List<DataFile> files = contents.files();
    require(
        contents.statistics().size() == contents.fields().size(),
        name,
        "its fields and statistics differ in number");
    require(
        files.stream().map(DataFile::id).distinct().count() == files.size(),
        name,
        "a file is listed twice");
    Spread spread = contents.layout().spread();
    Map<Integer, Long> sliceRows = new HashMap<>();
    for (DataFile file : files) {
      require(fits(file, spread), name, "a file does not lie within one partition and one slice");
      int slice =
          spread instanceof Spread.Partitioned partitioned
              ? file.interval().from().map(partitioned.slices()::partitionOf).orElse(0)
              : file.partition();
      sliceRows.merge(slice, file.rows(), Long::sum);
    }
    var rows = sliceRows.values().stream().mapToLong(Long::longValue).summaryStatistics();
    var statistics =
        new TableStatistics(
            rows.getSum(), Math.max(0, rows.getMax()), files.size(), contents.statistics());
    return new Manifest(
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

  private static boolean fits(DataFile file, Spread spread) {
    return switch (spread) {
      case Spread.Partitioned(Scheme scheme, var _, Scheme slices) ->
          within(file.interval(), scheme) && within(file.interval(), slices);
      case Spread.Unpartitioned(int partitions) ->
          0 <= file.partition() && file.partition() < partitions;
      case Spread.Replicated _ -> file.partition() == 0;
    };
  }

  private static boolean within(Interval interval, Scheme scheme) {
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
