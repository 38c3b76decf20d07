package io.stowage.bench.faults;

import io.stowage.bench.faults.inject.FaultTargetRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that describe the local cluster. */
final class FaultTestClusterOptions {
  @Option(names = "--workers", paramLabel = "N", description = "Workers, each a machine.")
  int workers = 6;

  @Option(names = "--coordinators", paramLabel = "N", description = "Coordinators.")
  int coordinators = 2;

  @Option(names = "--catalogs", paramLabel = "N", description = "Catalog members: 3 or 5.")
  int catalogs = 3;

  @Option(names = "--worker-cores", paramLabel = "N", description = "Cores of each worker.")
  int workerCores = 1;

  @Option(names = "--worker-memory", paramLabel = "SIZE", description = "Memory of each worker.")
  String workerMemory = "1g";

  @Option(
      names = "--max-queued",
      paramLabel = "N",
      description = "Jobs that may wait at each coordinator.")
  int maxQueued = 1_000;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      defaultValue = "${sys:stowage.launcher:-./stowage}",
      description = "The command that starts the cluster.")
  Path launcher;

  List<String> upOptions() {
    return List.of(
        "--port=0",
        "--max-queued=" + maxQueued,
        "--workers=" + workers,
        "--coordinators=" + coordinators,
        "--catalogs=" + catalogs,
        "--worker-cores=" + workerCores,
        "--worker-memory=" + workerMemory);
  }

  Map<FaultTargetRole, Integer> nodes() {
    return Map.of(
        FaultTargetRole.WORKER,
        workers,
        FaultTargetRole.COORDINATOR,
        coordinators,
        FaultTargetRole.CATALOG,
        catalogs);
  }

  @Override
  public String toString() {
    return "%d workers, %d coordinators, %d catalog members"
        .formatted(workers, coordinators, catalogs);
  }
}
