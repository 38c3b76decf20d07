package io.stowage.acceptance.fuzz;

import static java.util.stream.Collectors.joining;

import io.stowage.acceptance.fuzz.check.Oracle;
import io.stowage.acceptance.fuzz.check.Records;
import io.stowage.acceptance.fuzz.generate.Dice;
import io.stowage.acceptance.fuzz.generate.Family;
import io.stowage.acceptance.fuzz.generate.RandomJob;
import io.stowage.acceptance.fuzz.generate.RandomLayout;
import io.stowage.acceptance.fuzz.generate.RandomTable;
import io.stowage.acceptance.fuzz.testbed.Loading;
import io.stowage.acceptance.fuzz.testbed.Testbed;
import io.stowage.bench.reference.DuckDb;
import io.stowage.catalog.job.Change;
import io.stowage.model.notation.Notation;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs one seed: starts a cluster, loads random tables, and checks random jobs that read those
 * tables and each other's outputs.
 */
final class Scenario {
  static final int JOBS = 20;
  private static final int TABLES = 4;
  private static final int MOST_ROWS_KEPT = 2500;

  private final Dice dice;
  private final Testbed testbed;
  private final Oracle oracle;
  private final Tally tally;

  private Scenario(Dice dice, Testbed testbed, Oracle oracle, Tally tally) {
    this.dice = dice;
    this.testbed = testbed;
    this.oracle = oracle;
    this.tally = tally;
  }

  static void run(long seed, Path folder, DuckDb database, Tally tally)
      throws IOException, SQLException, InterruptedException {
    Dice dice = new Dice(seed);
    int memory = dice.oneOf(8 << 10, 32 << 10, 256 << 10, 4 << 20, 256 << 20);
    try (Testbed testbed =
            new Testbed(folder, dice.oneOf(2, 3, 3, 4, 4, 5, 7), dice.oneOf(1, 1, 2), memory);
        Oracle oracle = new Oracle(database)) {
      new Scenario(dice, testbed, oracle, tally).run();
    }
  }

  private void run() throws IOException, InterruptedException {
    Family common = dice.among(List.of(Family.values()));
    for (int i = 0; i < TABLES; i++) {
      if (i == TABLES / 2 && dice.percent(15)) {
        testbed.doubleSlices();
      }
      load("t" + i, RandomTable.draw(dice, common));
    }
    for (int i = 0; i < JOBS; i++) {
      List<Table> tables = inputs();
      RandomJob job = RandomJob.draw(dice, tables, "out" + i, oracle::count);
      try {
        Trial trial =
            new Trial(
                testbed, new Adversity(dice, testbed), tally, job, oracle.answer(job.query()));
        dice.among(trial.run()).written().ifPresent(contents -> keep(job, contents));
        tally.countJob();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "job %d: %s%n%s%n%s"
                .formatted(i, e.getMessage(), job.statement(), describe(tables, job)),
            e);
      }
    }
  }

  private void load(String name, RandomTable table) throws IOException, InterruptedException {
    Loading loading = new Loading(testbed);
    loading.create(name, table.fields(), RandomLayout.forTable(dice, table.fields()));
    oracle.create(name, table.fields());
    for (String csv : table.loads()) {
      if (!csv.isEmpty()) {
        loading.copy(name, csv, dice.among(testbed.workers()));
        oracle.copy(name, csv);
      }
    }
    loading.declareUnique(name, table.uniqueKeys());
    for (List<Value> row :
        dice.some(Records.verifiedRows(testbed.manifest(name), testbed), dice.oneOf(0, 0, 1, 2))) {
      loading.split(name, row);
    }
    verifyContents(name);
  }

  private void verifyContents(String name) {
    Manifest manifest = testbed.manifest(name);
    Oracle.verify(
        oracle.answer("SELECT * FROM " + name),
        false,
        manifest.table().fields(),
        Records.verifiedRows(manifest, testbed));
  }

  /**
   * The tables that the next job may read. Loaded tables are listed twice, because the outputs of
   * jobs soon have few rows.
   */
  private List<Table> inputs() {
    List<Table> tables = testbed.manifests().values().stream().map(Manifest::table).toList();
    return Stream.of(
            tables.subList(0, TABLES),
            tables.subList(0, TABLES),
            tables.subList(TABLES, tables.size()))
        .flatMap(List::stream)
        .toList();
  }

  private void keep(RandomJob job, Change.Contents contents) {
    String name = job.target().orElseThrow();
    long rows = contents.files().stream().mapToLong(DataFile::rows).sum();
    if (rows > MOST_ROWS_KEPT || (rows == 0 && dice.percent(80))) {
      return;
    }
    if (testbed.manifests().containsKey(name)) {
      new Loading(testbed).append(name, contents);
    } else {
      testbed.publish(testbed.after(name, new Change.Create(contents)));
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
                        Notation.layout(table.layout(), table.fields()),
                        table.statistics().rows(),
                        table.uniqueKeys()))
        .collect(joining("\n"));
  }
}
