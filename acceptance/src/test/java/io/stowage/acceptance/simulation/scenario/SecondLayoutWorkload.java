package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.catalog.SimulatedCatalogGroup;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.error.SqlState;
import io.stowage.model.table.TableVersionAssumption;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Two more clients beside those of the {@link SimulationWorkload}. One adds, refreshes and drops
 * second layouts and compacts files, while the others insert rows and split the same tables. The
 * other sends queries that those layouts serve.
 *
 * <p>The reader also keeps dropping or replacing the table {@code scratch}, each time with a new
 * batch number. It alone changes that table's rows, so it knows exactly what each query must
 * return, and a layout that outlived its table would show an older batch.
 */
final class SecondLayoutWorkload {

  private static final SequencedMap<String, String> LAYOUTS = new LinkedHashMap<>();

  static {
    LAYOUTS.put("by_key", "PARTITIONED BY HASH (k) SORTED BY (k)");
    LAYOUTS.put("by_batch", "(v, k, batch) PARTITIONED BY HASH (batch) SORTED BY (batch, k)");
    LAYOUTS.put("by_value", "PARTITIONED BY RANGE (v DESC) BOUNDS (20, 10) SORTED BY (v DESC)");
  }

  /**
   * Each gives the same rows as the main workload's digest, and is served by one of the layouts.
   */
  private static final List<String> QUERIES =
      List.of(
          "SELECT batch, count(*), CAST(sum(e.v * w.v) AS BIGINT) FROM %1$s e JOIN weights w ON e.k = w.k GROUP BY batch",
          "SELECT batch, count(DISTINCT k), CAST(sum(v * k * k) AS BIGINT) FROM %1$s GROUP BY batch",
          "SELECT batch, count(*), CAST(sum(v * k * k * place) AS BIGINT) FROM (SELECT *, row_number() OVER (PARTITION BY v, k) AS place FROM %1$s) AS ranked GROUP BY batch");

  /**
   * The errors of a statement whose table or layout is not there, or is there already. They are
   * allowed on {@code scratch}, which another client drops and replaces. On {@code entries}, only a
   * name that is added twice is.
   */
  private static final Set<SqlState> LOST_RACES =
      EnumSet.of(SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_OBJECT, SqlState.DUPLICATE_OBJECT);

  /** A layout that lacks too large a share of the rows is not read. */
  private static final int BATCHES_IN_LAYOUTS = 8;

  private static final int LAGGING_READS = 18;

  private final SimulationEventLoop simulation;
  private final SimulatedCatalogGroup catalog;
  private final SimulationWorkload workload;

  /** The batch in {@code scratch}, or empty while it is dropped. */
  private OptionalLong scratchBatch = OptionalLong.empty();

  private long scratchBatches;

  SecondLayoutWorkload(
      SimulationEventLoop simulation, SimulatedCatalogGroup catalog, SimulationWorkload workload) {
    this.catalog = catalog;
    this.simulation = simulation;
    this.workload = workload;
  }

  /** Gives the tables several files and a layout, so that the first steps have work to do. */
  void prepare(SimulatedSqlClient client) throws InterruptedException {
    workload.insert(client);
    workload.insert(client);
    recreateScratch(client);
    addLayout(client, "entries");
    addLayout(client, "scratch");
    workload.insert(client);
  }

  /**
   * Stores the join of the first query, which each INSERT into {@code entries} and each split of
   * either table makes stale.
   */
  void addStoredJoin(SimulatedSqlClient client) throws InterruptedException {
    alter(
        client,
        "entries",
        "ADD LAYOUT weighted JOIN weights USING (k) PARTITIONED BY HASH (batch)");
  }

  /** Refreshes the layouts that a plan reads. Other clients may have dropped them meanwhile. */
  void refreshLayoutsOf(JobReadWriteSet plan, SimulatedSqlClient client)
      throws InterruptedException {
    for (TableVersionAssumption read : plan.assumptions()) {
      for (String layout : read.secondLayouts().keySet()) {
        client.write(
            "ALTER TABLE %s REFRESH LAYOUT %s".formatted(read.table(), layout), LOST_RACES);
      }
    }
  }

