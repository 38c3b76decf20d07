package io.stowage.acceptance.fuzz;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.stowage.acceptance.fuzz.check.DuckDbTestOracle;
import io.stowage.acceptance.fuzz.check.SecondLayoutVerifier;
import io.stowage.acceptance.fuzz.check.TableManifestVerifier;
import io.stowage.acceptance.fuzz.generate.RandomJob;
import io.stowage.acceptance.fuzz.generate.RandomLayoutClauses;
import io.stowage.acceptance.fuzz.generate.RandomRowChanges;
import io.stowage.acceptance.fuzz.generate.RandomTable;
import io.stowage.acceptance.fuzz.generate.SeededRandom;
import io.stowage.acceptance.fuzz.generate.TypeFamily;
import io.stowage.acceptance.fuzz.testbed.CatalogBackedTables;
import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.catalog.table.RangeGrowthPolicy;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Runs one seed of random jobs over tables whose second layouts and files keep changing. Before
 * each job, random statements add, change and delete rows, add, refresh and drop second layouts,
 * compact files, split partitions, rename, drop and add columns, and replace tables. All of them go
 * through the real coordinator and catalog, and every file of the table and of its layouts is
 * checked after each.
 */
final class SecondLayoutFuzzScenario {
  private static final List<String> TABLES = List.of("t0", "t1", "t2");
  private static final int MOST_LAYOUTS = 3;
  private static final int MOST_ROWS = 2500;

  private final SeededRandom random;
  private final FuzzClusterTestbed testbed;
  private final CatalogBackedTables tables;
  private final DuckDbTestOracle oracle;
  private final FuzzCoverageCounts coverage;
  private final StoredJoinFuzzSteps storedJoins;

  /** For each table, an endless supply of its lines of CSV, or none. */
  private final Map<String, Iterator<String>> lines = new HashMap<>();

  /** For each table, the present names of the columns in those lines. */
  private final Map<String, List<String>> lineColumns = new HashMap<>();

  private final Set<String> withChangedRows = new HashSet<>();
  private final List<String> statements = new ArrayList<>();

  private SecondLayoutFuzzScenario(
      SeededRandom random,
      FuzzClusterTestbed testbed,
      CatalogBackedTables tables,
      DuckDbTestOracle oracle,
      FuzzCoverageCounts coverage) {
    this.random = random;
    this.testbed = testbed;
    this.tables = tables;
    this.oracle = oracle;
    this.coverage = coverage;
    this.storedJoins = new StoredJoinFuzzSteps(random, testbed, oracle);
  }

  static void run(
      long seed,
      boolean withStoredJoins,
      Path folder,
      DuckDbDatabase database,
      FuzzCoverageCounts coverage)
      throws IOException, SQLException, InterruptedException {
    SeededRandom random = new SeededRandom(seed);
    int memory = random.oneOf(32 << 10, 256 << 10, 4 << 20, 256 << 20);
    try (FuzzClusterTestbed testbed =
            new FuzzClusterTestbed(
                folder, random.oneOf(2, 3, 4, 4, 5, 7), random.oneOf(1, 1, 2), memory);
        CatalogBackedTables tables = new CatalogBackedTables(testbed);
        DuckDbTestOracle oracle = new DuckDbTestOracle(database)) {
      new SecondLayoutFuzzScenario(random, testbed, tables, oracle, coverage).run(withStoredJoins);
    }
  }

  private void run(boolean withStoredJoins) throws IOException, InterruptedException {
    try {
      TypeFamily common = random.among(List.of(TypeFamily.values()));
      for (String name : TABLES) {
        create(name, RandomTable.draw(random, common));
        addLayout(name);
      }
      for (int i = 0; i < LayoutFuzzScenario.JOBS; i++) {
        for (int changes = random.between(0, 3); changes > 0; changes--) {
          change(random.among(TABLES));
        }
        if (withStoredJoins) {
          TABLES.forEach(this::changeStoredJoin);
        }
        runJob(
            RandomJob.draw(
                random, TABLES.stream().map(this::table).toList(), "out" + i, oracle::count));
        coverage.countJob();
      }
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s%nafter these statements:%n%s".formatted(e, String.join("\n", statements)), e);
    }
  }

  private void create(String name, RandomTable table) throws IOException {
    String columns =
        table.fields().stream()
            .map(field -> field.name() + " " + field.type())
            .collect(joining(", "));
    oracle.create(name, table.fields());
    write(
        name,
        "CREATE TABLE %s (%s) %s"
            .formatted(name, columns, RandomLayoutClauses.forTable(random, table.fields())));
    List<String> csv = String.join("", table.loads()).lines().toList();
    lines.put(name, Iterators.cycle(csv));
    lineColumns.put(name, new ArrayList<>(table.fields().stream().map(Field::name).toList()));
    for (int load = random.between(1, 3); load > 0; load--) {
      load(name, csv.size() / 4);
    }
  }

