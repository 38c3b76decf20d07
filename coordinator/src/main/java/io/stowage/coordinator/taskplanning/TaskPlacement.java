package io.stowage.coordinator.taskplanning;

import com.google.common.base.Suppliers;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.WorkerId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the preferred workers for an attempt's tasks, and the workers that get replicas of the
 * files they write.
 */
public final class TaskPlacement {
  private static final int SPARES = 2;

  private final ClusterTopology topology;
  private final ClusterPlacement placement;
  private final ColocationGroup group;
  private final JobFootprint footprint;
  private final Supplier<List<WorkerId>> up;
  private final Supplier<Map<WorkerId, Copyset>> homesOfWorkers;

  /** A view of the cluster as it is now. The footprint lasts for the whole attempt. */
  public TaskPlacement(ClusterTopology topology, JobFootprint footprint) {
    this.group = footprint.group();
    this.footprint = footprint;
    this.topology = topology;
    this.placement = topology.placement();
    this.homesOfWorkers = Suppliers.memoize(placement::homesOfWorkers);
    this.up = Suppliers.memoize(() -> topology.up().stream().map(RegisteredWorker::id).toList());
  }

  public JobFootprint footprint() {
    return footprint;
  }

  /** The home of an interval that lies within one partition of the scheme, if that has homes. */
  List<WorkerId> of(Scheme scheme, RoutingInterval interval) {
    return placement.appliesTo(scheme)
        ? footprint
            .leadersOf(scheme.group())
            .get(placement.indexOfSlice(scheme, partitionOf(scheme, interval)))
            .members()
        : List.of();
  }

  /**
   * Likewise for a stage's task. A second layout lies on only the first two members of its home.
   */
  List<WorkerId> of(PhysicalPlan stage, Scheme scheme, RoutingInterval interval) {
    List<WorkerId> led = of(scheme, interval);
    if (led.isEmpty()
        || !(stage.operator() instanceof TableWrite write)
        || !SecondLayout.isStoredName(write.write().table())) {
      return led;
    }
    List<WorkerId> members = placement.homeOfSlice(scheme, partitionOf(scheme, interval)).members();
    return led.stream()
        .sorted(Comparator.comparing(worker -> members.indexOf(worker) >= Copyset.SAFE_COPIES))
        .toList();
  }

  /** The home of a stage's only task, if it writes a table that has one. */
  List<WorkerId> ofSingle(PhysicalPlan stage) {
    if (!(stage.operator() instanceof TableWrite write && hasOneDeclaredPartition(write))) {
      return List.of();
    }
    List<WorkerId> home = homeOfOnlyPartition(write);
    WorkerId writer = footprint.onHolders(List.of(new HolderBalancer.Share(home, 1))).getFirst();
    return new Copyset(home).ledBy(writer).members();
  }

  private List<WorkerId> homeOfOnlyPartition(TableWrite write) {
    return placement.homeOfPartition(write.write().table(), 0, 1).members();
  }

  /**
   * The parts of the table that one task writes, and where their replicas go, if it runs on this
   * worker.
   *
   * @param recomputable whether the rows could be computed again from other tables
   */
  public List<WriteDestination> destinations(
      TableWrite write,
      List<TaskAssignment> assignments,
      int index,
      WorkerId writer,
      Predicate<WorkerId> usable,
      boolean recomputable) {
    boolean replicated = write.layout().partitioning() instanceof TablePartitioning.Replicated;
    ReplicaChooser replicaChooser =
        new ReplicaChooser(
            writer,
            usable,
            recomputable && !replicated,
            SecondLayout.isStoredName(write.write().table()));
    return switch (write.layout().partitioning()) {
      case TablePartitioning.Partitioned spread -> {
        RoutingInterval own = assignments.get(index).interval();
        List<WorkerId> home =
            placement.appliesTo(spread.slices())
                ? placement
                    .homeOfRows(spread.slices(), own, footprint.mirrorOf(spread.slices().group()))
                    .members()
                : near(writer);
        yield List.of(replicaChooser.destination(own, 0, 1, home));
      }
      case TablePartitioning.Replicated _ ->
          List.of(replicaChooser.destination(RoutingInterval.ALL, 0, 1, up.get()));
      case TablePartitioning.Unpartitioned _ when write.write().partitioning().isEmpty() ->
          List.of(replicaChooser.destination(RoutingInterval.ALL, index, 1, near(writer)));
      case TablePartitioning.Unpartitioned(int partitions) -> {
        List<WorkerId> home = partitions == 1 ? homeOfOnlyPartition(write) : near(writer);
        int first = (int) ((long) index * partitions / assignments.size());
        int end = Math.max(first + 1, (int) ((index + 1L) * partitions / assignments.size()));
        yield List.of(replicaChooser.destination(RoutingInterval.ALL, first, end - first, home));
      }
    };
  }

  /** For each data file, a destination on the workers that hold it, for its deletion vector. */
  public List<WriteDestination> destinationsBeside(
      List<DataFile> files, WorkerId writer, Predicate<WorkerId> usable) {
    ReplicaChooser replicaChooser = new ReplicaChooser(writer, usable, false, false);
    return files.stream()
        .map(
            file ->
                replicaChooser.destination(file.interval(), file.partition(), 1, file.holders()))
        .toList();
  }

