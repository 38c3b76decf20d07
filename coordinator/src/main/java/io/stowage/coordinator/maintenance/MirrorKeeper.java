package io.stowage.coordinator.maintenance;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.TableUse;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.membership.ClusterView;
import io.stowage.coordinator.repair.DiskUse;
import io.stowage.coordinator.workload.GroupLoadTracker.Load;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.Scheme;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Gives busy co-location groups the {@link GroupMirrors} that their load needs, and says which
 * tables are copied to them. A mirror is added within half a minute of the load, and stays until it
 * has not been needed for longer than a day. So a load that comes each night copies nothing after
 * the first. A mirror goes at once if one of its workers runs short of room. For one thread.
 */
public final class MirrorKeeper {
  private static final System.Logger LOGGER = System.getLogger(MirrorKeeper.class.getName());

  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final int MOST_MIRRORS = 7;

  /**
   * Gives every group that is read so many mirrors, whatever its load. It is for experiments and
   * the simulation, and 0 turns mirrors off. See journal/mirrors.md.
   */
  private static final String FIXED_MIRRORS = "stowage.placement.mirrors";

  /**
   * The tasks of small jobs have as little as a fifth of a full machine. A group may always take
   * this share of its workers' cores.
   */
  private static final double HARMLESS_SHARE = 0.04;

  /** Other groups use its workers too. On a busy cluster it may add this part of the mean load. */
  private static final double HARMLESS_PART_OF_MEAN = 1.0 / 3;

  /** A group gets mirrors at so many times its share, and then enough to be back within it. */
  private static final double TOLERATED_EXCESS = 1.5;

  /** Mirrors make no single job faster. */
  private static final double JOBS_FOR_EACH_MIRROR = 2;

  private static final int MOST_GROUPS = 32;
  private static final int MOST_TABLES = 64;

  /** Uncompressed. A worker fetches a mirror's slice in about two minutes at 100 Mbit/s. */
  private static final long MOST_BYTES_PER_SLICE = 8L << 30;

  /** The most mirrors that a group has needed since some time. */
  private record Peak(int mirrors, Duration since) {}

  /** The workers of some mirrors. */
  private record Membership(List<GroupMirrors> mirrors, Set<WorkerId> workers) {}

  private final Catalog catalog;
  private final ClusterView view;
  private final WorkloadProfileUpdater history;
  private final ToLongFunction<WorkerId> spareBytes;
  private final Supplier<Duration> clock;
  private final Map<Long, Peak> peaks = new HashMap<>();
  private volatile Membership membership = new Membership(List.of(), Set.of());

  /** The clock must be monotonic, and may have any origin. */
  public MirrorKeeper(
      Catalog catalog,
      ClusterView view,
      WorkloadProfileUpdater history,
      ToLongFunction<WorkerId> spareBytes,
      Supplier<Duration> clock) {
    this.catalog = catalog;
    this.view = view;
    this.history = history;
    this.spareBytes = spareBytes;
    this.clock = clock;
  }

  /** True also if it has yet to look at the present mirrors. Any thread may ask. */
  public boolean isInMirror(WorkerId worker) {
    Membership known = membership;
    return known.workers().contains(worker) || !known.mirrors().equals(view.topology().mirrors());
  }

  /** Returns how long to pause before the next step. */
  public Duration step() {
    var _ = history.catchUp();
    Map<Long, Load> loads = history.groupLoads().sample(clock.get());
    if (!view.isLongestServing()) {
      peaks.clear();
      return INTERVAL;
    }
    ClusterTopology topology = view.topology();
    List<GroupMirrors> wanted = choose(topology, loads);
    if (!wanted.equals(topology.mirrors())) {
      catalog.call(new MembershipCatalogCommand.SetMirrors(wanted));
      var _ = view.refresh();
    }
    return INTERVAL;
  }

  private List<GroupMirrors> choose(ClusterTopology topology, Map<Long, Load> loads) {
    int cores = topology.up().stream().mapToInt(worker -> worker.spec().cores()).sum();
    double share =
        Math.max(
            HARMLESS_SHARE,
            HARMLESS_PART_OF_MEAN
                * loads.values().stream().mapToDouble(Load::cores).sum()
                / Math.max(1, cores));
    Map<Long, GroupMirrors> mirrors = new TreeMap<>();
    topology.mirrors().forEach(present -> mirrors.put(present.group(), present));
    peaks.keySet().retainAll(mirrors.keySet());

    Map<Long, List<Table>> tables = oftenReadTables(candidates(topology, loads, share));
    var sites =
        new MirrorSiteChooser(
            topology,
            tables.isEmpty()
                ? Map.of()
                : DiskUse.measure(catalog, topology.workers().keySet(), spareBytes));
    Set<WorkerId> members = new HashSet<>();
    tables.forEach(
        (id, own) ->
            groupOfLargest(own)
                .ifPresent(
                    group -> sites.addLoad(group, loads.getOrDefault(id, Load.NONE).cores())));

    tables.forEach(
        (id, own) -> {
          GroupMirrors present = mirrors.getOrDefault(id, GroupMirrors.NONE);
          Optional<ColocationGroup> group = groupOfLargest(own);
          int home = group.map(sites::coresOf).orElse(0);
          int needed =
              home == 0
                  ? 0
                  : needed(loads.getOrDefault(id, Load.NONE), share * home, cores / home, present);
          int count = Integer.getInteger(FIXED_MIRRORS, kept(id, needed, present.shifts().size()));
          List<Integer> shifts = new ArrayList<>(present.shifts().stream().limit(count).toList());
          List<Long> layouts = layoutsToCopy(own, present);
          if (group.isPresent()) {
            shifts.removeIf(shift -> sites.lacksRoom(group.get(), shift));
            long bytesPerSlice =
                own.stream()
                    .filter(table -> layouts.contains(table.layoutVersion()))
                    .mapToLong(MirrorKeeper::bytesPerSlice)
                    .sum();
            for (int missing = count - shifts.size(); missing > 0; missing--) {
              sites.next(group.get(), shifts, bytesPerSlice).ifPresent(shifts::add);
            }
            shifts.forEach(shift -> members.addAll(sites.workersOnlyIn(group.get(), shift)));
          }
          if (shifts.size() != present.shifts().size()) {
            LOGGER.log(
                System.Logger.Level.INFO,
                "group %08x now has %d mirrors".formatted(id >>> Integer.SIZE, shifts.size()));
          }
          mirrors.put(id, new GroupMirrors(id, shifts, layouts));
        });
    List<GroupMirrors> chosen = mirrors.values().stream().filter(each -> !each.isEmpty()).toList();
    membership = new Membership(chosen, members);
    return chosen;
  }