  private void change(String name) throws IOException {
    List<SecondLayout> layouts = ordinaryLayoutsOf(name);
    String layout = layouts.isEmpty() ? "" : " LAYOUT " + random.among(layouts).name();
    String alter = "ALTER TABLE " + name;
    switch (random.between(0, 31)) {
      case 0, 1, 2, 3, 4, 5 -> load(name, random.oneOf(1, 1, 2, 5, 30));
      case 6, 7, 8 -> addLayout(name);
      case 9, 10, 11 -> writeIf(!layouts.isEmpty(), name, alter + " REFRESH" + layout);
      case 12 -> writeIf(!layouts.isEmpty(), name, alter + " DROP" + layout);
      case 13, 14 -> compact(name, "");
      case 15, 16 -> {
        for (int day = random.between(0, 4); day > 0; day--) {
          load(name, random.oneOf(2, 5, 30));
          writeIf(!layouts.isEmpty(), name, alter + " REFRESH" + layout);
        }
        compact(name, layout);
      }
      case 20, 21 -> dropAndAddColumn(name);
      case 22 -> renameColumn(name);
      case 30, 31 -> convertColumn(name);
      case 24, 25, 26, 27, 28, 29 -> changeRows(name);
      case 17, 23 -> split(name);
      case 18 ->
          write(name, alter + " SET " + RandomLayoutClauses.forTable(random, table(name).fields()));
      default -> replace(name);
    }
  }

  private List<SecondLayout> ordinaryLayoutsOf(String name) {
    return table(name).secondLayouts().stream().filter(layout -> !layout.isJoin()).toList();
  }

  /** Some stored joins are left stale, so that jobs can show that they do not read those. */
  private void changeStoredJoin(String name) {
    if (random.percent(70)) {
      String partner = random.among(TABLES.stream().filter(other -> !other.equals(name)).toList());
      storedJoins
          .statement(table(name), table(partner), "j" + statements.size())
          .ifPresent(sql -> write(name, sql));
    }
  }

  private void load(String name, int rows) throws IOException {
    String csv =
        Streams.stream(Iterators.limit(Objects.requireNonNull(lines.get(name)), rows))
            .map(line -> line + "\n")
            .collect(joining());
    if (!csv.isEmpty()) {
      statements.add("COPY %s FROM STDIN  -- %d rows".formatted(name, csv.lines().count()));
      String columns = String.join(", ", Objects.requireNonNull(lineColumns.get(name)));
      oracle.copy(name, columns, csv);
      tables.copy(name, columns, csv);
      verify(name);
    }
  }

  /** The column comes back under its old name, but in the last place and without its values. */
  private void dropAndAddColumn(String name) {
    Field field = anyButId(name);
    String fallback =
        random.percent(30)
            ? "NULL"
            : "'" + TypeFamily.of(field.type()).text(random.between(0, 5)) + "'";
    String drop = "DROP COLUMN " + field.name();
    String add = "ADD COLUMN %s %s DEFAULT %s".formatted(field.name(), field.type(), fallback);
    oracle.alter(name, drop);
    oracle.alter(name, add);
    write(name, "ALTER TABLE %s %s, %s".formatted(name, drop, add));
  }

  /** The new type still holds all that later loads bring. */
  private void convertColumn(String name) {
    Field field = anyButId(name);
    TypeFamily family = TypeFamily.of(field.type());
    DataType type = family == TypeFamily.DECIMAL ? field.type() : field.type().keyType();
    String using =
        random.percent(50)
            ? ""
            : " USING coalesce(%s, '%s')"
                .formatted(field.name(), family.text(random.between(0, 5)));
    String action = "ALTER COLUMN %s TYPE %s%s".formatted(field.name(), type, using);
    oracle.alter(name, action);
    write(name, "ALTER TABLE %s %s".formatted(name, action));
  }

  private void renameColumn(String name) {
    String from = anyButId(name).name();
    String to = "renamed" + statements.size();
    String action = "RENAME COLUMN %s TO %s".formatted(from, to);
    Collections.replaceAll(Objects.requireNonNull(lineColumns.get(name)), from, to);
    oracle.alter(name, action);
    write(name, "ALTER TABLE %s %s".formatted(name, action));
  }

  private Field anyButId(String name) {
    return random.among(table(name).fields().stream().skip(1).toList());
  }

