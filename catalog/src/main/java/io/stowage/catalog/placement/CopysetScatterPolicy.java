package io.stowage.catalog.placement;

import java.util.stream.IntStream;
import java.util.ArrayList;
import com.google.common.collect.HashMultiset;
import java.util.List;
import com.google.common.collect.Multiset;
import java.util.Set;
import io.stowage.model.table.WorkerId;
import io.stowage.catalog.node.WorkerSpec;
/**
 * Decides how many copysets each worker leads, and computes placements with so many.
 *
 * <p>A worker leads several copysets that have the same second member, and different third ones:
 *
 * <pre>
 *   (w0, w1, w3)  (w0, w1, w5)  (w0, w1, w7)  (w1, w2, w4)  (w1, w2, w6)  ...
 * </pre>
 *
 * <p>So a dead machine's files are sent by many machines, and go to as many. A file that has only two
 * copies so far is on the first two members, and there are no more such pairs than workers, which keeps
 * the chance of losing one low. journal/scattered-copysets.md has the figures.
 *
 * @param homesPerWorker how many homes each worker leads
 * @param scatter how many different third members those have
 */
public record CopysetScatterPolicy(List<WorkerSpec> workers, int homesPerWorker, int scatter) {
  /** A machine then has 48 places. So many links of 100 Mbit/s carry 1.4 TB within an hour. */
  private static final int MOST_LEADS_PER_MACHINE = 16;

  /** A smaller cluster has one slice for each core, since all its tables have a file in every slice. */
  private static final int FEWEST_MACHINES_FOR_MORE_SLICES = 16;

  private static final int MOST_SLICES_PER_CORE = 8;

  public static CopysetScatterPolicy of(List<WorkerSpec> workers) {
    int count = Math.max(1, workers.size());
    int machines = machinesOf(workers);
    int cores = Math.max(1, Math.round((float) ClusterPlacement.cores(workers) / count));
    // With more places than there are other machines, some of those would have to receive two.
    int leadsPerMachine = Math.min(MOST_LEADS_PER_MACHINE, (machines - 1) / Copyset.COPIES);
    int most = machines < FEWEST_MACHINES_FOR_MORE_SLICES ? cores : MOST_SLICES_PER_CORE * cores;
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
        // At odd distances from the leader, and so at even ones from the second: no two are alike.
        // The ring passes each machine once for each of its workers, and goes on counting.
 int distance = 3 + 2 * (leader / machines * scatter + home * scatter / homesPerWorker);
        homes.add(new Copyset(IntStream.of(leader, leader + 1, leader + distance).mapToObj(position -> ring.get(position % ring.size()).id()).toList()));}
    }
    return new ClusterPlacement(homes.size(), homes.size(), CopysetMemberAssigner.scatter(homes, workers));
  }

  /** The placement for these workers that is closest to an earlier one. */
  public ClusterPlacement adjust(ClusterPlacement earlier) {
    if (scatter == 1) {
      return earlier.adjustedTo(workers);
    }
    // A few more workers are no reason to split every slice.
    ClusterPlacement finer = earlier.splitFor(workers, workers.size() * scatter * 3 / 4);
    int mostAlike = Math.ceilDiv(finer.homes().size(), workers.size() * scatter);
    Multiset<Set<WorkerId>> seen = HashMultiset.create();
    List<Copyset> homes = new ArrayList<>();
    for (Copyset home : CopysetPairKeeper.withNewcomers(finer.homes(), workers)) {
      homes.add(seen.add(Set.copyOf(home.members()), 1) < mostAlike ? home : firstTwoOf(home));
    }
    return new ClusterPlacement(finer.firstSlices(), finer.slices(), CopysetMemberAssigner.scatter(homes, workers));
  }

  private static Copyset firstTwoOf(Copyset home) {
    return new Copyset(home.members().stream().limit(Copyset.SAFE_COPIES).toList());
  }

private static int machinesOf(List<WorkerSpec> workers) { return (int) workers.stream().map(WorkerSpec::machine).distinct().count(); }
}
