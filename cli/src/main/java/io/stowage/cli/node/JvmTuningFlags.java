package io.stowage.cli.node;

import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses the JIT compiler and garbage collector flags of a node's JVM. journal/warm-up.md has the
 * measurements.
 *
 * @param local whether the node belongs to a cluster of {@code stowage up}
 */
record JvmTuningFlags(
    NodeRole role, int cores, NodeMemoryBudget budget, boolean local, boolean training) {
  /** A node with this many cores has one to spare for the optimizing compiler. */
  private static final int CORES_TO_SPARE_ONE = 4;

  /** A catalog member with this many can compile beside its log. */
  private static final int CORES_OF_A_BUSY_CATALOG = 2;

  // The optimizing compiler takes a third off a coordinator's time and a fifth off a catalog
  // member's, after about 20 CPU seconds of compiling. It is off for small nodes, which have no
  // core
  // to compile on, and for the catalog of a local cluster, which would need 10,000 jobs to gain.
  // Turn it on for those if they run for weeks, with STOWAGE_JAVA_OPTIONS=-XX:TieredStopAtLevel=4.
  // See journal/compile-what-pays.md.
  private static final List<String> QUICK_COMPILER_ONLY = List.of("-XX:TieredStopAtLevel=1");

  /**
   * Most of the control plane runs once for each job, and would be interpreted for the first 200
   * jobs.
   */
  private static final List<String> QUICK_COMPILER_EARLY =
      Stream.concat(QUICK_COMPILER_ONLY.stream(), Stream.of("-XX:CompileThresholdScaling=0.1"))
          .toList();

  /**
   * A kernel is called once per batch, so inlining it gains nothing and compiles it again in every
   * caller.
   */
  private static final List<String> MODEST_INLINING =
      List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000", "-XX:MaxInlineLevel=9");

  /**
   * Optimizing a method takes about 10 ms, and the JVM would do that for a loop that has run for a
   * third of a millisecond, and then again for its method. Here a method is optimized once, when it
   * has cost about as much as that will. The JVM trusts a profile from a share of these counts,
   * which must stay below what the training has gathered. See journal/compile-what-pays.md.
   */
  private static final List<String> OPTIMIZE_WHAT_PAYS =
      List.of(
          "-XX:Tier4InvocationThreshold=15000",
          "-XX:Tier4MinInvocationThreshold=50",
          "-XX:Tier4CompileThreshold=200000",
          "-XX:Tier4BackEdgeThreshold=1500000",
          "-XX:ProfileMaturityPercentage=4");

  /**
   * A method that was hot in the training moves up a tier when its calls are counted up, which is
   * otherwise after 128 and 2,048. So a node with cores to spare has that behind it sooner.
   */
  private static final List<String> TRAINED_METHODS_EARLY =
      List.of("-XX:Tier0InvokeNotifyFreqLog=4", "-XX:Tier2InvokeNotifyFreqLog=4");

  /**
   * Large survivor spaces let a job's hash tables and task outputs die in the young generation, as
   * its batches do.
   */
  private static final List<String> PARALLEL = List.of("-XX:+UseParallelGC", "-XX:SurvivorRatio=3");

  /**
   * The other collectors pause for about 0.3 s for each gigabyte that a core must collect, so
   * beyond this a worker would fall silent. See journal/collector-pauses.md.
   */
  private static final long ROOMY_MEGABYTES_PER_CORE = 4096;

  private static final long TIGHT_MEGABYTES_PER_CORE = 256;

  /**
   * In a tight heap they outlive many collections whatever the survivor spaces are. So they are
   * copied only once, to the old generation, and the room goes to new objects.
   */
  private static final List<String> PARALLEL_IN_TIGHT_HEAP =
      List.of("-XX:+UseParallelGC", "-XX:MaxTenuringThreshold=0", "-XX:SurvivorRatio=60");

  /**
   * On one core, a job's hash tables and task outputs outlive many collections. So they are copied
   * only once, to the old generation, and large arrays are allocated there. See
   * journal/worker-cpu.md.
   */
  private static final List<String> SERIAL =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:MaxTenuringThreshold=0",
          "-XX:SurvivorRatio=60",
          "-XX:PretenureSizeThreshold=1m");

  /** A long pause would cause an election, or make the node look dead. */
  private static final List<String> SHORT_PAUSES =
      List.of("-XX:+UseG1GC", "-Xms64m", "-XX:+UseTransparentHugePages");

  List<String> flags() {
    List<String> always = List.of("-XX:ActiveProcessorCount=" + cores, "-Xmx" + budget.heap());
    return Stream.of(always, whenHeapIsFull(), threadBuffers(), compilers(), collector())
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Catalogs and coordinators exit when the heap is full. A worker fails only the task, because a
   * task shares no state that it could leave half changed.
   */
  private List<String> whenHeapIsFull() {
    return role == NodeRole.WORKER ? List.of() : List.of("-XX:+ExitOnOutOfMemoryError");
  }

  /** A coordinator has a thread for each session, and each would keep its largest I/O buffer. */
  private List<String> threadBuffers() {
    return role == NodeRole.COORDINATOR
        ? List.of("-Djdk.nio.maxCachedBufferSize=65536")
        : List.of();
  }

  /**
   * The optimizing compiler quickly pays for itself on kernels, but only late on large amounts of
   * code that is seldom run.
   */
  private List<String> compilers() {
    return switch (role) {
      case COORDINATOR ->
          training || (cores >= CORES_TO_SPARE_ONE && !budget.isSmall())
              ? bothCompilers()
              : QUICK_COMPILER_EARLY;
      // AOTReplayTraining warms a node up from its cache's profiles, without which a worker cost 6%
      // more. It is off because the catalog is trained with the quick compiler, with which those
      // profiles would keep each method. Turn it on if that changes. See journal/warm-up.md.
      case CATALOG ->
          local || cores < CORES_OF_A_BUSY_CATALOG || budget.isSmall()
              ? QUICK_COMPILER_EARLY
              : Stream.concat(MODEST_INLINING.stream(), Stream.of("-XX:-AOTReplayTraining"))
                  .toList();
      case WORKER -> budget.isSmall() ? QUICK_COMPILER_ONLY : bothCompilers();
    };
  }

  private List<String> bothCompilers() {
    if (training) {
      return MODEST_INLINING;
    }
    List<String> early = cores < CORES_TO_SPARE_ONE ? List.of() : TRAINED_METHODS_EARLY;
    return Stream.of(MODEST_INLINING, OPTIMIZE_WHAT_PAYS, early).flatMap(List::stream).toList();
  }

  private List<String> collector() {
    return switch (role) {
      case COORDINATOR -> SHORT_PAUSES;
      // Every job waits for the catalog, and G1 would aim at 200 ms. See journal/catalog-costs.md.
      case CATALOG ->
          Stream.concat(SHORT_PAUSES.stream(), Stream.of("-XX:MaxGCPauseMillis=50")).toList();
      case WORKER -> budget.isSmall() ? forFootprint() : forThroughput();
    };
  }

  private static List<String> forFootprint() {
    return List.of(
        "-XX:+UseSerialGC",
        "-Xms16m",
        "-Xss512k",
        "-XX:ReservedCodeCacheSize=48m",
        "-XX:TrimNativeHeapInterval=5000");
  }

  private List<String> forThroughput() {
    // Adaptive sizes would fit the generations to the load. They are off because they gained
    // nothing: the collector took 6.8 CPU seconds and the peak was 1,897 MB, against 4.0 and 946
    // with a whole heap from the start and larger survivor spaces. Turn them on only if other jobs
    // are measured to gain. See journal/warm-up.md.
    List<String> heap =
        List.of(
            "-Xms" + budget.heap(), "-XX:-UseAdaptiveSizePolicy", "-XX:+UseTransparentHugePages");
    return Stream.concat(heap.stream(), throughputCollector().stream()).toList();
  }

  private List<String> throughputCollector() {
    if (budget.heap().megabytes() > ROOMY_MEGABYTES_PER_CORE * cores) {
      return List.of("-XX:+UseG1GC");
    }
    if (cores == 1) {
      return SERIAL;
    }
    return budget.heap().megabytes() < TIGHT_MEGABYTES_PER_CORE * cores
        ? PARALLEL_IN_TIGHT_HEAP
        : PARALLEL;
  }
}
