package io.stowage.acceptance.fuzz;

import io.stowage.acceptance.fuzz.check.DuckDbTestOracle;
import io.stowage.acceptance.fuzz.check.TableManifestVerifier;
import io.stowage.acceptance.fuzz.generate.RandomStoredJoins;
import io.stowage.acceptance.fuzz.generate.SeededRandom;
import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Adds, refreshes, compacts and drops the stored joins of a {@link SecondLayoutFuzzScenario}. */
record StoredJoinFuzzSteps(
    SeededRandom random, FuzzClusterTestbed testbed, DuckDbTestOracle oracle) {
  private static final int MOST_JOINS_OF_A_TABLE = 2;
  private static final int MOST_ROWS = 4000;

  /** A statement about a stored join of this table, if there is one to make. */
  Optional<String> statement(Table table, Table partner, String newName) {
    List<NamedStoredJoin> joins = NamedStoredJoin.allOf(table).toList();
    String alter = "ALTER TABLE " + table.name();
    if (joins.isEmpty() || (joins.size() < MOST_JOINS_OF_A_TABLE && random.percent(20))) {
      return Optional.of(RandomStoredJoins.draw(random, table, partner))
          .filter(this::isSmall)
          .map(
              joined ->
                  "%s ADD LAYOUT %s %s"
                      .formatted(alter, newName, RandomStoredJoins.definition(random, joined)));
    }
    NamedStoredJoin stored = random.among(joins);
    boolean canRefresh =
        RandomStoredJoins.resolve(stored, tables()).filter(this::isSmall).isPresent();
    String action =
        !canRefresh || random.percent(5) ? "DROP" : random.percent(10) ? "COMPACT" : "REFRESH";
    return Optional.of("%s %s LAYOUT %s".formatted(alter, action, stored.layout().name()));
  }

  /** Checks the files of a stored join against the join itself, unless it is stale. */
  void verify(NamedStoredJoin stored) {
    if (!stored.isCurrent(tables())) {
      return;
    }
    SecondLayout layout = stored.layout();
    JoinedTables joined = RandomStoredJoins.resolve(stored, tables()).orElseThrow();
    String columns =
        layout.fields().stream()
            .map(field -> RandomStoredJoins.column(joined, field))
            .collect(Collectors.joining(", "));
    String where =
        layout.omittedKeys().isEmpty()
            ? ""
            : " WHERE %s IS NOT NULL"
                .formatted(RandomStoredJoins.column(joined, layout.firstKeyField()));
    TableManifest files =
        testbed.manifest(stored.table().name()).part(new TablePart.InLayout(layout.name()));
    DuckDbTestOracle.verify(
        oracle.answer(
            "SELECT %s FROM %s%s".formatted(columns, RandomStoredJoins.from(joined), where)),
        false,
        stored.definition().fields(),
        TableManifestVerifier.verifiedRows(files, testbed));
  }

  private boolean isSmall(JoinedTables joined) {
    return oracle.count(
            "SELECT 1 FROM %s LIMIT %d".formatted(RandomStoredJoins.from(joined), MOST_ROWS))
        < MOST_ROWS;
  }

  private TableLookup tables() {
    return name -> Optional.of(testbed.manifest(name).table());
  }
}
