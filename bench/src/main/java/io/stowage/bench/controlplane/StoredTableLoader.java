package io.stowage.bench.controlplane;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.GroupCopysetChooser;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fills a running catalog with tables, by the commands that a coordinator would send. Their files
 * are on the workers of their copysets, and no task writes them.
 */
final class StoredTableLoader {
  private static final int TABLES_PER_GROUP = 200;
  private static final int TABLES_AT_ONCE = 8;
  private static final List<Field> FIELDS =
      Stream.of("id", "a", "b", "c", "d").map(name -> new Field(name, DataType.BIGINT)).toList();

  private final Catalog catalog;
  private final StubWorkerPool workers;
  private final ClusterTopology topology;

  StoredTableLoader(Catalog catalog, StubWorkerPool workers) {
    this.catalog = catalog;
    this.workers = workers;
    topology = catalog.topology();
  }

  /**
   * Makes the tables {@code stored_0} and so on, with one file in each slice.
   *
   * @param bytes gives the size of each table in a group of them, by its number
   * @param widths gives that group's
   */
  void load(int tables, IntToLongFunction bytes, IntUnaryOperator widths) {
    for (int first = 0; first < tables; first += TABLES_PER_GROUP) {
      int width = widths.applyAsInt(first / TABLES_PER_GROUP);
      long fileBytes = bytes.applyAsLong(first / TABLES_PER_GROUP) / width;
      Scheme slices =
          Scheme.hash(List.of(DataType.BIGINT), width)
              .in(GroupCopysetChooser.create(topology, first + 1L, width));
      Layout layout = layoutOf(slices, Optional.empty());
      int end = Math.min(tables, first + TABLES_PER_GROUP);
      try (ExecutorService threads = Executors.newFixedThreadPool(TABLES_AT_ONCE)) {
        IntStream.range(first, end)
            .mapToObj(
                table ->
                    CompletableFuture.runAsync(
                        () ->
                            write(
                                "stored_" + table,
                                0,
                                attempt ->
                                    create(
                                        layout,
                                        files(attempt, slices, fileBytes, Optional.empty()))),
                        threads))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  /**
   * Makes a table on all workers, with the subpartitions {@code a = 0} and so on, a day at a time.
   */
  void loadDays(String table, int days, long fileBytes) {
    Scheme slices = Scheme.hash(List.of(DataType.BIGINT), topology.placement().slices());
    var byDay =
        new Subpartitioning(
            List.of(1), Subpartitioning.placeholder(1, DataType.BIGINT), "$1", false);
    Layout layout = layoutOf(slices, Optional.of(byDay));
    write(table, 0, _ -> create(layout, List.of()));
    long layoutVersion =
        catalog.call(new CatalogQuery.ReadManifest(table)).orElseThrow().table().layoutVersion();
    for (int day = 0; day < days; day++) {
      Optional<Value> value = Optional.of(new Value.Whole(day));
      write(
          table,
          day + 1,
          attempt -> {
            List<DataFile> files = files(attempt, slices, fileBytes, value);
            return new TableChange.Append(
                layoutVersion, layout, List.of(), statisticsOf(files), files);
          });
    }
  }

  private static Layout layoutOf(Scheme slices, Optional<Subpartitioning> by) {
    return new Layout(new TablePartitioning.Partitioned(slices, List.of(0), slices), List.of(), by);
  }

  private static TableChange create(Layout layout, List<DataFile> files) {
    return new TableChange.Create(
        new TableChange.TableContents(FIELDS, layout, List.of(), statisticsOf(files), files));
  }

  /** Every field has other values in each row, except that a subpartition's has one. */
  private static List<FieldStatistics> statisticsOf(List<DataFile> files) {
    if (files.isEmpty()) {
      return Collections.nCopies(FIELDS.size(), FieldStatistics.EMPTY);
    }
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    List<FieldStatistics> fields =
        new ArrayList<>(
            Collections.nCopies(
                FIELDS.size(),
                new FieldStatistics(
                    0,
                    rows * Long.BYTES,
                    rows,
                    new Value.Whole(0),
                    new Value.Whole(rows),
                    List.of())));
    files
        .getFirst()
        .subpartition()
        .ifPresent(
            day ->
                fields.set(1, new FieldStatistics(0, rows * Long.BYTES, 1, day, day, List.of())));
    return fields;
  }

  private List<DataFile> files(
      long attempt, Scheme slices, long bytes, Optional<Value> subpartition) {
    var random = new SplittableRandom(attempt);
    List<DataFile> files =
        IntStream.range(0, slices.partitions())
            .mapToObj(
                slice -> {
                  long size = random.nextLong(bytes * 9 / 10, bytes * 11 / 10);
                  return new DataFile(
                          new FileId(attempt, slice, 0),
                          slices.interval(slice),
                          0,
                          size / Long.BYTES / FIELDS.size(),
                          size,
                          random.nextInt(),
                          topology.placement().homeOfSlice(slices, slice).members())
                      .inSubpartition(subpartition);
                })
            .toList();
    workers.assumeStored(files);
    return files;
  }

  private void write(String table, int number, LongFunction<TableChange> changeOfAttempt) {
    var submission =
        new JobSubmission(
            table + "-" + number,
            topology.liveCoordinators().getFirst().id(),
            Optional.empty(),
            SubmissionFingerprint.NONE,
            UserIdentity.ADMIN.name(),
            UserIdentity.ADMIN.since(),
            "",
            List.of(),
            false,
            Map.of(),
            Optional.of(table),
            Optional.empty());
    var recorded =
        (SubmitReply.Recorded)
            catalog.call(
                new JobCatalogCommand.Submit(
                    submission, Optional.of(new JobReadWriteSet(List.of(), Optional.of(table)))));
    long attempt = ((BeginReply.Begun) recorded.beginReply().orElseThrow()).attempt();

    CommitReply reply =
        catalog.call(
            new JobCatalogCommand.Commit(
                recorded.job().id(),
                attempt,
                changeOfAttempt.apply(attempt),
                Map.of(),
                JobMetrics.NONE));
    if (!(reply instanceof CommitReply.Published)) {
      throw new IllegalStateException(
          "table %s was not stored: %s".formatted(table, reply.getClass().getSimpleName()));
    }
  }
}
