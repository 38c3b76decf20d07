package io.stowage.cli.command;

import io.stowage.cli.local.ClusterUpOptions;
import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.local.LocalClusterStarter;
import io.stowage.cli.node.MemorySize;
import io.stowage.cli.node.NodeMemoryBudget;
import io.stowage.coordinator.lifecycle.JobServiceOptions;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.coordinator.repair.RepairSettings;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stowage up}, which starts or extends a local cluster. */
@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Starts a local cluster, and returns when it takes jobs.",
      "On an existing one it starts the nodes that are not running, and adds any that are asked for. Options left out stay as they were."
    })
public final class ClusterUpCommand extends CliSubcommand {
  @Mixin ClusterFolderOption folder;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "0 if they are started elsewhere. Default: those of three machines.")
  Optional<Integer> workers = Optional.empty();

  @Option(names = "--coordinators", paramLabel = "N", description = "Default: 1.")
  Optional<Integer> coordinators = Optional.empty();

  @Option(names = "--catalogs", paramLabel = "N", description = "1, 3 or 5. Default: 3.")
  Optional<Integer> catalogs = Optional.empty();

  @Option(
      names = "--workers-per-machine",
      paramLabel = "N",
      description = "Workers that count as one machine, and so as one copy. Default: 1.")
  Optional<Integer> workersPerMachine = Optional.empty();

  @Option(
      names = "--worker-cores",
      paramLabel = "N",
      description = "Default: an equal share of this machine.")
  Optional<Integer> workerCores = Optional.empty();

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description =
          "For each worker's whole process, as 2g. Default: a share of half this machine.")
  Optional<MemorySize> workerMemory = Optional.empty();

  @Option(
      names = "--coordinator-memory",
      paramLabel = "SIZE",
      description =
          "For each coordinator. Default: a share of a tenth of this machine, from 640m to 5g.")
  Optional<MemorySize> coordinatorMemory = Optional.empty();

  @Option(
      names = "--catalog-memory",
      paramLabel = "SIZE",
      description =
          "For each catalog member. Default: a share of a tenth of this machine, from 320m to 5g.")
  Optional<MemorySize> catalogMemory = Optional.empty();

  @Option(
      names = "--max-queued",
      paramLabel = "N",
      description =
          "Jobs that may wait at each coordinator. Default: "
              + JobServiceOptions.DEFAULT_MAX_QUEUED
              + ".")
  Optional<Integer> maxQueued = Optional.empty();

  @Option(
      names = "--copy-deadline",
      paramLabel = "SECONDS",
      description =
          "How long third copies may wait for a full network. Default: "
              + RepairSettings.DEFAULT_COPY_DEADLINE_SECONDS
              + ".")
  Optional<Integer> copyDeadlineSeconds = Optional.empty();

  @Option(
      names = "--layout-budget",
      paramLabel = "PERCENT",
      description =
          "Disk that automatic second layouts may use, as a share of the tables'. 0 turns them off. Default: "
              + SecondLayoutJobGenerator.DEFAULT_BUDGET_PERCENT
              + ".")
  Optional<Integer> layoutBudgetPercent = Optional.empty();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first coordinator's SQL port; the others follow it. Default: 0, which picks free ones.")
  int port;

  // On, it encrypts a local cluster as one on many machines always is. It is off because loopback
  // traffic stays on the machine, while TLS costs about 4% of the workers' processor time, and each
  // process half a second at its start. Turn it on to rehearse certificates or their rotation, or
  // to measure what real machines pay. See journal/tls.md.
  @Option(
      names = "--tls",
      negatable = true,
      fallbackValue = "true",
      defaultValue = "${env:STOWAGE_TLS}",
      description =
          "Use TLS between nodes and for clients, although all are on loopback. Default: STOWAGE_TLS, or false.")
  Optional<Boolean> tls = Optional.empty();

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "NAME",
      description =
          "Start just these nodes of an existing cluster, as they were, and do not wait for them.")
  Set<String> only = new LinkedHashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!only.isEmpty()) {
      out()
          .printf(
              "Started %d nodes.%n",
              LocalClusterStarter.only(LocalClusterFolder.existing(folder.path()), only));
      return OK;
    }
    require(
        Stream.of(coordinators, workersPerMachine, workerCores)
                .allMatch(count -> count.orElse(1) > 0)
            && workers.orElse(0) >= 0
            && maxQueued.orElse(0) >= 0
            && copyDeadlineSeconds.orElse(0) >= 0
            && layoutBudgetPercent.orElse(0) >= 0,
        "Counts must be positive.");
    require(0 <= port && port + coordinators.orElse(1) <= 1 << 16, "There is no such port.");
    ClusterUpOptions options =
        new ClusterUpOptions(
            workers,
            coordinators,
            catalogs,
            workersPerMachine,
            workerCores,
            workerMemory.map(size -> new NodeMemoryBudget(size).process()),
            coordinatorMemory.map(size -> new NodeMemoryBudget(size).process()),
            catalogMemory.map(size -> new NodeMemoryBudget(size).process()),
            maxQueued,
            copyDeadlineSeconds,
            layoutBudgetPercent,
            port);
    LocalClusterFolder cluster = LocalClusterFolder.create(folder.path());
    int started = LocalClusterStarter.run(cluster, options, tls);
    out().printf("Started %d nodes. The cluster in %s takes jobs at%n", started, folder.path());
    List<String> sockets = cluster.socketUrls();
    sockets.forEach(url -> out().println("  " + url));
    out()
        .println(
            sockets.isEmpty()
                ? "(Its folder's path does not suit a Unix socket.)"
                : "through Unix sockets, for psql and other clients of libpq, and through TCP at");
    cluster.urls().forEach(url -> out().println("  " + url));
    out()
        .println(
            "All its machines share this host, so it survives the loss of processes, but not of the host or its disk.");
    return OK;
  }
}
