package io.stowage.bench.controlplane;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Calculates how long a repair takes and how likely a loss is, for a placement whose homes hold
 * equally many bytes.
 *
 * <p>Machines fail independently, and so do single workers' disks. A file with three copies is lost
 * if its other two holders fail before the repair ends. A file that still waits for its third copy
 * is on the first two members of its home. It is lost if the second of them fails before the
 * first's death has been noticed and the survivor has sent all that only it has.
 *
 * @param bytesPerSecond what a machine's link carries for repair, in each direction
 * @param waitSeconds how long repair waits for a dead worker to return
 */
record DurabilityModel(
    List<WorkerSpec> workers,
    ClusterPlacement placement,
    BiFunction<ClusterPlacement, List<WorkerSpec>, ClusterPlacement> adjustment,
    double bytesPerMachine,
    double bytesPerSecond,
    double waitSeconds) {
  private static final double FAILURES_PER_YEAR = 0.04;
  private static final double FAILURES_PER_SECOND = FAILURES_PER_YEAR / (365 * 86_400.0);
  private static final double SHARE_AT_TWO_COPIES = 0.01;
  private static final double DETECTION_SECONDS = 8;
  private static final int MOST_FAILURES_TRIED = 150;

  /** A slice has many files, each of which can come from either holder. */
  private static final int PIECES_PER_HOME = 20;

  /**
   * What follows if each of some units fails by itself. The chances are for all of them, in a year.
   */
  record Outcome(DoubleSummaryStatistics repairSeconds, double lossOfThree, double lossOfTwo) {}

  Outcome ofFailures(Function<WorkerSpec, String> unitOf) {
    Map<WorkerId, String> units =
        workers.stream().collect(Collectors.toMap(WorkerSpec::id, unitOf));
    var times = new DoubleSummaryStatistics();
    double ofThree = 0;
    double ofTwo = 0;
    List<String> all = List.copyOf(new TreeSet<>(units.values()));
    for (String dead : all.subList(0, Math.min(all.size(), MOST_FAILURES_TRIED))) {
      double seconds =
          repairSeconds(workers.stream().filter(it -> !unitOf.apply(it).equals(dead)).toList());
      times.accept(seconds);
      double exposed = (DETECTION_SECONDS + waitSeconds + seconds) * FAILURES_PER_SECOND;
      ofThree += setsWith(dead, units, Copyset.COPIES).elementSet().size() * exposed * exposed;
      Multiset<Set<String>> pairs = setsWith(dead, units, Copyset.SAFE_COPIES);
      ofTwo +=
          FAILURES_PER_SECOND
              * (pairs.elementSet().size() * DETECTION_SECONDS
                  + pairs.size() * SHARE_AT_TWO_COPIES * secondsPerHome());
    }
    double failures = FAILURES_PER_YEAR * all.size() / (double) times.getCount();
    return new Outcome(times, ofThree * failures, ofTwo * failures);
  }

  private Multiset<Set<String>> setsWith(String dead, Map<WorkerId, String> units, int copies) {
    return placement.homes().stream()
        .map(
            home ->
                home.members().stream().limit(copies).map(units::get).collect(Collectors.toSet()))
        .filter(set -> set.contains(dead))
        .collect(Collectors.toCollection(HashMultiset::create));
  }

  /** How many different sets of workers the first so many members of the homes are. */
  long distinctSets(int copies) {
    return placement.homes().stream()
        .map(home -> Set.copyOf(home.members().subList(0, copies)))
        .distinct()
        .count();
  }

  /**
   * The chance that some files with so many copies are lost, if a share of the disks dies at once.
   */
  double lossAtOnce(double share, int copies) {
    double chance = 1;
    for (int i = 0; i < copies; i++) {
      chance *= Math.max(0, Math.rint(share * workers.size()) - i) / (workers.size() - i);
    }
    return 1 - Math.pow(1 - chance, (double) distinctSets(copies));
  }

  private double secondsPerHome() {
    long machines = workers.stream().map(WorkerSpec::machine).distinct().count();
    return bytesPerMachine * machines / Copyset.COPIES / placement.homes().size() / bytesPerSecond;
  }

  /**
   * The time of the busiest link. As in a real repair, the holder that has least to send is asked.
   */
  private double repairSeconds(List<WorkerSpec> survivors) {
    Map<WorkerId, String> machines =
        survivors.stream().collect(Collectors.toMap(WorkerSpec::id, WorkerSpec::machine));
    List<Copyset> after = adjustment.apply(placement, survivors).homes();
    Multiset<String> received = HashMultiset.create();
    List<List<String>> sources = new ArrayList<>();
    for (int home = 0; home < after.size(); home++) {
      List<WorkerId> before = placement.homes().get(home).members();
      for (WorkerId member : after.get(home).members()) {
        if (!before.contains(member)) {
          received.add(Objects.requireNonNull(machines.get(member)), PIECES_PER_HOME);
          sources.add(before.stream().filter(machines::containsKey).map(machines::get).toList());
        }
      }
    }
    int busiest =
        Stream.of(received, spreadOver(sources))
            .flatMap(links -> links.entrySet().stream())
            .mapToInt(Multiset.Entry::getCount)
            .max()
            .orElse(0);
    return secondsPerHome() * busiest / PIECES_PER_HOME;
  }

  /**
   * Gives each piece to its least busy source, again and again, so that early choices are revised.
   */
  private static Multiset<String> spreadOver(List<List<String>> sources) {
    Multiset<String> sent = HashMultiset.create();
    Map<Integer, String> senders = new HashMap<>();
    int pieces = PIECES_PER_HOME * sources.size();
    for (int turn = 0; turn < 10 * pieces; turn++) {
      sent.remove(senders.get(turn % pieces));
      String sender =
          Collections.min(sources.get(turn % sources.size()), Comparator.comparingInt(sent::count));
      senders.put(turn % pieces, sender);
      sent.add(sender);
    }
    return sent;
  }
}
