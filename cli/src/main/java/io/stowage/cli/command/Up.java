package io.stowage.cli.command;

import io.stowage.cli.local.ClusterFolder;
import io.stowage.cli.local.Startup;
import io.stowage.cli.local.Wishes;
import io.stowage.cli.node.Budget;
import io.stowage.cli.node.Size;
import io.stowage.coordinator.job.JobOptions;
import io.stowage.coordinator.repair.Pace;
import java.io.IOException;
import java.util.LinkedHashSet;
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
public final class Up extends Subcommand {
  @Mixin Folder folder;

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
  Optional<Size> workerMemory = Optional.empty();

  @Option(
      names = "--coordinator-memory",
      paramLabel = "SIZE",
      description =
          "For each coordinator. Default: a share of a tenth of this machine, from 640m to 5g.")
  Optional<Size> coordinatorMemory = Optional.empty();

  @Option(
      names = "--catalog-memory",
      paramLabel = "SIZE",
      description =
          "For each catalog member. Default: a share of a tenth of this machine, from 320m to 5g.")
  Optional<Size> catalogMemory = Optional.empty();

  @Option(
      names = "--max-queued",
      paramLabel = "N",
      description =
          "Jobs that may wait at each coordinator. Default: " + JobOptions.DEFAULT_MAX_QUEUED + ".")
  Optional<Integer> maxQueued = Optional.empty();

  @Option(
      names = "--copy-deadline",
      paramLabel = "SECONDS",
      description =
          "How long third copies may wait for a full network. Default: "
              + Pace.DEFAULT_COPY_DEADLINE_SECONDS
              + ".")
  Optional<Integer> copyDeadlineSeconds = Optional.empty();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first coordinator's SQL port; the others follow it. Default: 0, which picks free ones.")
  int port;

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
          .printf("Started %d nodes.%n", Startup.only(ClusterFolder.existing(folder.path()), only));
      return OK;
    }
    require(
        Stream.of(coordinators, workersPerMachine, workerCores)
                .allMatch(count -> count.orElse(1) > 0)
            && workers.orElse(0) >= 0
            && maxQueued.orElse(0) >= 0
            && copyDeadlineSeconds.orElse(0) >= 0,
        "Counts must be positive.");
    require(0 <= port && port + coordinators.orElse(1) <= 1 << 16, "There is no such port.");
    Wishes wishes =
        new Wishes(
            workers,
            coordinators,
            catalogs,
            workersPerMachine,
            workerCores,
            workerMemory.map(size -> new Budget(size).process()),
            coordinatorMemory.map(size -> new Budget(size).process()),
            catalogMemory.map(size -> new Budget(size).process()),
            maxQueued,
            copyDeadlineSeconds,
            port);
    ClusterFolder cluster = ClusterFolder.create(folder.path());
    int started = Startup.run(cluster, wishes, tls);
    out().printf("Started %d nodes. The cluster in %s takes jobs at%n", started, folder.path());
    cluster.urls().forEach(url -> out().println("  " + url));
    return OK;
  }
}
