package io.stowage.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.generate.SeededRandom;
import io.stowage.acceptance.fuzz.testbed.CatalogBackedTables;
import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.type.Value;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs one seed of reads of a table that was made with ORDER BY, between random deletions and
 * compactions. Its partitions are large enough for their scans to be split. They have several
 * files, as those of a writer that was short of memory have.
 */
final class OrderedTableFuzzScenario {
  static final String SEVERAL_FILES = "split scans of an ordered partition of several files";

  private final SeededRandom random;
  private final FuzzClusterTestbed testbed;
  private final CatalogBackedTables tables;
  private final FuzzCoverageCounts coverage;
  private final List<String> statements = new ArrayList<>();

  /** The table's column {@code n} counts its rows from 1, and these are the ones still there. */
  private final BitSet live = new BitSet();

  private OrderedTableFuzzScenario(
      SeededRandom random,
      FuzzClusterTestbed testbed,
      CatalogBackedTables tables,
      FuzzCoverageCounts coverage) {
    this.random = random;
    this.testbed = testbed;
    this.tables = tables;
    this.coverage = coverage;
  }

  static void run(long seed, Path folder, FuzzCoverageCounts coverage) {
    SeededRandom random = new SeededRandom(seed);
    try (FuzzClusterTestbed testbed =
            new FuzzClusterTestbed(folder, random.between(2, 4), random.between(2, 4), 256 << 20);
        CatalogBackedTables tables = new CatalogBackedTables(testbed)) {
      new OrderedTableFuzzScenario(random, testbed, tables, coverage).run();
    }
  }

  private void run() {
    int rows = random.between(600_000, 1_300_000);
    live.set(1, rows + 1);
    String layout =
        random.oneOf(
            "UNPARTITIONED PARTITIONS 1",
            "PARTITIONED BY RANGE (at) BOUNDS ('2024-01-02', '2024-02-01')");
    testbed.endFilesAt(random.between(100_000, rows - 10_000));
    write(
        """
        CREATE TABLE t %s AS SELECT i AS n, timestamp '2024-01-01' + i * interval '1 second' AS at
        FROM generate_series(1, %d) g(i) ORDER BY at"""
            .formatted(layout, rows));
    for (int job = 0; job < LayoutFuzzScenario.JOBS; job++) {
      read();
      coverage.countJob();
      switch (random.between(0, 7)) {
        case 0, 1, 2 -> delete(random.between(1, rows));
        case 3 -> compact();
        default -> {}
      }
    }
  }

  private void delete(int from) {
    int to = from + random.oneOf(10, 5000, 150_000);
    int step = random.oneOf(1, 2, 7);
    write("DELETE FROM t WHERE n BETWEEN %d AND %d AND n %% %d = 0".formatted(from, to, step));
    IntStream.rangeClosed(from, to).filter(n -> n % step == 0).forEach(live::clear);
  }

  private void compact() {
    List<DataFile> before = files();
    write("ALTER TABLE t COMPACT" + random.oneOf("", " MINOR"));
    coverage.add(FuzzCoverageCounts.TABLES_COMPACTED, !ids(files()).equals(ids(before)));
  }

  private void read() {
    int step = random.between(50, 500);
    String query = "SELECT n FROM t WHERE n %% %d = 0".formatted(step);
    List<Value> expected =
        live.stream().filter(n -> n % step == 0).<Value>mapToObj(Value.Whole::new).toList();
    List<Value> actual = tables.query(query).rows().stream().map(List::getFirst).toList();

    assertThat(actual.equals(expected))
        .as("%s gives its rows in order, after:%n%s", query, String.join("\n", statements))
        .isTrue();
    coverage.add(
        SEVERAL_FILES,
        files().stream().collect(Collectors.groupingBy(DataFile::interval)).values().stream()
            .anyMatch(
                own -> own.size() > 1 && own.stream().mapToLong(DataFile::rows).sum() > 700_000));
  }

  private void write(String sql) {
    statements.add(sql);
    tables.write("t", sql);
  }

  private List<DataFile> files() {
    return testbed.manifest("t").files();
  }

  private static List<FileId> ids(List<DataFile> files) {
    return files.stream().map(DataFile::id).toList();
  }
}
