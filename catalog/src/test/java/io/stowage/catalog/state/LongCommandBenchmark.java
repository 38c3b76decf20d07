package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Prints the processor time for which single commands hold the catalog, in several rounds: those on
 * a table of 600 slices and many days, and a COMMIT of many tables. The arguments are the days and
 * the tables.
 */
public final class LongCommandBenchmark {
  private static final int SLICES = 600;
  private static final int ROUNDS = 3;
  private static final Scheme SCHEME = Scheme.hash(List.of(DataType.BIGINT), SLICES);
  private static final Layout BY_DAY =
      new Layout(
          new TablePartitioning.Partitioned(SCHEME, List.of(0), SCHEME),
          List.of(),
          Optional.of(
              new Subpartitioning(
                  List.of(0), Subpartitioning.placeholder(1, DataType.BIGINT), "$1", false)));

  private final CatalogTestDriver driver =
      new CatalogTestDriver(new InMemoryCatalog(InstantSource.system()), SLICES);

  private LongCommandBenchmark() {}

  public static void main(String[] arguments) {
    for (int round = 0; round < ROUNDS; round++) {
      var benchmark = new LongCommandBenchmark();
      benchmark.changeTableOfDays(Integer.parseInt(arguments[0]));
      benchmark.commitTables(Integer.parseInt(arguments[1]));
      System.out.println();
    }
  }

  private void changeTableOfDays(int days) {
    driver.commit(
        driver.start("t"), new TableChange.Create(CatalogTestDriver.contents(BY_DAY, List.of())));
    for (int day = 0; day < days; day++) {
      appendOf(day).run();
    }
    time("INSERT", appendOf(days));
    time("Begin", () -> driver.cancel(driver.start("u", "t").job()));
    time("DROP", () -> driver.commit(driver.start("t"), new TableChange.Drop()));
    time("UNDROP", () -> driver.run(new SchemaCommand.UndropTable("t")));
    String full = driver.asOfNow("t");
    time("TRUNCATE", () -> driver.commit(driver.start("t"), new TableChange.Truncate()));
    time("RESTORE", () -> driver.run(new SchemaCommand.RestoreTable("t", full, false)));
    time("PURGE", () -> driver.run(new SchemaCommand.PurgeTables(List.of("t"), false, false)));
  }

  private Runnable appendOf(int day) {
    CatalogTestDriver.RunningJob job = driver.start("t");
    List<DataFile> files =
        IntStream.range(0, SLICES)
            .mapToObj(
                i ->
                    CatalogTestDriver.file(
                            job,
                            i,
                            SCHEME.interval(i),
                            w(i),
                            w((i + 1) % SLICES),
                            w((i + 7) % SLICES))
                        .inSubpartition(Optional.of(new Value.Whole(day))))
            .toList();
    var append =
        new TableChange.Append(
            driver.table("t").layoutVersion(),
            BY_DAY,
            List.of(),
            CatalogTestDriver.statistics(0, 9),
            files);
    return () -> driver.commit(job, append);
  }

  private void commitTables(int tables) {
    IntStream.range(0, tables).forEach(table -> driver.write("t" + table, w(0), w(1), w(2)));
    long transaction =
        driver.catalog.call(new WorkspaceCommand.OpenWorkspace("many", driver.coordinator));
    driver.scope = Optional.of(new SessionScope(0, transaction));
    IntStream.range(0, tables).forEach(table -> driver.write("t" + table, w(0), w(1), w(2)));
    time("COMMIT", () -> driver.run(new SchemaCommand.CommitTransaction()));
  }

  private static void time(String name, Runnable command) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    command.run();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    System.out.printf("%s %d ms  ", name, TimeUnit.NANOSECONDS.toMillis(nanos));
  }
}
