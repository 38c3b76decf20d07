package io.stowage.coordinator.tiling;

import com.google.common.base.Suppliers;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.Placement;
import io.stowage.catalog.placement.Topology;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Destination;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the preferred workers for an attempt's tasks, and the workers that get replicas of the
 * files they write.
 */
public final class Homes {
  private static final int SPARES = 2;

  private final Topology topology;
  private final Placement placement;
  private final HomeAssignment assignment;
  private final List<WorkerId> up;
  private final Supplier<Map<WorkerId, Copyset>> homesOfWorkers;

  /** Where this attempt's narrow stages start, so that small jobs land on different workers. */
  private final int start;

  public Homes(Topology topology, HomeAssignment assignment, long attempt) {
    this.assignment = assignment;
    this.topology = topology;
    this.placement = topology.placement();
    this.homesOfWorkers = Suppliers.memoize(placement::homesOfWorkers);
    this.up = topology.up().stream().map(Worker::id).toList();
    this.start = (int) (KeyHash.combine(KeyHash.SEED, attempt) >>> 34);
  }

  /** The preferred workers for an interval that lies within one partition of the scheme. */
  List<WorkerId> of(Scheme scheme, Interval interval) {
    int partition = partitionOf(scheme, interval);
    return placement.binds(scheme)
        ? assignment.members(placement.indexOfSlice(scheme, partition))
        : anywhere(partition, scheme.partitions());
  }

  /** The preferred workers for a stage's only task. */
  List<WorkerId> ofSingle(PhysicalPlan stage) {
    return stage.operator() instanceof TableWrite write && hasOneDeclaredPartition(write)
        ? placement.homeOfPartition(write.write().table(), 0, 1).members()
        : anywhere(0, 1);
  }

  /** The preferred worker for one of several tasks that read no stored data. */
  List<WorkerId> anywhere(int index, int count) {
    return up.isEmpty()
        ? List.of()
        : List.of(up.get((start + index * Math.max(1, up.size() / count)) % up.size()));
  }

  /**
   * The parts of the table that one task writes, and where their replicas go, if it runs on this
   * worker.
   *
   * @param recomputable whether the rows could be computed again from other tables
   */
  public List<Destination> destinations(
      TableWrite write,
      List<Slot> slots,
      int index,
      WorkerId writer,
      Predicate<WorkerId> usable,
      boolean recomputable) {
    boolean replicated = write.layout().spread() instanceof Spread.Replicated;
    Copier copier = new Copier(writer, usable, recomputable && !replicated);
    return switch (write.layout().spread()) {
      case Spread.Partitioned spread -> {
        Interval own = slots.get(index).interval();
        List<WorkerId> home =
            placement.binds(spread.slices())
                ? placement
                    .homeOfSlice(spread.slices(), partitionOf(spread.slices(), own))
                    .members()
                : near(writer);
        yield List.of(copier.destination(own, 0, 1, home));
      }
      case Spread.Replicated _ -> List.of(copier.destination(Interval.ALL, 0, 1, up));
      case Spread.Unpartitioned _ when write.write().spread().isEmpty() ->
          List.of(copier.destination(Interval.ALL, index, 1, near(writer)));
      case Spread.Unpartitioned(int partitions) -> {
        List<WorkerId> home =
            partitions == 1
                ? placement.homeOfPartition(write.write().table(), 0, 1).members()
                : near(writer);
        int first = (int) ((long) index * partitions / slots.size());
        int end = Math.max(first + 1, (int) ((index + 1L) * partitions / slots.size()));
        yield List.of(copier.destination(Interval.ALL, first, end - first, home));
      }
    };
  }

  private List<WorkerId> near(WorkerId writer) {
    return Optional.ofNullable(homesOfWorkers.get().get(writer))
        .map(Copyset::members)
        .orElseGet(() -> topology.spares(List.of(writer), SPARES));
  }

  private static boolean hasOneDeclaredPartition(TableWrite write) {
    return write.write().spread().filter(new Spread.Unpartitioned(1)::equals).isPresent();
  }

  private static int partitionOf(Scheme scheme, Interval interval) {
    return interval.from().map(scheme::partitionOf).orElse(0);
  }

  /**
   * Chooses the workers that get replicas of one writer's files. A replica counts only on another
   * machine.
   */
  private final class Copier {
    private final WorkerId writer;
    private final Predicate<WorkerId> usable;
    private final boolean thirdMayWait;

    Copier(WorkerId writer, Predicate<WorkerId> usable, boolean thirdMayWait) {
      this.thirdMayWait = thirdMayWait;
      this.writer = writer;
      this.usable = usable;
    }

    Destination destination(Interval interval, int partition, int partitions, List<WorkerId> home) {
      Optional<String> own = machineOf(writer);
      List<WorkerId> copies =
          anotherRackFirst(
              home.stream()
                  .filter(usable)
                  .filter(worker -> !machineOf(worker).equals(own))
                  .toList());
      List<WorkerId> taken = Stream.concat(Stream.of(writer), copies.stream()).toList();
      List<WorkerId> spares =
          topology.spares(taken, 2 * SPARES).stream().filter(usable).limit(SPARES).toList();
      if (copies.isEmpty() && spares.isEmpty()) {
        throw new Unavailable(
            SqlState.INSUFFICIENT_RESOURCES,
            "an output needs copies on two machines, but only one can be reached; start another and try again");
      }
      List<WorkerId> writersRack =
          Stream.concat(copies.stream(), spares.stream()).filter(this::sharesRack).toList();
      return new Destination(
          interval,
          partition,
          partitions,
          copies,
          spares,
          new Destination.CopyPolicy(thirdMayWait, writersRack));
    }

    /**
     * The job waits for the first copy, so that should go to another rack. If no member of the
     * copyset is in one, a worker from outside the copyset comes first.
     */
    private List<WorkerId> anotherRackFirst(List<WorkerId> members) {
      Stream<WorkerId> candidates =
          Stream.concat(members.stream(), Stream.of(up).flatMap(this::usableAfterWriter));
      return rackOf(writer).isEmpty()
          ? members
          : Stream.concat(
                  candidates.filter(worker -> !sharesRack(worker)).limit(1), members.stream())
              .distinct()
              .toList();
    }

    private Stream<WorkerId> usableAfterWriter(List<WorkerId> workers) {
      int own = workers.indexOf(writer);
      return IntStream.rangeClosed(1, workers.size())
          .mapToObj(step -> workers.get((own + step) % workers.size()))
          .filter(usable)
          .filter(worker -> !machineOf(worker).equals(machineOf(writer)));
    }

    private boolean sharesRack(WorkerId worker) {
      return !rackOf(writer).isEmpty() && rackOf(worker).equals(rackOf(writer));
    }

    private String rackOf(WorkerId id) {
      return topology.worker(id).map(worker -> worker.spec().rack()).orElse("");
    }

    private Optional<String> machineOf(WorkerId id) {
      return topology.worker(id).map(worker -> worker.spec().machine());
    }
  }
}
