package io.stowage.acceptance.simulation.scenario;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs one seed in which clients race to change the same and different days of one table, with or
 * without a key. The versions in its history must be what their statements make one after another.
 */
public final class SubpartitionRaceScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final int WRITERS = 4;
  private static final int STEPS = 6;
  private static final int DAYS = 6;
  private static final long MODULUS = 1_000_003;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(45);

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(seed, verbose, simulation -> new Run(simulation).run());
  }

  private record Row(long day, long k, long v) {}

  /** A statement, and the rows that it makes of others. */
  private record Change(String sql, Function<Multiset<Row>, Stream<Row>> effect) {}

  private static final class Run {
    private final SimulationEventLoop simulation;
    private final SimulatedCluster cluster;
    private final SimulatedSqlClient client;
    private final Optional<String> key;
    private long lastConstant = 100;
    private long verifiedVersion;

    Run(SimulationEventLoop simulation) {
      this.simulation = simulation;
      cluster = new SimulatedCluster(simulation);
      client =
          new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
      key =
          simulation.anyOf(
              List.of(
                  Optional.empty(),
                  Optional.empty(),
                  Optional.of("day, k"),
                  Optional.of("day, k"),
                  Optional.of("k")));
    }

    void run() {
      var phases = new ScenarioPhases(simulation, cluster);
      phases.run(this::prepare);
      Future<?> races = phases.start(() -> race(phases));
      phases.finishUnderFaults(List.of(races), LONGEST_FAULT_PHASE);
      phases.heal();
    }

    private void prepare() throws InterruptedException {
      client.insist(
          "CREATE TABLE t (day bigint, k bigint, v bigint%s) PARTITIONED BY HASH (k) PARTITIONS 2 SUBPARTITIONED BY (day)"
              .formatted(key.map(", PRIMARY KEY (%s)"::formatted).orElse("")));
      client.insist("ALTER TABLE t SET RETENTION '7 days'");
      client.insist("INSERT INTO t SELECT k % 3, k, k FROM generate_series(1, 18) g(k)");
      verifiedVersion = versionsFrom(0).getLast();
    }

    private void race(ScenarioPhases phases) throws InterruptedException {
      for (int step = 0; step < STEPS; step++) {
        List<Change> published = new ArrayList<>();
        List<Future<?>> racers = new ArrayList<>();
        for (int writer = 0; writer < WRITERS; writer++) {
          Change change = anyChange(1000L + step);
          racers.add(
              phases.start(
                  () -> {
                    if (client.write(change.sql(), Set.of(SqlState.UNIQUE_VIOLATION))) {
                      published.add(change);
                    }
                  }));
        }
        while (!racers.stream().allMatch(Future::isDone)) {
          client.pause();
        }
        verify(published);
      }
    }

    /** Half of the days do not exist at first. The INSERTs of one step all have the same k. */
    private Change anyChange(long k) {
      long day = anyDay();
      long other = anyDay();
      long c = ++lastConstant;
      String replace = "ALTER TABLE t REPLACE SUBPARTITION (%d) AS ".formatted(day);
      return simulation.anyOf(
          List.of(
              update("day = " + day, row -> row.day == day, c),
              update("day = " + day, row -> row.day == day, c),
              update("day >= " + day, row -> row.day >= day, c),
              new Change(
                  "UPDATE t SET v = (v + (SELECT coalesce(max(v), 0) FROM t WHERE day = %d)) %% %d WHERE day = %d"
                      .formatted(other, MODULUS, day),
                  rows -> {
                    long most = of(rows, other).mapToLong(Row::v).max().orElse(0);
                    return rows.stream()
                        .map(
                            row ->
                                row.day == day
                                    ? new Row(day, row.k, (row.v + most) % MODULUS)
                                    : row);
                  }),
              new Change(
                  "UPDATE t SET day = %d WHERE day = %d AND k %% 2 = 0".formatted(other, day),
                  rows ->
                      rows.stream()
                          .map(
                              row ->
                                  row.day == day && row.k % 2 == 0
                                      ? new Row(other, row.k, row.v)
                                      : row)),
              new Change(
                  "DELETE FROM t WHERE day = %d AND k %% 2 = 1".formatted(day),
                  rows -> rows.stream().filter(row -> row.day != day || row.k % 2 == 0)),
              new Change(
                  replace + "SELECT %d, %d, %d".formatted(day, k, c),
                  rows -> Stream.concat(without(rows, day), Stream.of(new Row(day, k, c)))),
              new Change(
                  replace
                      + "SELECT %d, k + %d, v FROM t WHERE day = %d"
                          .formatted(day, c * 10_000, other),
                  rows ->
                      Stream.concat(
                          without(rows, day),
                          of(rows, other).map(row -> new Row(day, row.k + c * 10_000, row.v)))),
              insert(new Row(day, k, c)),
              insert(new Row(day % 2, k, c))));
    }

    private long anyDay() {
      return simulation.anyOf(LongStream.range(0, DAYS).boxed().toList());
    }

    private static Change update(String condition, Predicate<Row> test, long c) {
      return new Change(
          "UPDATE t SET v = (3 * v + %d) %% %d WHERE %s".formatted(c, MODULUS, condition),
          rows ->
              rows.stream()
                  .map(
                      row ->
                          test.test(row)
                              ? new Row(row.day, row.k, (3 * row.v + c) % MODULUS)
                              : row));
    }

    private static Change insert(Row row) {
      return new Change(
          "INSERT INTO t VALUES (%d, %d, %d)".formatted(row.day, row.k, row.v),
          rows -> Stream.concat(rows.stream(), Stream.of(row)));
    }

    private static Stream<Row> of(Multiset<Row> rows, long day) {
      return rows.stream().filter(row -> row.day == day);
    }

    private static Stream<Row> without(Multiset<Row> rows, long day) {
      return rows.stream().filter(row -> row.day != day);
    }

    private void verify(List<Change> published) throws InterruptedException {
      List<Multiset<Row>> states = new ArrayList<>();
      for (long version : versionsFrom(verifiedVersion)) {
        Multiset<Row> rows =
            insistOnRows("SELECT day, k, v FROM t FOR VERSION AS OF " + version).stream()
                .map(row -> new Row(row.get(0), row.get(1), row.get(2)))
                .collect(ImmutableMultiset.toImmutableMultiset());
        simulation.check(keepsKey(rows), "a key was published twice", rows);
        addIfNew(states, rows);
        verifiedVersion = version;
      }
      simulation.check(
          Collections2.permutations(published).stream()
              .anyMatch(order -> serially(states.getFirst(), order).equals(states)),
          "the versions are not those of any serial order",
          List.of(Lists.transform(published, Change::sql), states));
    }

    private boolean keepsKey(Multiset<Row> rows) {
      return key.isEmpty()
          || rows.stream()
                  .map(row -> new Row(key.get().equals("k") ? 0 : row.day, row.k, 0))
                  .distinct()
                  .count()
              == rows.size();
    }

    private static List<Multiset<Row>> serially(Multiset<Row> first, List<Change> order) {
      List<Multiset<Row>> states = new ArrayList<>(List.of(first));
      for (Change change : order) {
        addIfNew(
            states,
            change
                .effect()
                .apply(states.getLast())
                .collect(ImmutableMultiset.toImmutableMultiset()));
      }
      return states;
    }

    private static void addIfNew(List<Multiset<Row>> states, Multiset<Row> next) {
      if (states.isEmpty() || !states.getLast().equals(next)) {
        states.add(next);
      }
    }

    private List<Long> versionsFrom(long first) throws InterruptedException {
      return Lists.transform(
          insistOnRows(
              "SELECT version FROM system.table_history WHERE name = 't' AND version >= %d ORDER BY 1"
                  .formatted(first)),
          List::getFirst);
    }

    private List<List<Long>> insistOnRows(String query) throws InterruptedException {
      while (true) {
        if (client.ask(query) instanceof SimulatedClientAnswer.Done(List<List<Long>> rows)) {
          return rows;
        }
        client.pause();
      }
    }
  }
}
