package io.stowage.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.stowage.cli.node.Budget;
import io.stowage.cli.node.Hardware;
import io.stowage.cli.node.Role;
import io.stowage.cli.node.Size;
import io.stowage.coordinator.job.JobOptions;
import io.stowage.coordinator.repair.Pace;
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
 */
record Blueprint(
    @JsonProperty("seats") List<Seat> seats,
    @JsonProperty("workersPerMachine") int workersPerMachine,
    @JsonProperty("workerCores") @Nullable Integer workerCores,
    @JsonProperty("workerMemory") @Nullable Size workerMemory,
    @JsonProperty("coordinatorMemory") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Size coordinatorMemory,
    @JsonProperty("catalogMemory") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Size catalogMemory,
    @JsonProperty("maxQueued") int maxQueued,
    @JsonProperty("copyDeadlineSeconds") int copyDeadlineSeconds) {
  static final Blueprint EMPTY =
      new Blueprint(
          List.of(),
          1,
          null,
          null,
          null,
          null,
          JobOptions.DEFAULT_MAX_QUEUED,
          Pace.DEFAULT_COPY_DEADLINE_SECONDS);

  private static final int DEFAULT_WORKERS = 3;
  private static final int DEFAULT_CATALOGS = 3;
  private static final int MANY_WORKERS = 32;

  /**
   * One node's name and ports. Only a coordinator has an {@code sqlPort}; it is 0 for the others.
   */
  record Seat(
      @JsonProperty("role") Role role,
      @JsonProperty("name") String name,
      @JsonProperty("machine") String machine,
      @JsonProperty("port") int port,
      @JsonProperty("httpPort") int httpPort,
      @JsonProperty("sqlPort") int sqlPort) {
    IntStream ports() {
      return IntStream.of(port, httpPort, sqlPort).filter(number -> number != 0);
    }
  }

  List<Seat> seats(Role role) {
    return seats.stream().filter(seat -> seat.role() == role).toList();
  }

  /**
   * Applies the options of {@code stowage up}. An existing node keeps its position and its ports.
   */
  Blueprint granting(Wishes wishes, IntSupplier freePorts) {
    int perMachine = wishes.workersPerMachine().orElse(workersPerMachine);
    int catalogs = count(Role.CATALOG, wishes.catalogs(), DEFAULT_CATALOGS);
    if (!Set.of(1, 3, 5).contains(catalogs)
        || (!seats.isEmpty() && catalogs != seats(Role.CATALOG).size())) {
      throw refusal("a catalog has 1, 3 or 5 members, and keeps the number that it started with");
    }
    List<Seat> all = new ArrayList<>(seats);
    for (int i = seats(Role.CATALOG).size(); i < catalogs; i++) {
      all.add(
          new Seat(
              Role.CATALOG,
              "catalog-" + i,
              "catalog-" + i,
              freePorts.getAsInt(),
              freePorts.getAsInt(),
              0));
    }
    int coordinators = count(Role.COORDINATOR, wishes.coordinators(), 1);
    for (int i = seats(Role.COORDINATOR).size(); i < coordinators; i++) {
      int sql = wishes.port() == 0 ? freePorts.getAsInt() : wishes.port() + i;
      all.add(
          new Seat(
              Role.COORDINATOR,
              "coordinator-" + i,
              "coordinator-" + i,
              freePorts.getAsInt(),
              freePorts.getAsInt(),
              sql));
    }
    int workers = count(Role.WORKER, wishes.workers(), DEFAULT_WORKERS * perMachine);
    for (int i = seats(Role.WORKER).size(); i < workers; i++) {
      all.add(
          new Seat(
              Role.WORKER,
              "worker-" + i,
              "machine-" + i / perMachine,
              freePorts.getAsInt(),
              freePorts.getAsInt(),
              0));
    }
    Blueprint granted =
        new Blueprint(
            all,
            perMachine,
            wishes.workerCores().orElse(workerCores),
            wishes.workerMemory().orElse(workerMemory),
            wishes.coordinatorMemory().orElse(coordinatorMemory),
            wishes.catalogMemory().orElse(catalogMemory),
            wishes.maxQueued().orElse(maxQueued),
            wishes.copyDeadlineSeconds().orElse(copyDeadlineSeconds));
    int firstPort = granted.seats(Role.COORDINATOR).getFirst().sqlPort();
    if (wishes.port() != 0 && wishes.port() != firstPort) {
      throw refusal("this cluster keeps its port, %d; leave --port out".formatted(firstPort));
    }
    return granted;
  }

  int cores(Role role, Hardware machine) {
    return switch (role) {
      case CATALOG -> Math.min(machine.cores(), 4);
      case COORDINATOR ->
          Math.min(machine.cores(), seats(Role.WORKER).size() < MANY_WORKERS ? 6 : 8);
      case WORKER ->
          Objects.requireNonNullElse(
              workerCores, Math.ceilDiv(machine.cores(), seats(role).size()));
    };
  }

  /** By default all nodes together get 70% of the machine, and leave the rest to the page cache. */
  Size memory(Role role, Hardware machine) {
    int nodes = seats(role).size();
    return switch (role) {
      case CATALOG ->
          Objects.requireNonNullElse(catalogMemory, machine.share(0.1, nodes, 320, 5120));
      case COORDINATOR ->
          Objects.requireNonNullElse(coordinatorMemory, machine.share(0.1, nodes, 640, 5120));
      case WORKER ->
          Objects.requireNonNullElse(
              workerMemory,
              machine.share(0.5, nodes, Budget.LEAST.megabytes(), 2048L * cores(role, machine)));
    };
  }

  private int count(Role role, Optional<Integer> wished, int byDefault) {
    int present = seats(role).size();
    int count = wished.orElse(present == 0 ? byDefault : present);
    if (count < present) {
      throw refusal(
          "this cluster has %d %s nodes, and up removes none; leave the number out"
              .formatted(present, role));
    }
    return count;
  }

  private static StowageException refusal(String message) {
    return new StowageException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
