package io.stowage.acceptance.fuzz;

import static java.util.stream.Collectors.joining;

import io.stowage.acceptance.fuzz.check.DuckDbTestOracle;
import io.stowage.acceptance.fuzz.check.TableManifestVerifier;
import io.stowage.acceptance.fuzz.generate.RandomJob;
import io.stowage.acceptance.fuzz.generate.RandomLayoutClauses;
import io.stowage.acceptance.fuzz.generate.RandomTable;
import io.stowage.acceptance.fuzz.generate.SeededRandom;
import io.stowage.acceptance.fuzz.generate.TypeFamily;
import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.acceptance.fuzz.testbed.TestbedTableLoader;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.catalog.job.TableChange;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.Value;
import io.stowage.worker.replica.ComputedCopyMode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs one seed: starts a cluster, loads random tables, and checks random jobs that read those
 * tables and each other's outputs.
 */
final class LayoutFuzzScenario {
  static final int JOBS = 20;
  private static final int TABLES = 4;
  private static final int MOST_ROWS_KEPT = 2500;

  /** In every other run of so many seeds, holders compute every copy that they can. */
  static final int SEEDS_PER_COPY_MODE = 200;

  private final SeededRandom random;
  private final FuzzClusterTestbed testbed;
  private final DuckDbTestOracle oracle;
  private final FuzzCoverageCounts coverage;

  private LayoutFuzzScenario(
      SeededRandom random,
      FuzzClusterTestbed testbed,
      DuckDbTestOracle oracle,
      FuzzCoverageCounts coverage) {
    this.random = random;
    this.testbed = testbed;
    this.oracle = oracle;
    this.coverage = coverage;
  }

  static void run(long seed, Path folder, DuckDbDatabase database, FuzzCoverageCounts coverage)
      throws IOException, SQLException, InterruptedException {
    SeededRandom random = new SeededRandom(seed);
    int memory = random.oneOf(8 << 10, 32 << 10, 256 << 10, 4 << 20, 256 << 20);
    try (FuzzClusterTestbed testbed =
            new FuzzClusterTestbed(
                folder,
                random.oneOf(2, 3, 3, 4, 4, 5, 7),
                random.oneOf(1, 1, 2),
                memory,
                seed / SEEDS_PER_COPY_MODE % 2 == 1
                    ? ComputedCopyMode.ALWAYS
                    : ComputedCopyMode.AUTO);
        DuckDbTestOracle oracle = new DuckDbTestOracle(database)) {
      new LayoutFuzzScenario(random, testbed, oracle, coverage).run();
    }
  }

  private void run() throws IOException, InterruptedException {
    TypeFamily common = random.among(List.of(TypeFamily.values()));
    for (int i = 0; i < TABLES; i++) {
      if (i == TABLES / 2 && random.percent(15)) {
        testbed.doubleSlices();
      }
      load("t" + i, RandomTable.draw(random, common));
    }
    for (int i = 0; i < JOBS; i++) {
      List<Table> tables = inputs();
      RandomJob job = RandomJob.draw(random, tables, "out" + i, oracle::count);
      long computedBefore = testbed.computedCopyBytes();
      try {
        DifferentialJobCheck check =
            new DifferentialJobCheck(
                testbed,
                new AdverseConditionsGenerator(random, testbed),
                coverage,
                job,
                oracle.answer(job.query()));
        random.among(check.run()).written().ifPresent(contents -> keep(job, contents));
        coverage.add(
            FuzzCoverageCounts.COMPUTED_COPIES, testbed.computedCopyBytes() > computedBefore);
        coverage.countJob();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "job %d: %s%n%s%n%s"
                .formatted(i, e.getMessage(), job.statement(), describe(tables, job)),
            e);
      }
    }
  }

  private void load(String name, RandomTable table) throws IOException, InterruptedException {
    TestbedTableLoader loader = new TestbedTableLoader(testbed);
    loader.create(name, table.fields(), RandomLayoutClauses.forTable(random, table.fields()));
    oracle.create(name, table.fields());
    for (String csv : table.loads()) {
      if (!csv.isEmpty()) {
        loader.copy(name, csv, random.among(testbed.workers()));
        oracle.copy(name, table.fields().stream().map(Field::name).collect(joining(", ")), csv);
      }
    }
    loader.declareUnique(name, table.uniqueKeys());
    for (List<Value> row :
        random.some(
            TableManifestVerifier.verifiedRows(testbed.manifest(name), testbed),
            random.oneOf(0, 0, 1, 2))) {
      loader.split(name, row);
    }
    verifyContents(name);
  }

  private void verifyContents(String name) {
    TableManifest manifest = testbed.manifest(name);
    DuckDbTestOracle.verify(
        oracle.answer("SELECT * FROM " + name),
        false,
        manifest.table().fields(),
        TableManifestVerifier.verifiedRows(manifest, testbed));
  }

  /**
   * The tables that the next job may read. Loaded tables are listed twice, because the outputs of
   * jobs soon have few rows.
   */
  private List<Table> inputs() {
    List<Table> tables = testbed.manifests().values().stream().map(TableManifest::table).toList();
    return Stream.of(
            tables.subList(0, TABLES),
            tables.subList(0, TABLES),
            tables.subList(TABLES, tables.size()))
        .flatMap(List::stream)
        .toList();
  }

  private void keep(RandomJob job, TableChange.TableContents contents) {
    String name = job.target().orElseThrow();
    long rows = contents.files().stream().mapToLong(DataFile::rows).sum();
    if (rows > MOST_ROWS_KEPT || (rows == 0 && random.percent(80))) {
      return;
    }
    if (testbed.manifests().containsKey(name)) {
      new TestbedTableLoader(testbed).append(name, contents);
    } else {
      testbed.publish(testbed.after(name, new TableChange.Create(contents)));
      oracle.create(name, contents.fields());
    }
    oracle.insert(name, job.query());
    verifyContents(name);
  }

  private static String describe(List<Table> tables, RandomJob job) {
    return tables.stream()
        .distinct()
        .filter(table -> job.statement().contains(table.name()))
        .map(
            table ->
                "%s (%s) %s, %d rows, unique %s"
                    .formatted(
                        table.name(),
                        table.fields().stream()
                            .map(field -> field.name() + " " + field.type())
                            .collect(joining(", ")),
                        PlanPrinter.layout(table.layout(), table.fields()),
                        table.statistics().rows(),
                        table.uniqueKeys()))
        .collect(joining("\n"));
  }
}
