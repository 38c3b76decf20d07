package io.stowage.bench.scheduling;

import io.stowage.bench.systems.CoreAffinity;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A local cluster whose workers have one core each. Pinning makes that true: without it, a worker
 * could pass any test of sharing by running more threads on the machine's idle cores.
 *
 * @param cores the core of each worker, or none if they are not to be pinned
 */
record OneCoreCluster(LocalClusterController.Status status, List<Integer> cores) {
  static OneCoreCluster start(
      LocalClusterController controller, OneCoreClusterOptions options, int coordinators)
      throws IOException {
    options.require(
        options.workers > 0 && options.workersPerCore > 0 && options.scale > 0,
        "--workers, --workers-per-core and --scale must be positive.");
    List<Integer> cores = options.noPin ? List.of() : chooseCores(options);
    controller.start(
        List.of(
            "--port=0",
            "--workers=" + options.workers,
            "--worker-cores=1",
            "--worker-memory=" + options.workerMemory,
            "--coordinators=" + coordinators,
            "--layout-budget=0"));
    return new OneCoreCluster(controller.status(), cores);
  }

  /** Takes every other core if there are enough, since neighbours often share their hardware. */
  private static List<Integer> chooseCores(OneCoreClusterOptions options) throws IOException {
    List<Integer> allowed = CoreAffinity.allowedCores().reversed();
    int needed = Math.ceilDiv(options.workers, options.workersPerCore);
    options.require(
        allowed.size() >= needed, "Each worker needs a core, unless --no-pin is given.");
    int step = allowed.size() >= 2 * needed ? 2 : 1;
    return IntStream.range(0, options.workers)
        .mapToObj(worker -> allowed.get(worker / options.workersPerCore * step))
        .toList();
  }

  /** Call this after the warm-up, which is quicker while the compilers have cores of their own. */
  void pinWorkers() throws IOException {
    pinWorkers(_ -> true);
  }

  void pinWorkers(Predicate<LocalClusterController.Node> chosen) throws IOException {
    List<LocalClusterController.Node> workers = nodes("worker");
    for (int worker = 0; worker < cores.size(); worker++) {
      if (chosen.test(workers.get(worker))) {
        CoreAffinity.pin(workers.get(worker).pid(), cores.get(worker).toString());
      }
    }
  }

  /** This cluster after some of its nodes have been started again. */
  OneCoreCluster withCurrentProcesses(LocalClusterController controller) throws IOException {
    return new OneCoreCluster(controller.status(), cores);
  }

  List<LocalClusterController.Node> nodes(String role) {
    return status.nodes().stream().filter(node -> node.role().equals(role)).toList();
  }

  List<ProcessHandle> processes() {
    return status.processes(_ -> true);
  }

  List<URI> urls() {
    return status.urls();
  }

  /** A session of the administrator, at the last coordinator. */
  StowageSystemUnderTest admin() throws SQLException {
    return new StowageSystemUnderTest(List.of(urls().getLast()), "aware");
  }
}