  /** Leaves the queries only second layouts to use, and sends each just after an INSERT. */
  void readWhileLagging(SimulatedSqlClient client, Runnable afterStep) throws InterruptedException {
    alter(client, "entries", "SET UNPARTITIONED PARTITIONS 3");
    alter(client, "weights", "SET PARTITIONED BY HASH (k) SORTED BY (k)");
    for (int i = 0; i < BATCHES_IN_LAYOUTS; i++) {
      workload.insert(client);
      afterStep.run();
    }
    for (var layout : LAYOUTS.entrySet()) {
      alter(client, "entries", "ADD LAYOUT %s %s".formatted(layout.getKey(), layout.getValue()));
      afterStep.run();
    }
    for (int i = 0; i < LAGGING_READS; i++) {
      workload.insert(client);
      workload.query(client, QUERIES.get(i % QUERIES.size()).formatted("entries"));
      afterStep.run();
    }
  }

  void maintain(SimulatedSqlClient client) throws InterruptedException {
    String table = simulation.chance(0.75) ? "entries" : "scratch";
    List<String> existing =
        catalog.peek(new CatalogQuery.ListSecondLayouts(Optional.of(table))).stream()
            .map(summary -> summary.layout().name())
            .toList();
    if (existing.isEmpty()) {
      addLayout(client, table);
      return;
    }
    String layout = "LAYOUT " + simulation.anyOf(existing);
    switch (simulation.random().nextInt(10)) {
      case 0, 1 -> addLayout(client, table);
      case 2, 3, 4 -> alter(client, table, "REFRESH " + layout);
      case 5 -> alter(client, table, "DROP " + layout);
      case 6, 7 -> alter(client, table, "COMPACT " + layout);
      default -> alter(client, table, "COMPACT");
    }
  }

  void read(SimulatedSqlClient client) throws InterruptedException {
    switch (simulation.random().nextInt(8)) {
      case 0, 1 -> workload.insert(client);
      case 2 -> recreateScratch(client);
      case 3 -> queryScratch(client);
      default -> workload.query(client, simulation.anyOf(QUERIES).formatted("entries"));
    }
  }

  /** After the faults, every query must succeed and be right, whichever layouts are left. */
  void verify(SimulatedSqlClient client) throws InterruptedException {
    for (String query : QUERIES) {
      workload.verify(client, query.formatted("entries"));
    }
    queryScratch(client);
  }

  private void addLayout(SimulatedSqlClient client, String table) throws InterruptedException {
    String name = simulation.anyOf(List.copyOf(LAYOUTS.keySet()));
    alter(client, table, "ADD LAYOUT %s %s".formatted(name, LAYOUTS.get(name)));
  }

  private static void alter(SimulatedSqlClient client, String table, String action)
      throws InterruptedException {
    Set<SqlState> allowed =
        table.equals("scratch")
            ? LOST_RACES
            : action.startsWith("ADD") ? Set.of(SqlState.DUPLICATE_OBJECT) : Set.of();
    client.write("ALTER TABLE %s %s".formatted(table, action), allowed);
  }

  private void recreateScratch(SimulatedSqlClient client) throws InterruptedException {
    if (simulation.chance(0.5) && client.write("DROP TABLE IF EXISTS scratch")) {
      scratchBatch = OptionalLong.empty();
    }
    long batch = ++scratchBatches;
    if (client.write(
        "CREATE OR REPLACE TABLE scratch (batch, k, v) UNPARTITIONED PARTITIONS 3 AS "
            + SimulationWorkload.rowsOfBatch(batch))) {
      scratchBatch = OptionalLong.of(batch);
    }
  }

  private void queryScratch(SimulatedSqlClient client) throws InterruptedException {
    if (scratchBatch.isPresent()
        && client.ask(simulation.anyOf(QUERIES).formatted("scratch"))
            instanceof SimulatedClientAnswer.Done(List<List<Long>> rows)) {
      simulation.check(
          rows.equals(List.of(SimulationWorkload.digestOf(scratchBatch.getAsLong()))),
          "a wrong answer from a replaced table",
          rows);
    }
  }
}
