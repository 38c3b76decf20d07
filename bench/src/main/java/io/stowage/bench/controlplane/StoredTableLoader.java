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
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

  /** Each table has one file in each of {@code width} slices, a power of two. */
  void load(int tables, int width) {
    for (int first = 0; first < tables; first += TABLES_PER_GROUP) {
      Scheme slices =
          Scheme.hash(List.of(DataType.BIGINT), width)
              .in(GroupCopysetChooser.create(topology, first + 1L, width));
      int end = Math.min(tables, first + TABLES_PER_GROUP);
      try (ExecutorService threads = Executors.newFixedThreadPool(TABLES_AT_ONCE)) {
        IntStream.range(first, end)
            .mapToObj(
                table ->
                    CompletableFuture.runAsync(() -> write("stored_" + table, slices), threads))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  private void write(String table, Scheme slices) {
    var submission =
        new JobSubmission(
            table,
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

    var random = new SplittableRandom(attempt);
    List<DataFile> files =
        IntStream.range(0, slices.partitions())
            .mapToObj(
                slice ->
                    new DataFile(
                        new FileId(attempt, slice, 0),
                        slices.interval(slice),
                        0,
                        random.nextInt(100_000, 400_000),
                        random.nextInt(1 << 20, 4 << 20),
                        random.nextInt(),
                        topology.placement().homeOfSlice(slices, slice).members()))
            .toList();
    workers.assumeStored(files);
    var contents =
        new TableChange.TableContents(
            FIELDS,
            new Layout(new TablePartitioning.Partitioned(slices, List.of(0), slices), List.of()),
            List.of(),
            Collections.nCopies(FIELDS.size(), FieldStatistics.EMPTY),
            files);
    CommitReply reply =
        catalog.call(
            new JobCatalogCommand.Commit(
                recorded.job().id(),
                attempt,
                new TableChange.Create(contents),
                Map.of(),
                JobMetrics.NONE));
    if (!(reply instanceof CommitReply.Published)) {
      throw new IllegalStateException(
          "table %s was not stored: %s".formatted(table, reply.getClass().getSimpleName()));
    }
  }
}