  /**
   * The groups that have mirrors, and those whose load would be too much for the fewest workers.
   */
  private static List<Long> candidates(
      ClusterTopology topology, Map<Long, Load> loads, double share) {
    double least =
        Integer.getInteger(FIXED_MIRRORS, 0) > 0
            ? 0
            : share * Copyset.COPIES * topology.groupWidths().narrowest();
    Stream<Long> busy =
        loads.entrySet().stream()
            .filter(load -> load.getKey() != 0 && load.getValue().cores() >= least)
            .sorted(Comparator.comparingDouble(load -> -load.getValue().cores()))
            .limit(MOST_GROUPS)
            .map(Map.Entry::getKey);
    return Stream.concat(busy, topology.mirrors().stream().map(GroupMirrors::group))
        .distinct()
        .toList();
  }

  /** For each of these groups, its tables that have often been read as they lie now. */
  private Map<Long, List<Table>> oftenReadTables(List<Long> groups) {
    Map<Long, List<Table>> tables = new LinkedHashMap<>();
    for (long id : groups) {
      List<TableUse> uses =
          history.tableUses().mostReadIn(id, 2 * MOST_TABLES).stream()
              .filter(
                  use -> !PastTableName.isOne(use.table()) && !ObjectNames.isTemporary(use.table()))
              .toList();
      TableLookup found =
          uses.isEmpty()
              ? TableLookup.of(List.of())
              : catalog.tables(uses.stream().map(TableUse::table).toList());
      List<Table> own = new ArrayList<>();
      for (TableUse use : uses) {
        Optional<Table> table = found.find(use.table());
        if (table.isEmpty()) {
          history.tableUses().forget(use.table());
        }
        table
            .filter(it -> use.readsOf(it) >= TableUse.OFTEN)
            .filter(it -> it.layout().slices().filter(slices -> isIn(id, slices)).isPresent())
            .ifPresent(own::add);
      }
      tables.put(id, own);
    }
    return tables;
  }

  private boolean isIn(long id, Scheme slices) {
    return slices.group().id() == id
        && !slices.group().spansCluster()
        && view.topology().placement().appliesTo(slices);
  }

  /**
   * The mirrors for a load.
   *
   * @param room the load that the group's home may take, and so may each mirror
   * @param fit how many times the cluster has the cores of the home
   */
  private static int needed(Load load, double room, int fit, GroupMirrors present) {
    double sets = load.cores() / room;
    int useful =
        Math.min(fit, (int) Math.ceil(Math.min(sets, load.jobs() / JOBS_FOR_EACH_MIRROR))) - 1;
    boolean mayGrow = sets > TOLERATED_EXCESS * present.withHome().size();
    return Math.clamp(useful, 0, mayGrow ? MOST_MIRRORS : present.shifts().size());
  }

  /** The present mirrors or more, unless fewer have been enough for a long time. */
  private int kept(long group, int needed, int present) {
    Duration now = clock.get();
    Peak before = peaks.getOrDefault(group, new Peak(0, now));
    int peak = Math.max(needed, before.mirrors());
    boolean startsAgain =
        needed >= present
            || now.minus(before.since()).compareTo(RegroupJobGenerator.LASTING_CALM) >= 0;
    peaks.put(group, startsAgain ? new Peak(0, now) : new Peak(peak, before.since()));
    return startsAgain ? peak : present;
  }

  /**
   * The tables that have their copies keep them, so that two which are read alike do not take
   * turns.
   */
  private static List<Long> layoutsToCopy(List<Table> tables, GroupMirrors present) {
    Set<Long> layouts = new TreeSet<>();
    long room = MOST_BYTES_PER_SLICE;
    for (Table table :
        tables.stream().sorted(Comparator.comparing(it -> !present.copies(it))).toList()) {
      long bytes = bytesPerSlice(table);
      if (bytes <= room && layouts.size() < MOST_TABLES) {
        layouts.add(table.layoutVersion());
        room -= bytes;
      }
    }
    return List.copyOf(layouts);
  }

  private static long bytesPerSlice(Table table) {
    return table.statistics().bytes() / groupOf(table).points().size();
  }

  private static Optional<ColocationGroup> groupOfLargest(List<Table> tables) {
    return tables.stream()
        .max(Comparator.comparingLong(table -> table.statistics().bytes()))
        .map(MirrorKeeper::groupOf);
  }

  private static ColocationGroup groupOf(Table table) {
    return table.layout().slices().orElseThrow().group();
  }
}
