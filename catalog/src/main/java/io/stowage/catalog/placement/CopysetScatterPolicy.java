package io.stowage.catalog.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides how many copysets each worker leads, and computes placements with so many.
 *
 * <p>A worker leads several copysets that have the same second member, and different third ones:
 *
 * <pre>
 *   (w0, w1, w3)  (w0, w1, w5)  (w0, w1, w7)  (w1, w2, w4)  (w1, w2, w6)  ...
 * </pre>
 *
 * <p>So a dead machine's files are sent by many machines, and go to as many. A file that has only
 * two copies so far is on the first two members, and there are no more such pairs than workers,
 * which keeps the chance of losing one low. journal/scattered-copysets.md has the figures.
 *
 * @param homesPerWorker how many homes each worker leads
 * @param scatter how many different third members those have
 */
public record CopysetScatterPolicy(List<WorkerSpec> workers, int homesPerWorker, int scatter) {
  /** A machine then has 48 places. So many links of 100 Mbit/s carry 1.4 TB within an hour. */
  private static final int MOST_LEADS_PER_MACHINE = 16;

  /**
   * In a smaller cluster no table has more slices than there are cores, so more homes would stay
   * empty.
   */
  private static final int FEWEST_MACHINES_FOR_MORE_HOMES = 16;

  private static final int MOST_HOMES_PER_CORE = 8;

  public static CopysetScatterPolicy of(List<WorkerSpec> workers) {
    int count = Math.max(1, workers.size());
    int machines = machinesOf(workers);
    int cores = coresOfEach(workers);
    // With more places than there are other machines, some of those would have to receive two.
    int leadsPerMachine = Math.min(MOST_LEADS_PER_MACHINE, (machines - 1) / Copyset.COPIES);
    int most = machines < FEWEST_MACHINES_FOR_MORE_HOMES ? cores : MOST_HOMES_PER_CORE * cores;
    int scatter = Math.clamp(Math.round((float) leadsPerMachine * machines / count), 1, most);
    int homes = Math.max(1, scatter / cores) * cores;
    return new CopysetScatterPolicy(workers, homes, Math.min(scatter, homes));
  }

  /** The placement of a cluster that has no tables yet. */
  public ClusterPlacement first() {
    if (scatter == 1) {
      return ClusterPlacement.over(workers);
    }
    List<WorkerSpec> ring = CopysetMemberAssigner.interleave(workers);
    int machines = machinesOf(workers);
    List<Copyset> homes = new ArrayList<>();
    for (int leader = 0; leader < ring.size(); leader++) {
      for (int home = 0; home < homesPerWorker; home++) {
        // The ring passes each machine once for each of its workers, and the count goes on.
        int distance =
            distanceOfThird(
                leader / machines * scatter + home * scatter / homesPerWorker, machines);
        int lap = leader - leader % machines;
        int third = lap + (leader - lap + distance) % Math.min(machines, ring.size() - lap);
        homes.add(
            new Copyset(
                IntStream.of(leader, leader + 1, third)
                    .mapToObj(position -> ring.get(position % ring.size()).id())
                    .toList()));
      }
    }
    int slices = workers.size() * coresOfEach(workers);
    return assign(new ClusterPlacement(slices, slices, homes));
  }

  /**
   * Gives new workers the former places of dead ones. A replacement then moves only its own files,
   * and leaves the copysets as well scattered as they were.
   */
  public ClusterPlacement withHeirs(
      ClusterPlacement present, List<FormerPlacement> formerPlacements) {
    Set<WorkerId> placed = present.members();
    List<WorkerSpec> newcomers = new ArrayList<>(workers);
    newcomers.removeIf(worker -> scatter == 1 || placed.contains(worker.id()));
    ClusterPlacement next = present;
    for (FormerPlacement former : formerPlacements.reversed()) {
      for (int i = 0; i < former.absent().size() && !newcomers.isEmpty(); i++) {
        WorkerId heir = newcomers.getFirst().id();
        ClusterPlacement restored =
            former.leftTo(heir, former.absent().get(i)).restoreIn(next, heir);
        // An earlier heir may have them already.
        if (restored.members().contains(heir)) {
          next = restored;
          newcomers.removeFirst();
        }
      }
    }
    return next;
  }

