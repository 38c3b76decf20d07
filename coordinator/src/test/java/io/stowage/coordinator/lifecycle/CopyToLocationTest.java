package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.stage.Task;
import io.stowage.storage.external.ExternalFileWriter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyToLocationTest extends ExternalFilesTestBase {
  private static final String EXPORT = "COPY t TO '@/out' (FORMAT parquet)";
  private static final String OVERWRITE = "COPY t TO '@/out' (FORMAT parquet, OVERWRITE)";
  private static final String SUMMARY =
      "SELECT count(*), sum(k) FROM read_parquet('@/out/*.parquet')";
  private static final String ALL_OF_T = "1000|500500";

  @BeforeEach
  void makeTable() {
    makeT("PARTITIONED BY HASH (k)");
  }

  @Test
  void everyWorkerWritesItsOwnRows() throws IOException {
    assertThat(run(EXPORT)).isEqualTo("COPY 1000");
    assertThat(client.lastJob("state, shuffled_bytes, result_bytes")).isEqualTo("done|0|0");
    assertThat(namesIn("out")).hasSize(5).startsWith("_SUCCESS");
    assertThat(duckDb(SUMMARY)).isEqualTo(ALL_OF_T);
    assertThat(run(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  @Test
  void filesKeepTheOrderOfTheQuery() throws IOException {
    String query = "SELECT k, v FROM t ORDER BY v DESC, k";
    for (String name : List.of("folder", "one.parquet")) {
      run("COPY (%s) TO '@/%s'".formatted(query, name));
      assertThat(run("SELECT * FROM read_parquet('@/%s')".formatted(name))).isEqualTo(run(query));
    }
    run("COPY t TO '@/one.parquet'");
    assertThat(duckDb("SELECT count(*), sum(k) FROM '@/one.parquet'")).isEqualTo(ALL_OF_T);
    assertThat(namesIn("")).containsExactly("folder", "one.parquet");
  }

  @Test
  void filesOfPlainNumericsWithOtherPlacesAreReadTogether() {
    run("COPY (SELECT 1.25 * 1 AS x) TO '@/nights/1.parquet'");
    run("COPY (SELECT 1 / 3.0 AS x) TO '@/nights/2.parquet'");
    run("COPY (SELECT 7 AS x) TO '@/nights/3.parquet'");
    run("COPY (SELECT 1e30 AS x) TO '@/nights/4.parquet'");
    assertThat(run("SELECT string_agg(x::text, ' ' ORDER BY x) FROM read_parquet('@/nights')"))
        .isEqualTo("0.33333333333333333333 1.25 7 1" + "0".repeat(30));
    assertThat(run("SELECT x FROM read_parquet('@/nights') WHERE x = 1.250")).isEqualTo("1.25");
  }

  @Test
  void instantsRealsUuidsAndBytesKeepTheirTypes() {
    String query =
        """
        SELECT k, to_timestamp(k * 3600) AS at, (k / 3.0)::real AS third, ('\\x00ff' || md5(k::text))::bytea AS bytes,
          md5(nullif(k, 7)::text)::uuid AS id FROM t ORDER BY k""";
    run("SET TIME ZONE 'Asia/Kolkata'");
    run("COPY (%s) TO '@/typed.parquet'".formatted(query));
    assertThat(run("SELECT * FROM read_parquet('@/typed.parquet')")).isEqualTo(run(query));
    assertThat(
            duckDb(
                "SELECT DISTINCT typeof(COLUMNS(* EXCLUDE k)) FROM read_parquet('@/typed.parquet')"))
        .isEqualTo("TIMESTAMP WITH TIME ZONE|FLOAT|BLOB|UUID");
  }

  @Test
  void csvIsWhatCopyToStdoutSends() throws IOException {
    String copy =
        "COPY (SELECT k, nullif(repeat('a;\"' || chr(10), v), '') AS \"a;b\" FROM t ORDER BY k) TO ";
    String options = " (FORMAT csv, HEADER, DELIMITER ';', NULL 'NA'";
    run(copy + "'@/a.csv'" + options + ")");
    assertThat(Files.readString(lake.resolve("a.csv")))
        .isEqualTo(run(copy + "STDOUT" + options + ")"));
    for (String compression : List.of("gzip", "zstd")) {
      run("COPY t TO '@/%s' (FORMAT csv, HEADER, COMPRESSION %<s)".formatted(compression));
      String summary =
          "SELECT count(*), sum(k) FROM read_csv('@/%s/*.csv.*')".formatted(compression);
      assertThat(duckDb(summary)).isEqualTo(ALL_OF_T).isEqualTo(run(summary));
    }
  }

  @Test
  void noRowsStillGiveAFileWithTheColumns() {
    assertThat(run("COPY (SELECT * FROM t WHERE k < 0) TO '@/out'")).isEqualTo("COPY 0");
    assertThat(duckDb(SUMMARY)).isEqualTo("0|NULL").isEqualTo(run(SUMMARY));
    run("COPY (SELECT * FROM t WHERE false) TO '@/none.csv' (HEADER)");
    assertThat(lake.resolve("none.csv")).hasContent("k,v\n");
  }

  @Test
  void aFolderIsReplacedOnlyOnRequestAndOnlyIfCopyWroteIt() throws IOException {
    run(EXPORT);
    assertThat(error(EXPORT)).startsWith("42710").contains("OVERWRITE");
    run("COPY (SELECT * FROM read_parquet('@/out') WHERE k <= 2) TO '@/out' (OVERWRITE)");
    assertThat(duckDb(SUMMARY)).isEqualTo("2|3");
    write("out/mine.txt", "keep");
    assertThat(error(OVERWRITE)).startsWith("42710").contains("mine.txt");
  }

  @Test
  void noFolderCanTakeTheNameOfAnothersMarker() throws IOException {
    for (String name :
        List.of("_SUCCESS", "_SUCCESS/below", "_SUCCESS/one.csv", "._SUCCESS.x.pending")) {
      assertThat(error("COPY t TO '@/out/%s'".formatted(name))).startsWith("22023");
    }
    assertThat(run(EXPORT)).isEqualTo("COPY 1000");
    assertThat(namesIn("out")).hasSize(5).startsWith("_SUCCESS");
    assertThat(run(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  @Test
  void noFolderCanMakeAnothersOutputSeemIncomplete() {
    run(EXPORT);
    for (String name : List.of("_INCOMPLETE", "_INCOMPLETE/below", "_INCOMPLETE/one.csv")) {
      assertThat(error("COPY t TO '@/out/%s'".formatted(name))).startsWith("22023");
    }
    assertThat(run(SUMMARY)).isEqualTo(ALL_OF_T);
    assertThat(run(OVERWRITE)).startsWith("COPY");
  }

  @Test
  void aFailedJobLeavesTheFolderAsItWas() throws IOException {
    run(EXPORT);
    List<String> before = namesIn("out");
    assertThat(error("COPY (SELECT 1 / (k - 500) AS k FROM t) TO '@/out' (OVERWRITE)"))
        .startsWith("22012");
    assertThat(namesIn("out")).filteredOn(name -> !name.startsWith(".")).isEqualTo(before);
    assertThat(run(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  /** The task's file is complete when its worker dies, and another worker writes it again. */
  @Test
  void aTaskThatRunsTwiceGivesItsRowsOnce() {
    List<Task> tasks = new CopyOnWriteArrayList<>();
    AtomicBoolean first = new AtomicBoolean(true);
    beforeEachTask(
        task -> {
          tasks.add(task);
          if (first.getAndSet(false)) {
            ExternalOutput output = task.externalOutput().orElseThrow();
            try (var writer = new ExternalFileWriter(output, ExternalFileWriter.CsvEncoder.NONE)) {
              writer.write(
                  Batch.allNull(
                      output.target().columns().stream().map(ExternalColumn::type).toList(), 7));
              writer.finish();
            }
            cluster.killAndDeclareDead(task.worker());
          }
        });
    assertThat(run(EXPORT)).isEqualTo("COPY 1000");
    assertThat(tasks).hasSizeGreaterThan(4);
    assertThat(duckDb(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  @Test
  void aFailureWhilePublishingIsRolledBack() throws IOException {
    run(EXPORT);
    List<String> before = namesIn("out");
    AtomicInteger started = new AtomicInteger();
    beforeEachTask(
        _ -> {
          if (started.incrementAndGet() == 4) {
            InMemoryTestCluster.eventually(this::deleteAPendingFile);
          }
        });
    assertThat(error(OVERWRITE)).startsWith("58P01");
    assertThat(namesIn("out")).isEqualTo(before);
  }

  private boolean deleteAPendingFile() {
    try {
      for (String name : namesIn("out")) {
        if (name.endsWith(".pending")) {
          return Files.deleteIfExists(lake.resolve("out").resolve(name));
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The folder is as a coordinator leaves it that dies when some of the files have appeared. */
  @Test
  void aHalfPublishedFolderIsNotReadAndCanBeWrittenAgain() throws IOException {
    run(EXPORT);
    Files.delete(lake.resolve("out").resolve(namesIn("out").getLast()));
    Files.move(lake.resolve("out/_SUCCESS"), lake.resolve("out/_INCOMPLETE"));
    for (String url :
        List.of(
            "@/out", "@/out/" + namesIn("out").getLast(), "@/out/part-*", "@/*/*.parquet", "@")) {
      assertThat(error("SELECT * FROM read_parquet('" + url + "')")).as(url).startsWith("55000");
    }
    assertThat(error(EXPORT)).startsWith("55006");
    run(OVERWRITE);
    assertThat(run(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  @Test
  void aJobWithoutAKeyIsFinishedByTheCoordinatorThatTakesItOver() {
    takeOverOncePublished(() -> {});
    assertThat(run(EXPORT)).isEqualTo("COPY 1000");
    assertThat(duckDb(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  @Test
  void aJobThatHasPublishedIsDoneWhateverItsUserMayDoByTheTakeover() {
    takeOverOncePublished(() -> admin.run("REVOKE INSERT ON LOCATION lake FROM ann"));
    assertThat(run(EXPORT)).isEqualTo("COPY 1000");
    assertThat(duckDb(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  @ParameterizedTest
  @ValueSource(strings = {"history", "history.parquet"})
  void aJobThatRewritesWhatItReadsIsAppliedOnce(String name) {
    run("COPY (SELECT 1 AS day) TO '@/%s'".formatted(name));
    takeOverOncePublished(() -> {});
    String days = "SELECT day FROM read_parquet('@/%s')".formatted(name);
    run("COPY (%s UNION ALL SELECT 2) TO '@/%s' (OVERWRITE)".formatted(days, name));
    assertThat(run(days + " ORDER BY day")).isEqualTo("1\n2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"report", "report.parquet"})
  void aCoordinatorThatWakesLeavesNewerOutputAlone(String name) {
    String copy = "COPY (SELECT '%s' AS version) TO '@/" + name + "' (OVERWRITE)";
    takeOverAsPublishingStarts(
        () -> {},
        other -> {
          other.run(at("SET job_key = 'k'; " + copy.formatted("old")));
          other.run(at(copy.formatted("new")));
        });
    assertThat(run("SET job_key = 'k'; " + copy.formatted("old"))).isEqualTo("COPY 1");
    assertThat(run("SELECT version FROM read_parquet('@/%s')".formatted(name))).isEqualTo("new");
  }

  @Test
  void anOlderFileThatSomebodyTouchedIsNotTakenForTheJobsOwn() throws IOException {
    Path file = write("report.csv", "old\n");
    String copy = "SET job_key = 'k'; COPY (SELECT 'new') TO '@/report.csv'";
    takeOverAsPublishingStarts(
        () -> assertThat(file.toFile().setLastModified(0)).isTrue(), other -> other.run(at(copy)));
    assertThat(run(copy)).isEqualTo("COPY 1");
    assertThat(file).hasContent("new");
  }

  @Test
  void aFileThatAConsumerTookBeforeTheTakeoverIsNotPublishedAgain() throws IOException {
    takeOverOncePublished(() -> assertThat(lake.resolve("one.csv").toFile().delete()).isTrue());
    assertThat(run("COPY t TO '@/one.csv'")).isEqualTo("COPY 1000");
    InMemoryTestCluster.eventually(() -> Objects.requireNonNull(lake.toFile().list()).length == 0);
    assertThat(client.lastJob("state, retries")).isEqualTo("done|0");
    assertThat(namesIn("")).isEmpty();
  }

  @Test
  void norIsAFolderThatWasTakenWithItsSuccessMarker() throws IOException {
    takeOverOncePublished(
        () ->
            assertThat(lake.resolve("out").toFile().renameTo(lake.resolve("taken").toFile()))
                .isTrue());
    assertThat(run(EXPORT)).isEqualTo("COPY 1000");
    assertThat(client.lastJob("state, retries")).isEqualTo("done|0");
    assertThat(namesIn("")).containsExactly("taken");
  }

  @Test
  void aFileWhosePendingFileWasDeletedIsNotConfirmed() throws IOException {
    cluster.first().before(JobCatalogCommand.StartPublishing.class, this::deleteThePendingRows);
    assertThat(error("COPY t TO '@/one.csv'")).startsWith("58P01");
    assertThat(namesIn("")).isEmpty();
  }

  @Test
  void norIsItAfterATakeoverWhileTheOldFileIsInPlace() throws IOException {
    Path file = write("report.csv", "old\n");
    String copy = "SET job_key = 'k'; COPY (SELECT 'new') TO '@/report.csv'";
    takeOverAsPublishingStarts(this::deleteThePendingRows, other -> other.run(at(copy)));
    assertThat(run(copy)).isEqualTo("COPY 1");
    assertThat(file).hasContent("new");
  }

  @Test
  void norIsItAfterATakeoverIfThereWasNoOldFile() {
    String copy = "SET job_key = 'k'; COPY (SELECT 'new') TO '@/report.csv'";
    takeOverAsPublishingStarts(this::deleteThePendingRows, other -> other.error(at(copy)));
    assertThat(error(copy)).contains("may exist");
  }

  @Test
  void theReceiptOfAnExportInDoubtNamesItsTarget() {
    String copy =
        "SET job_receipt = '*||monday'; SET job_key = 'k'; COPY (SELECT 'new') TO '@/report.csv'";
    takeOverAsPublishingStarts(this::deleteThePendingRows, other -> other.error(at(copy)));
    assertThat(error(copy)).contains("may exist");
    assertThat(run("RESET ALL; SELECT name, state_after FROM system.job_receipts"))
        .matches("[.]export:.*/report.csv[|]unseen");
  }

  @Test
  void norIsItIfSomebodyHasTouchedTheOldFile() throws IOException {
    Path file = write("report.csv", "old\n");
    cluster
        .first()
        .before(
            JobCatalogCommand.StartPublishing.class,
            () -> {
              deleteThePendingRows();
              assertThat(file.toFile().setLastModified(0)).isTrue();
            });
    assertThat(error("COPY (SELECT 'new') TO '@/report.csv'")).startsWith("58P01");
    assertThat(file).hasContent("old");
  }

  /** As a clearing by age or by size does, it spares the witness. */
  private void deleteThePendingRows() {
    for (File file : Objects.requireNonNull(lake.toFile().listFiles())) {
      if (file.isHidden() && file.length() > 0) {
        assertThat(file.delete()).isTrue();
      }
    }
  }

  @Test
  void oneJobAtATimePublishesInAFolder() {
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    InMemoryTestCluster.PausePoint publishing = new InMemoryTestCluster.PausePoint();
    cluster.first().before(JobCatalogCommand.Finish.class, publishing::stay);
    CompletableFuture<String> first = client.start(at(EXPORT));
    publishing.awaitArrival();
    AtomicInteger turnedAway = new AtomicInteger();
    other.interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof JobCatalogCommand.StartPublishing
              && ((JobRecord) reply).publication().isEmpty()) {
            turnedAway.incrementAndGet();
          }
          return reply;
        };
    var second = other.connect("ann").start(at("COPY (SELECT 7 AS k) TO '@/out' (OVERWRITE)"));
    InMemoryTestCluster.eventually(() -> turnedAway.get() > 0);
    assertThat(duckDb(SUMMARY)).isEqualTo(ALL_OF_T);
    publishing.close();
    assertThat(first.join() + second.join()).isEqualTo("COPY 1000COPY 1");
    assertThat(run(SUMMARY)).isEqualTo("1|7");
  }

  @Test
  void aJobPublishesNothingOnceItsUserHasLostTheRight() throws IOException {
    cluster
        .first()
        .before(
            JobCatalogCommand.StartPublishing.class,
            () -> admin.run("REVOKE INSERT ON LOCATION lake FROM ann"));
    assertThat(error(EXPORT)).startsWith("42501");
    assertThat(namesIn("out")).isEmpty();
  }

  @Test
  void aCopyToOneFileLeavesOtherPendingFilesAlone() throws IOException {
    Path pending = write(".one.csv.gz.of-another-job.pending", "");
    run("COPY t TO '@/one.csv'");
    assertThat(pending).exists();
  }

  @Test
  void aRestoredCatalogRunsNoCopyAgain() {
    AtomicReference<CatalogImage> backup = new AtomicReference<>();
    cluster
        .first()
        .before(JobCatalogCommand.StartPublishing.class, () -> backup.set(cluster.catalogImage()));
    run(EXPORT);
    long id = Long.parseLong(client.lastJob("id"));
    CatalogState restored = new CatalogState(backup.get().restoredAt(System.currentTimeMillis()));
    assertThat(
            restored
                .read(new CatalogQuery.FindEndedJobs(List.of(id)))
                .getOrDefault(id, Optional.empty())
                .flatMap(JobRecord::failure))
        .hasValueSatisfying(
            failure -> assertThat(failure.message()).contains("may exist", "restored"));
  }

  /** The first coordinator stays paused until {@code after} has used the other. */
  private void takeOverAsPublishingStarts(Runnable before, Consumer<SessionTestClient> after) {
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof JobCatalogCommand.StartPublishing) {
            cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
            before.run();
            cluster.declareDead(cluster.first());
            other.tick();
            after.accept(other.connect("ann"));
          }
          return reply;
        };
  }

  private void takeOverOncePublished(Runnable meanwhile) {
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    cluster
        .first()
        .before(
            JobCatalogCommand.Finish.class,
            () -> {
              meanwhile.run();
              cluster.declareDead(cluster.first());
              other.tick();
            });
  }

  @Test
  void aJobThatIsPublishingCannotBeCancelled() {
    cluster
        .first()
        .before(
            JobCatalogCommand.Finish.class,
            () -> assertThat(admin.error(cancelOfRunningJob())).startsWith("55000"));
    for (int sending = 0; sending < 2; sending++) {
      assertThat(run("SET job_key = 'k'; " + EXPORT)).isEqualTo("COPY 1000");
    }
    assertThat(duckDb(SUMMARY)).isEqualTo(ALL_OF_T);
  }

  @Test
  void theKeyOfAJobThatIsCancelledAtTheLastMomentSaysSo() throws IOException {
    cluster.first().before(JobCatalogCommand.StartPublishing.class, this::cancelRunningJob);
    for (int sending = 0; sending < 2; sending++) {
      assertThat(error("SET job_key = 'k'; " + EXPORT)).startsWith("57014");
    }
    assertThat(namesIn("out")).isEmpty();
  }

  @Test
  void aJobThatIsCancelledInTimePublishesNothing() {
    InMemoryTestCluster.PausePoint running = new InMemoryTestCluster.PausePoint();
    beforeEachTask(_ -> running.stay());
    try (running) {
      var reply = client.start(at(EXPORT));
      running.awaitArrival();
      cancelRunningJob();
      InMemoryTestCluster.eventually(
          () -> {
            cluster.first().tick();
            return reply.isDone();
          });
      assertThat(SessionTestClient.errorOf(reply)).startsWith("57014");
    }
    assertThat(lake.resolve("out/_SUCCESS")).doesNotExist();
  }

  private void cancelRunningJob() {
    admin.run(cancelOfRunningJob());
  }

  private String cancelOfRunningJob() {
    return "CANCEL JOB " + admin.run("SELECT id FROM system.jobs WHERE state = 'running'");
  }

  @Test
  void aJobWithAKeyIsFinishedByTheCoordinatorThatTakesItOver() throws IOException {
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    cluster
        .first()
        .before(
            JobCatalogCommand.Finish.class,
            () -> {
              cluster.declareDead(cluster.first());
              other.tick();
              assertThat(other.connect("ann").run(at("SET job_key = 'k'; " + EXPORT)))
                  .isEqualTo("COPY 1000");
            });
    List<Task> tasks = recordTasks();
    assertThat(run("SET job_key = 'k'; " + EXPORT)).isEqualTo("COPY 1000");
    assertThat(tasks).hasSize(4);
    assertThat(namesIn("out")).hasSize(5);
    assertThat(duckDb(SUMMARY)).isEqualTo(ALL_OF_T);
  }
}