  private List<WorkerId> near(WorkerId writer) {
    return Stream.of(group)
        .filter(narrow -> !narrow.spansCluster())
        .flatMap(narrow -> footprint.homesOf(narrow).stream())
        .filter(home -> home.members().contains(writer))
        .findFirst()
        .or(() -> Optional.ofNullable(homesOfWorkers.get().get(writer)))
        .map(Copyset::members)
        .orElseGet(() -> topology.spares(List.of(writer), SPARES));
  }

  private static boolean hasOneDeclaredPartition(TableWrite write) {
    return write
        .write()
        .partitioning()
        .filter(new TablePartitioning.Unpartitioned(1)::equals)
        .isPresent();
  }

  private static int partitionOf(Scheme scheme, RoutingInterval interval) {
    return interval.from().map(scheme::partitionOf).orElse(0);
  }

  /**
   * Chooses the workers that get replicas of one writer's files. A replica counts only on another
   * machine.
   */
  private final class ReplicaChooser {
    private final WorkerId writer;
    private final Predicate<WorkerId> usable;
    private final boolean thirdMayWait;

    /** Whether the files are those of a second layout, which get no third replica. */
    private final boolean derived;

    ReplicaChooser(
        WorkerId writer, Predicate<WorkerId> usable, boolean thirdMayWait, boolean derived) {
      this.derived = derived;
      this.thirdMayWait = thirdMayWait;
      this.writer = writer;
      this.usable = usable;
    }

    WriteDestination destination(
        RoutingInterval interval, int partition, int partitions, List<WorkerId> home) {
      Optional<String> own = machineOf(writer);
      List<WorkerId> copies =
          anotherRackFirst(
              home.stream()
                  .filter(usable)
                  .filter(worker -> !machineOf(worker).equals(own))
                  .toList());
      List<WorkerId> taken = Stream.concat(Stream.of(writer), copies.stream()).toList();
      List<WorkerId> spares =
          withFarSpare(
              taken,
              topology.spares(taken, 2 * SPARES).stream().filter(usable).limit(SPARES).toList());
      spares = withSpareForLoneRack(taken, spares);
      if (copies.isEmpty() && spares.isEmpty()) {
        throw new WorkersUnavailableException(
            SqlState.INSUFFICIENT_RESOURCES,
            "an output needs copies on two machines, but only one can be reached; start another and try again");
      }
      if (derived && copies.size() > 1) {
        spares = Stream.concat(copies.stream().skip(1), spares.stream()).toList();
        copies = copies.subList(0, 1);
      }
      return new WriteDestination(
          interval, partition, partitions, copies, spares, policyFor(copies, spares));
    }

    private WriteDestination.CopyPolicy policyFor(List<WorkerId> copies, List<WorkerId> spares) {
      List<WorkerId> targets = Stream.concat(copies.stream(), spares.stream()).toList();
      return new WriteDestination.CopyPolicy(
          thirdMayWait,
          targets.stream().filter(this::sharesRack).toList(),
          groupsOf(targets, worker -> sharesRack(worker) ? "" : rackOf(worker)),
          groupsOf(targets, worker -> machineOf(worker).orElse("")));
    }

    /** The workers that share a name, which is not empty, with another. */
    private static List<List<WorkerId>> groupsOf(
        List<WorkerId> workers, Function<WorkerId, String> name) {
      Map<String, List<WorkerId>> groups =
          workers.stream().collect(Collectors.groupingBy(name, TreeMap::new, Collectors.toList()));
      groups.remove("");
      return groups.values().stream().filter(group -> group.size() > 1).toList();
    }

    /**
     * Adds a spare if all workers but one are in the same rack. The write would otherwise have to
     * wait for that one, however slow it is.
     */
    private List<WorkerId> withSpareForLoneRack(List<WorkerId> taken, List<WorkerId> spares) {
      List<WorkerId> all = Stream.concat(taken.stream(), spares.stream()).toList();
      Stream<WorkerId> more =
          groupsOf(all, this::rackOf).stream()
              .filter(rack -> rack.size() == all.size() - 1)
              .map(rack -> rackOf(rack.getFirst()))
              .flatMap(
                  rack ->
                      topology.spares(all, 1, usable.and(it -> !rackOf(it).equals(rack))).stream());
      return Stream.concat(spares.stream(), more).toList();
    }

    /**
     * Workers with neighbouring names often share a rack, even one that is not named. So the last
     * spare is half the cluster away, and one rack's failure cannot take all of a writer's targets.
     */
    private List<WorkerId> withFarSpare(List<WorkerId> taken, List<WorkerId> near) {
      List<WorkerId> all = up.get();
      int own = Collections.binarySearch(all, writer);
      if (own < 0) {
        return near;
      }
      Stream<WorkerId> far =
          Stream.of(all.get((own + all.size() / 2) % all.size()))
              .filter(usable)
              .filter(
                  spare ->
                      Stream.concat(taken.stream(), near.stream())
                          .noneMatch(other -> machineOf(other).equals(machineOf(spare))));
      return Stream.concat(near.stream(), far).toList();
    }

    /**
     * The job waits for the first copy, so that should go to another rack. If no member of the
     * copyset is in one, a worker from outside the copyset comes first.
     */
    private List<WorkerId> anotherRackFirst(List<WorkerId> members) {
      Stream<WorkerId> candidates =
          Stream.concat(
              members.stream(), Stream.of(up).map(Supplier::get).flatMap(this::usableAfterWriter));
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
  }

  Optional<String> machineOf(WorkerId id) {
    return topology.worker(id).map(worker -> worker.spec().machine());
  }
}