  /** The placement for these workers that is closest to an earlier one. */
  public ClusterPlacement adjust(ClusterPlacement earlier) {
    if (workers.isEmpty() || (scatter == 1 && earlier.homes().size() <= earlier.slices())) {
      return earlier.adjustedTo(workers);
    }
    int slices = earlier.slices();
    while (slices < workers.size() || 2 * slices <= ClusterPlacement.cores(workers)) {
      slices *= 2;
    }
    List<Copyset> homes = earlier.homes();
    // A few more workers are no reason to split every home.
    int fewestHomes = Math.max(workers.size(), workers.size() * scatter * 3 / 4);
    while (homes.size() < fewestHomes
        || Math.max(slices, homes.size()) % Math.min(slices, homes.size()) != 0) {
      homes = ClusterPlacement.repeat(homes, 2);
    }
    return assign(new ClusterPlacement(earlier.firstSlices(), slices, homes));
  }

  /**
   * A table with one slice for each core uses only the first home of each slice. So those are
   * balanced by themselves, and the others then even out the total.
   */
  private ClusterPlacement assign(ClusterPlacement draft) {
    int homesPerSlice = Math.max(1, draft.homes().size() / draft.slices());
    List<Copyset> homes = withoutRepeatedThirds(draft.homes());
    List<Copyset> firsts =
        CopysetMemberAssigner.scatter(
            Lists.partition(homes, homesPerSlice).stream().map(List::getFirst).toList(), workers);
    if (homesPerSlice == 1) {
      return new ClusterPlacement(draft.firstSlices(), draft.slices(), firsts);
    }

    Set<WorkerId> ids = workers.stream().map(WorkerSpec::id).collect(Collectors.toSet());
    Set<WorkerId> placed = draft.members();
    // A repair breaks pairs up, to use many links. They are joined again when the cluster grows.
    boolean grows = ids.size() > placed.size() && ids.containsAll(placed);
    List<WorkerId> receivers = new ArrayList<>();
    for (int home = 0; home < homes.size(); home++) {
      Copyset first = firsts.get(home / homesPerSlice);
      List<WorkerId> present = homes.get(home).members();
      if (home % homesPerSlice == 0) {
        first.members().stream()
            .filter(member -> !present.contains(member))
            .forEach(receivers::add);
        homes.set(home, first);
      } else if (grows) {
        homes.set(
            home,
            new Copyset(
                Stream.concat(firstTwoOf(first).members().stream(), present.reversed().stream())
                    .distinct()
                    .limit(present.size())
                    .toList()));
      }
    }
    return new ClusterPlacement(
        draft.firstSlices(),
        draft.slices(),
        CopysetMemberAssigner.scatterAround(homes, homesPerSlice, receivers, workers));
  }

  private List<Copyset> withoutRepeatedThirds(List<Copyset> homes) {
    int mostAlike = Math.ceilDiv(homes.size(), workers.size() * scatter);
    Multiset<Set<WorkerId>> seen = HashMultiset.create();
    List<Copyset> thinned = new ArrayList<>();
    for (Copyset home : homes) {
      thinned.add(
          scatter == 1 || seen.add(Set.copyOf(home.members()), 1) < mostAlike
              ? home
              : firstTwoOf(home));
    }
    return thinned;
  }

  private static Copyset firstTwoOf(Copyset home) {
    return new Copyset(home.members().stream().limit(Copyset.SAFE_COPIES).toList());
  }

  private static int machinesOf(List<WorkerSpec> workers) {
    return (int) workers.stream().map(WorkerSpec::machine).distinct().count();
  }

  private static int coresOfEach(List<WorkerSpec> workers) {
    return Math.max(
        1, Math.round((float) ClusterPlacement.cores(workers) / Math.max(1, workers.size())));
  }

  /**
   * How far along the ring the third member of a machine's n-th copyset is. If a machine dies,
   * those at the distances d and d - 1 after it must each send a slice, and one of those at d and d
   * - 1 before it. In steps of three, no machine is needed twice.
   */
  private static int distanceOfThird(int n, int machines) {
    return 3 * (n + 1) + (machines % 3 == 2 ? 1 : 0);
  }
}
