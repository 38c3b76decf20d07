package io.stowage.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.stowage.cli.node.MachineResources;
import io.stowage.cli.node.MemorySize;
import io.stowage.cli.node.NodeMemoryBudget;
import io.stowage.cli.node.NodeRole;
import io.stowage.coordinator.lifecycle.JobServiceOptions;
import io.stowage.coordinator.repair.RepairSettings;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and settings of a local cluster, as stored in cluster.json between starts. The names in
 * the annotations are the file's keys, and must never change.
 *
 * @param workerCores null if it is to follow from the machine, and likewise each memory
 * @param layoutBudgetPercent null for the default
 */
record LocalClusterConfig(
    @JsonProperty("seats") List<NodeEntry> nodes,
    @JsonProperty("workersPerMachine") int workersPerMachine,
    @JsonProperty("workerCores") @Nullable Integer workerCores,
    @JsonProperty("workerMemory") @Nullable MemorySize workerMemory,
    @JsonProperty("coordinatorMemory") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable MemorySize coordinatorMemory,
    @JsonProperty("catalogMemory") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable MemorySize catalogMemory,
    @JsonProperty("maxQueued") int maxQueued,
    @JsonProperty("copyDeadlineSeconds") int copyDeadlineSeconds,
    @JsonProperty("layoutBudgetPercent") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Integer layoutBudgetPercent) {
  static final LocalClusterConfig EMPTY =
      new LocalClusterConfig(
          List.of(),
          1,
          null,
          null,
          null,
          null,
          JobServiceOptions.DEFAULT_MAX_QUEUED,
          RepairSettings.DEFAULT_COPY_DEADLINE_SECONDS,
          null);

  private static final int DEFAULT_WORKERS = 3;
  private static final int DEFAULT_CATALOGS = 3;
  private static final int MANY_WORKERS = 32;

  /**
   * One node's name and ports. Only a coordinator has an {@code sqlPort}; it is 0 for the others.
   */
  record NodeEntry(
      @JsonProperty("role") NodeRole role,
      @JsonProperty("name") String name,
      @JsonProperty("machine") String machine,
      @JsonProperty("port") int port,
      @JsonProperty("httpPort") int httpPort,
      @JsonProperty("sqlPort") int sqlPort) {
    IntStream ports() {
      return IntStream.of(port, httpPort, sqlPort).filter(number -> number != 0);
    }
  }

  List<NodeEntry> nodes(NodeRole role) {
    return nodes.stream().filter(entry -> entry.role() == role).toList();
  }

  /**
   * Applies the options of {@code stowage up}. An existing node keeps its position and its ports.
   */
  LocalClusterConfig withOptions(ClusterUpOptions options, IntSupplier freePorts) {
    int perMachine = options.workersPerMachine().orElse(workersPerMachine);
    int catalogs = count(NodeRole.CATALOG, options.catalogs(), DEFAULT_CATALOGS);
    if (!Set.of(1, 3, 5).contains(catalogs)
        || (!nodes.isEmpty() && catalogs != nodes(NodeRole.CATALOG).size())) {
      throw invalidOption(
          "a catalog has 1, 3 or 5 members, and keeps the number that it started with");
    }
    List<NodeEntry> all = new ArrayList<>(nodes);
    for (int i = nodes(NodeRole.CATALOG).size(); i < catalogs; i++) {
      all.add(
          new NodeEntry(
              NodeRole.CATALOG,
              "catalog-" + i,
              "catalog-" + i,
              freePorts.getAsInt(),
              freePorts.getAsInt(),
              0));
    }
    int coordinators = count(NodeRole.COORDINATOR, options.coordinators(), 1);
    for (int i = nodes(NodeRole.COORDINATOR).size(); i < coordinators; i++) {
      int sql = options.port() == 0 ? freePorts.getAsInt() : options.port() + i;
      all.add(
          new NodeEntry(
              NodeRole.COORDINATOR,
              "coordinator-" + i,
              "coordinator-" + i,
              freePorts.getAsInt(),
              freePorts.getAsInt(),
              sql));
    }
    int workers = count(NodeRole.WORKER, options.workers(), DEFAULT_WORKERS * perMachine);
    for (int i = nodes(NodeRole.WORKER).size(); i < workers; i++) {
      all.add(
          new NodeEntry(
              NodeRole.WORKER,
              "worker-" + i,
              "machine-" + i / perMachine,
              freePorts.getAsInt(),
              freePorts.getAsInt(),
              0));
    }
    LocalClusterConfig granted =
        new LocalClusterConfig(
            all,
            perMachine,
            options.workerCores().orElse(workerCores),
            options.workerMemory().orElse(workerMemory),
            options.coordinatorMemory().orElse(coordinatorMemory),
            options.catalogMemory().orElse(catalogMemory),
            options.maxQueued().orElse(maxQueued),
            options.copyDeadlineSeconds().orElse(copyDeadlineSeconds),
            options.layoutBudgetPercent().orElse(layoutBudgetPercent));
    int firstPort = granted.nodes(NodeRole.COORDINATOR).getFirst().sqlPort();
    if (options.port() != 0 && options.port() != firstPort) {
      throw invalidOption("this cluster keeps its port, %d; leave --port out".formatted(firstPort));
    }
    return granted;
  }

  int cores(NodeRole role, MachineResources machine) {
    return switch (role) {
      case CATALOG -> Math.min(machine.cores(), 4);
      case COORDINATOR ->
          Math.min(machine.cores(), nodes(NodeRole.WORKER).size() < MANY_WORKERS ? 6 : 8);
      case WORKER ->
          Objects.requireNonNullElse(
              workerCores, Math.ceilDiv(machine.cores(), nodes(role).size()));
    };
  }

  /** By default all nodes together get 70% of the machine, and leave the rest to the page cache. */
  MemorySize memory(NodeRole role, MachineResources machine) {
    int nodes = nodes(role).size();
    return switch (role) {
      case CATALOG ->
          Objects.requireNonNullElse(catalogMemory, machine.share(0.1, nodes, 320, 5120));
      case COORDINATOR ->
          Objects.requireNonNullElse(coordinatorMemory, machine.share(0.1, nodes, 640, 5120));
      case WORKER ->
          Objects.requireNonNullElse(
              workerMemory,
              machine.share(
                  0.5, nodes, NodeMemoryBudget.LEAST.megabytes(), 2048L * cores(role, machine)));
    };
  }

  private int count(NodeRole role, Optional<Integer> requested, int byDefault) {
    int present = nodes(role).size();
    int count = requested.orElse(present == 0 ? byDefault : present);
    if (count < present) {
      throw invalidOption(
          "this cluster has %d %s nodes, and up removes none; leave the number out"
              .formatted(present, role));
    }
    return count;
  }

  private static StowageException invalidOption(String message) {
    return new StowageException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
