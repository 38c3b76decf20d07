package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/**
 * Runs one seed in which clients race to write the same few keys, while one of the table's keys is
 * dropped and added again. No reader may ever see a key twice. Each row also has a random number,
 * of which all readers must see the same, whichever copy of its file they read.
 */
public final class UniqueKeyScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final int WRITERS = 3;
  private static final int STEPS = 6;
  private static final int FIRST_ROWS = 40;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(45);
  private static final Set<SqlState> DUPLICATE = Set.of(SqlState.UNIQUE_VIOLATION);

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(seed, verbose, simulation -> new Run(simulation).run());
  }

  private static final class Run {
    private final SimulationEventLoop simulation;
    private final SimulatedCluster cluster;
    private final SimulatedSqlClient client;
    private final Map<Long, Long> drawn = new HashMap<>();
    private final Set<Long> inserted = new HashSet<>();
    private final Set<Long> written = new HashSet<>();

    Run(SimulationEventLoop simulation) {
      this.simulation = simulation;
      cluster = new SimulatedCluster(simulation);
      client =
          new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
    }

    void run() {
      var phases = new ScenarioPhases(simulation, cluster);
      phases.run(this::prepare);
      Future<?> races = phases.start(() -> race(phases));
      phases.finishUnderFaults(List.of(races), LONGEST_FAULT_PHASE);
      phases.heal();
      phases.run(() -> simulation.check(verify(false), "the table cannot be read", "t"));
    }

    private void prepare() throws InterruptedException {
      insist(
          "CREATE TABLE t (k bigint PRIMARY KEY, code bigint, draw bigint DEFAULT random() * 1e15) "
              + simulation.anyOf(
                  List.of("", "PARTITIONED BY HASH (draw)", "UNPARTITIONED", "REPLICATED")));
      insist(
          "INSERT INTO t (k, code) SELECT -k, -k FROM generate_series(1, %d) g(k)"
              .formatted(FIRST_ROWS));
    }

    /** In each step all start at once, with the same key or with the same code. */
    private void race(ScenarioPhases phases) throws InterruptedException {
      for (long step = 0; step < STEPS; step++) {
        long code = step;
        boolean sameKey = step < STEPS - 2 || simulation.chance(0.3);
        AtomicBoolean hasCodeKey = new AtomicBoolean();
        List<Future<?>> racers = new ArrayList<>();
        for (int writer = 0; writer < WRITERS; writer++) {
          long key = step * WRITERS + (sameKey ? 0 : writer);
          racers.add(phases.start(() -> write(key, code)));
        }
        if (!sameKey) {
          racers.add(
              phases.start(
                  () ->
                      hasCodeKey.set(client.write("ALTER TABLE t ADD UNIQUE (code)", DUPLICATE))));
        }
        while (!racers.stream().allMatch(Future::isDone)) {
          client.pause();
        }
        var _ = verify(hasCodeKey.get());
        if (hasCodeKey.get()) {
          insist("ALTER TABLE t DROP CONSTRAINT t_code_key");
        }
      }
    }

    private void write(long key, long code) throws InterruptedException {
      String insert = "INSERT INTO t (k, code) VALUES (%d, %d)".formatted(key, code);
      List<String> claims = List.of(insert, "BEGIN; %s; COMMIT".formatted(insert));
      String sql =
          simulation.chance(0.6)
              ? simulation.anyOf(claims)
              : insert
                  + simulation.anyOf(
                      List.of(
                          " ON CONFLICT (k) DO NOTHING",
                          " ON CONFLICT (k) DO UPDATE SET code = excluded.code"));
      if (client.write(sql, DUPLICATE)) {
        written.add(key);
        simulation.check(
            !claims.contains(sql) || inserted.add(key), "a key was published twice", sql);
      }
    }

    /**
     * Reads plain rows, since the optimizer would trust the key in a count. Returns whether it
     * could.
     */
    private boolean verify(boolean hasCodeKey) throws InterruptedException {
      if (!(client.ask("SELECT k, code, draw FROM t")
          instanceof SimulatedClientAnswer.Done(List<List<Long>> rows))) {
        return false;
      }
      Set<Long> keys = new HashSet<>();
      Set<Long> codes = new HashSet<>();
      for (List<Long> row : rows) {
        simulation.check(
            keys.add(row.get(0)) && (codes.add(row.get(1)) || !hasCodeKey),
            "a key was published twice",
            row);
        simulation.check(
            drawn.computeIfAbsent(row.get(0), _ -> row.get(2)).equals(row.get(2)),
            "a random value changed",
            row);
      }
      simulation.check(
          keys.containsAll(written) && keys.size() == FIRST_ROWS + written.size(),
          "rows were lost, or a failed write left some",
          List.of(written, keys));
      return true;
    }

    private void insist(String sql) throws InterruptedException {
      while (!client.write(sql)) {
        client.pause();
      }
    }
  }
}
