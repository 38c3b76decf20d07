package io.stowage.acceptance.simulation;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Runs the simulation for a range of seeds, one at a time in this JVM. {@code scripts/simulate}
 * starts several JVMs.
 */
public final class Seeds {
  private static final BiFunction<Long, Boolean, Verdict> SCENARIO = load();

  private Seeds() {}

  static synchronized Verdict run(long seed, boolean verbose) {
    return SCENARIO.apply(seed, verbose);
  }

  /**
   * The arguments are the first seed, the end of the range, and the step. With a single seed, every
   * event is printed.
   */
  public static void main(String[] arguments) {
    long first = Long.parseLong(arguments[0]);
    long end = Long.parseLong(arguments[1]);
    SortedMap<String, Long> counts = new TreeMap<>();
    for (long seed = first; seed < end; seed += Long.parseLong(arguments[2])) {
      Verdict verdict = run(seed, end == first + 1);
      verdict.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
      counts.merge(
          verdict.violation().isPresent() ? "seeds failed" : "seeds passed", 1L, Long::sum);
      System.out.printf(
          "seed %d trace %016x %s%n",
          seed,
          verdict.trace(),
          verdict.violation().map(broken -> "FAILED " + broken).orElse("ok"));
      if (end == first + 1) {
        verdict.violation().ifPresent(broken -> broken.printStackTrace(System.out));
      }
    }
    counts.forEach((what, count) -> System.out.printf("count %d %s%n", count, what));
    System.exit(counts.containsKey("seeds failed") ? 1 : 0);
  }

  @SuppressWarnings("unchecked") // The class is the other loader's, so only the JDK's types fit.
  private static BiFunction<Long, Boolean, Verdict> load() {
    try {
      return (BiFunction<Long, Boolean, Verdict>)
          new TwinLoader()
              .loadClass(Seeds.class.getPackageName() + ".scenario.Scenario")
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load the simulation", e);
    }
  }
}
