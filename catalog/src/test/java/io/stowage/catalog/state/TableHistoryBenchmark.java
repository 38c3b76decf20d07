package io.stowage.catalog.state;

import com.google.common.io.CountingOutputStream;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.paging.BytePager;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Measures what the tables' history costs the catalog's state machine. {@code
 * scripts/table-history} runs it, with the number of commits and of files in each.
 */
public final class TableHistoryBenchmark {
  private static final int NAMES = 2_000;
  private static final int WORKERS = 200;
  private static final int LARGE_TABLE_FILES = 100_000;
  private static final int FIELDS = 12;

  private final Random random = new Random(1);
  private final CatalogState state = new CatalogState();
  private final CatalogTestDriver driver;
  private long now = Instant.now().toEpochMilli();
  private long nanosApplying;

  private TableHistoryBenchmark() {
    driver =
        new CatalogTestDriver(
            new Catalog() {
              @Override
              public <R> R call(CatalogRequest<R> request) {
                long start = cpuNanos();
                R reply =
                    switch (request) {
                      case CatalogCommand<R> command ->
                          state
                              .propose(
                                  command,
                                  CommandLog.of(
                                      each ->
                                          Optional.of(state.apply(each, CatalogTime.exactly(now)))))
                              .orElseThrow();
                      case CatalogRead<R> query -> state.read(query);
                    };
                nanosApplying += cpuNanos() - start;
                return reply;
              }
            },
            WORKERS);
  }

  public static void main(String[] arguments) throws IOException {
    var _ = BytePager.startIn(Path.of(System.getProperty("java.io.tmpdir")), 32 << 20);
    new TableHistoryBenchmark().cloneAndRestore();
    for (boolean keeps : List.of(true, false)) {
      new TableHistoryBenchmark()
          .replaceTables(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), keeps);
    }
  }

  private void cloneAndRestore() {
    replace("t", LARGE_TABLE_FILES);
    String past = driver.asOfNow("t");
    for (int i = 0; i < 3; i++) {
      replace("t", LARGE_TABLE_FILES);
    }
    for (SchemaCommand command :
        List.of(
            new SchemaCommand.CloneTable("c", "t", false, false),
            new SchemaCommand.RestoreTable("t", past, false),
            new SchemaCommand.DropObjects(ObjectKind.TABLE, List.of("t"), false, false),
            new SchemaCommand.UndropTable("t"))) {
      long start = System.nanoTime();
      driver.run(command);
      System.out.printf(
          "%s of %,d files: %d ms%n",
          command.getClass().getSimpleName(),
          LARGE_TABLE_FILES,
          (System.nanoTime() - start) / 1_000_000);
    }
  }

  private void replaceTables(int commits, int files, boolean keeps) throws IOException {
    for (int i = 0; i < NAMES; i++) {
      replace("output_" + i, files);
      if (!keeps) {
        driver.run(new SchemaCommand.SetRetention("output_" + i, OptionalLong.of(0), false));
      }
    }
    nanosApplying = 0;
    for (int i = 0; i < commits; i++) {
      replace("output_" + random.nextInt(1 + random.nextInt(NAMES)), files);
    }
    System.gc();
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    long start = cpuNanos();
    var snapshot = new CountingOutputStream(OutputStream.nullOutputStream());
    state.image().writeTo(snapshot);
    System.out.printf(
        "%s history: %d microseconds a job, %d MB of heap, a snapshot of %d MB in %d ms%n",
        keeps ? "With" : "Without",
        nanosApplying / commits / 1000,
        heap >> 20,
        snapshot.getCount() >> 20,
        (cpuNanos() - start) / 1_000_000);
    now += Duration.ofDays(1).toMillis();
    nanosApplying = 0;
    while (driver.catalog.call(new CatalogQuery.ReadHistoryStatus()).keptVersions() > 0) {
      driver.catalog.call(new HistoryCatalogCommand.ExpireHistory());
    }
    System.out.printf("  expiry: %d microseconds a job%n", nanosApplying / commits / 1000);
  }

  private void replace(String table, int count) {
    now += Duration.ofHours(1).toMillis() / 100_000;
    CatalogTestDriver.RunningJob job = driver.start(table);
    int first = random.nextInt(WORKERS);
    List<DataFile> files =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    new DataFile(
                        new FileId(job.attempt(), i, 0),
                        RoutingInterval.ALL,
                        0,
                        1 + random.nextInt(1 << 20),
                        random.nextInt(1 << 25),
                        random.nextInt(),
                        IntStream.of(0, 1, 50)
                            .mapToObj(step -> CatalogTestDriver.w((first + i + step) % WORKERS))
                            .toList()))
            .toList();
    driver.commit(
        job,
        new TableChange.Replace(
            new TableChange.TableContents(
                IntStream.range(0, FIELDS)
                    .mapToObj(i -> new Field("column_" + i, DataType.BIGINT))
                    .toList(),
                new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
                List.of(),
                IntStream.range(0, FIELDS)
                    .mapToObj(
                        _ -> CatalogTestDriver.statistics(0, random.nextInt(1 << 30)).getFirst())
                    .toList(),
                files)));
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