  private void changeRows(String name) {
    String sql = RandomRowChanges.draw(random, table(name), random.among(TABLES));
    oracle.change(sql);
    withChangedRows.add(name);
    write(name, sql);
    coverage.add(
        FuzzCoverageCounts.DELETION_VECTORS,
        testbed.manifest(name).files().stream().anyMatch(file -> file.deletedRows() > 0));
  }

  private void addLayout(String name) {
    writeIf(
        table(name).secondLayouts().size() < MOST_LAYOUTS,
        name,
        "ALTER TABLE %s ADD LAYOUT l%d %s"
            .formatted(
                name,
                statements.size(),
                RandomLayoutClauses.forSecondLayout(random, table(name).fields())));
  }

  /** Compacts the table's own files if {@code layout} is empty, and else the layout's. */
  private void compact(String name, String layout) {
    long before = files(name);
    write(name, "ALTER TABLE %s COMPACT%s%s".formatted(name, layout, random.oneOf("", " MINOR")));
    coverage.add(
        layout.isEmpty()
            ? FuzzCoverageCounts.TABLES_COMPACTED
            : FuzzCoverageCounts.LAYOUTS_COMPACTED,
        files(name) < before);
  }

  private void split(String name) {
    if (table(name).layout().partitioning() instanceof TablePartitioning.Partitioned partitioned
        && partitioned.scheme().routing() instanceof Routing.Hash) {
      write(
          name,
          "ALTER TABLE %s SPLIT PARTITION %d"
              .formatted(name, random.between(0, partitioned.scheme().partitions() - 1)));
    } else if (RangeGrowthPolicy.rangesOf(table(name)).isPresent()) {
      long target = 1 + table(name).statistics().rows() / random.oneOf(3, 6, 12);
      write(name, "ALTER TABLE %s SPLIT LARGE PARTITIONS TARGET %d ROWS".formatted(name, target));
    }
  }

  /** Replaces a table by other rows, which must end its layouts. The result has a unique key. */
  private void replace(String name) {
    String query =
        "SELECT DISTINCT ON (id) * FROM %s WHERE id %% 7 <> 3 ORDER BY 1, 2, 3, 4, 5"
            .formatted(name);
    oracle.replace(name, query);
    write(
        name,
        "CREATE OR REPLACE TABLE %s %s AS SELECT * FROM (%s) AS kept"
            .formatted(name, RandomLayoutClauses.forTable(random, table(name).fields()), query));
    addLayout(name);
  }

  /** Runs a job under every planner and adverse conditions, and then as a client would. */
  private void runJob(RandomJob job) throws InterruptedException {
    JdbcResultRows expected = oracle.answer(job.query());
    statements.add(job.statement());
    new DifferentialJobCheck(
            testbed, new AdverseConditionsGenerator(random, testbed), coverage, job, expected)
        .run();
    CatalogBackedTables.QueryResult result = tables.query(job.query());
    DuckDbTestOracle.verify(expected, job.ordered(), result.fields(), result.rows());
    statements.removeLast();

    String target = job.target().orElse("");
    if (TABLES.contains(target)
        && table(target).statistics().rows() + result.rows().size() <= MOST_ROWS) {
      oracle.insert(target, job.query());
      write(target, job.statement());
    }
  }

  private void writeIf(boolean possible, String name, String sql) {
    if (possible) {
      write(name, sql);
    }
  }

  private void write(String name, String sql) {
    statements.add(sql);
    tables.write(name, sql);
    verify(name);
  }

  private void verify(String name) {
    TableManifest manifest = testbed.manifest(name);
    List<Field> fields = manifest.table().fields();
    verifyRows(
        name,
        fields,
        withChangedRows.contains(name)
            ? TableManifestVerifier.verifiedRowsAfterDeleting(manifest, testbed)
            : TableManifestVerifier.verifiedRows(manifest, testbed));
    NamedStoredJoin.allOf(manifest.table()).forEach(storedJoins::verify);
    for (SecondLayout layout : ordinaryLayoutsOf(name)) {
      verifyRows(
          name,
          layout.fields().stream().map(fields::get).toList(),
          SecondLayoutVerifier.verifiedRows(manifest, layout, testbed));
    }
  }

  private void verifyRows(String name, List<Field> fields, List<List<Value>> rows) {
    String columns = fields.stream().map(Field::name).collect(joining(", "));
    DuckDbTestOracle.verify(
        oracle.answer("SELECT %s FROM %s".formatted(columns, name)), false, fields, rows);
  }

  private Table table(String name) {
    return testbed.manifest(name).table();
  }

  private long files(String name) {
    TableManifest manifest = testbed.manifest(name);
    return manifest.files().size()
        + manifest.layouts().values().stream().mapToLong(layout -> layout.files().size()).sum();
  }
}
