package io.stowage.acceptance.simulation;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;

/**
 * Runs the simulation for a range of seeds, one at a time in this JVM. {@code scripts/simulate}
 * starts several JVMs.
 */
public final class SimulationRunner {
  private static final ClassLoader LOADER = new ShimmingClassLoader();
  private static final BiFunction<Long, Boolean, SimulationResult> SCENARIO =
      load("SimulationScenario");
  private static final BiFunction<Long, Boolean, SimulationResult> MAINTENANCE =
      load("MaintenanceScenario");
  private static final BiFunction<Long, Boolean, SimulationResult> STALE_LAYOUT =
      load("StaleLayoutScenario");

  private static final BiFunction<Long, Boolean, SimulationResult> MOVES_AND_ERASURE =
      load("MovesAndErasureScenario");
  private static final BiFunction<Long, Boolean, SimulationResult> HISTORY =
      load("HistoryScenario");
  private static final BiFunction<Long, Boolean, SimulationResult> REGROUPING =
      load("RegroupingScenario");
  private static final BiFunction<Long, Boolean, SimulationResult> UNIQUE_KEYS =
      load("UniqueKeyScenario");

  /** No monitor: the caller carries the simulated threads, and one that parks would keep it. */
  private static final ReentrantLock RUNNING = new ReentrantLock();

  private SimulationRunner() {}

  static SimulationResult runStaleLayout(long seed) {
    return runAlone(STALE_LAYOUT, seed, false);
  }

  static SimulationResult runMovesAndErasure(long seed) {
    return runAlone(MOVES_AND_ERASURE, seed, false);
  }

  static SimulationResult runHistory(long seed) {
    return runAlone(HISTORY, seed, false);
  }

  static SimulationResult runUniqueKeys(long seed) {
    return runAlone(UNIQUE_KEYS, seed, false);
  }

  static SimulationResult runRegrouping(long seed) {
    return runAlone(REGROUPING, seed, false);
  }

  static SimulationResult runMirrors(long seed) {
    return runAlone(load("MirrorsScenario"), seed, false);
  }

  static SimulationResult runHousekeeping(long seed) {
    return runAlone(load("HousekeepingScenario"), seed, false);
  }

  static SimulationResult runSubpartitionRaces(long seed) {
    return runAlone(load("SubpartitionRaceScenario"), seed, false);
  }

  static SimulationResult runGrowingTable(long seed) {
    return runAlone(load("GrowingTableScenario"), seed, false);
  }

  static SimulationResult runMaintenance(long seed) {
    return runAlone(MAINTENANCE, seed, false);
  }

  static SimulationResult run(long seed, boolean verbose) {
    return runAlone(SCENARIO, seed, verbose);
  }

  private static SimulationResult runAlone(
      BiFunction<Long, Boolean, SimulationResult> scenario, long seed, boolean verbose) {
    RUNNING.lock();
    try {
      return scenario.apply(seed, verbose);
    } finally {
      RUNNING.unlock();
    }
  }

  /**
   * The arguments are the first seed, the end of the range, and the step. With a single seed, every
   * event is printed.
   */
  public static void main(String[] arguments) {
    long first = Long.parseLong(arguments[0]);
    long end = Long.parseLong(arguments[1]);
    var scenario = load(System.getProperty("scenario", "Simulation") + "Scenario");
    SortedMap<String, Long> counts = new TreeMap<>();
    for (long seed = first; seed < end; seed += Long.parseLong(arguments[2])) {
      SimulationResult result = runAlone(scenario, seed, end == first + 1);
      result.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
      counts.merge(result.violation().isPresent() ? "seeds failed" : "seeds passed", 1L, Long::sum);
      System.out.printf(
          "seed %d trace %016x %s%n",
          seed, result.trace(), result.violation().map(broken -> "FAILED " + broken).orElse("ok"));
      if (end == first + 1) {
        result.violation().ifPresent(broken -> broken.printStackTrace(System.out));
      }
    }
    counts.forEach((what, count) -> System.out.printf("count %d %s%n", count, what));
    System.exit(counts.containsKey("seeds failed") ? 1 : 0);
  }

  @SuppressWarnings("unchecked") // The class is the other loader's, so only the JDK's types fit.
  private static BiFunction<Long, Boolean, SimulationResult> load(String scenario) {
    try {
      return (BiFunction<Long, Boolean, SimulationResult>)
          LOADER
              .loadClass(SimulationRunner.class.getPackageName() + ".scenario." + scenario)
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load the simulation", e);
    }
  }
}
