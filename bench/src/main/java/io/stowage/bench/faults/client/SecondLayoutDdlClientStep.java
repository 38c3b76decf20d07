package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.WriteEffect;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Adds, refreshes and drops second layouts of the {@link ContendedTablesWorkload}'s tables, and
 * compacts them, while other clients insert into, re-split and drop those tables. After each change
 * it reads the ledger through a query that a second layout serves.
 */
final class SecondLayoutDdlClientStep implements FaultTestClientStep {

  /** The values in a batch are distinct, so this gives each batch's tag, count and sum. */
  private static final String TALLY_BY_TAG =
      "SELECT tag, count(DISTINCT v), sum(v) FROM ledger GROUP BY tag";

  private static final String BY_TAG = "(v, tag) PARTITIONED BY HASH (tag) SORTED BY (tag, v)";
  private static final String BY_KEY = "PARTITIONED BY HASH (k) SORTED BY (k)";

  private final Supplier<String> shortLivedTable;

  /** The second layouts that exist, each as its table and name. */
  private final Set<List<String>> layouts = new HashSet<>();

  /** The supplier names a table with a column {@code quay} that another client is about to drop. */
  SecondLayoutDdlClientStep(Supplier<String> shortLivedTable) {
    this.shortLivedTable = shortLivedTable;
  }

  @Override
  public void step(ReadBackClient analyst) throws IOException, InterruptedException {

    switch (analyst.random().nextInt(8)) {
      case 0, 1, 2 -> maintain(analyst, "ledger", "by_tag", BY_TAG);
      case 3 -> maintain(analyst, "ledger", "by_key", BY_KEY);
      case 4 ->
          maintain(analyst, analyst.random().nextBoolean() ? "berths" : "cargo", "by_key", BY_KEY);
      case 5 -> raceDrop(analyst);
      default ->
          alter(analyst, "ledger", analyst.random().nextBoolean() ? "COMPACT" : "COMPACT MINOR");
    }
    recordPlan(analyst.client());
    analyst.client().tally("ledger", TALLY_BY_TAG);
  }

  private void maintain(ReadBackClient analyst, String table, String name, String definition)
      throws IOException, InterruptedException {
    List<String> layout = List.of(table, name);
    if (!layouts.contains(layout)) {
      if (alter(analyst, table, "ADD LAYOUT %s %s".formatted(name, definition))) {
        layouts.add(layout);
      }
      return;
    }
    switch (analyst.random().nextInt(6)) {
      case 0 -> {
        if (alter(analyst, table, "DROP LAYOUT " + name)) {
          layouts.remove(layout);
        }
      }
      case 1, 2 -> alter(analyst, table, "COMPACT LAYOUT " + name);
      default -> alter(analyst, table, "REFRESH LAYOUT " + name);
    }
  }

  private void raceDrop(ReadBackClient analyst) throws IOException, InterruptedException {
    String table = shortLivedTable.get();
    if (layouts.add(List.of(table, "by_quay"))) {
      analyst.write(
          table,
          new WriteEffect.Maintain(true),
          "ALTER TABLE %s ADD LAYOUT by_quay PARTITIONED BY HASH (quay)".formatted(table));
    }
  }

  private static boolean alter(ReadBackClient analyst, String table, String action)
      throws IOException, InterruptedException {
    String sql = "ALTER TABLE %s %s".formatted(table, action);
    return analyst.write(table, new WriteEffect.Maintain(false), sql).reply().ok();
  }

  /** Records whether the tally that follows is planned to read a second layout. */
  private static void recordPlan(RecordingClient client) throws IOException, InterruptedException {
    String plan = client.lookUp("EXPLAIN " + TALLY_BY_TAG).values().toString();
    client
        .clients()
        .recorder()
        .add(
            new FaultHistoryEvent.TallyPlan(
                plan.contains("Scan ledger layout "), plan.contains("Scan ledger remainder of ")));
  }
}
