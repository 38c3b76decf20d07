package io.stowage.coordinator.taskplanning;

import io.stowage.model.table.WorkerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Gives each share of some work to one of the workers that hold its data, in two steps.
 *
 * <p>First it <em>gathers</em> small shares. Each worker that a job meets costs calls, and may keep
 * it waiting. So a worker that holds several shares takes them all, as far as it finishes them in a
 * brief time. Large shares gather nowhere, and stay with their first holder, whose cache is warm.
 *
 * <p>Then it <em>levels</em> the times at which the workers finish, and their machines too. A share
 * that is too much for its first holder is passed along a chain of holders, as in chained
 * declustering:
 *
 * <pre>
 *   holders               (A, B)  (B, C)  (C, D)  (D, E)
 *   small shares            B       B       D       D
 *   large shares            A       B       C       D
 *   large, without A        B       B       C       D
 *   likewise, another job   B       C       D       E
 * </pre>
 *
 * Near ties are decided by chance, so jobs that run side by side use different workers. The time
 * that it takes is about linear in the shares.
 */
final class HolderBalancer {
  /** A longer chain spreads the work further, but reads more files that are not in a page cache. */
  private static final int MOST_TAKERS = 16;

  /** A chain looks at so many of each worker's shares. */
  private static final int MOST_SHARES_TO_PASS = 16;

  /** Times that differ by less than this factor may be taken as equal. */
  private static final double NEAR_TIE = 1.5;

  /** Takers that would finish within this part of a share's time are equally good. */
  private static final double NOISE_OF_SHARE = 0.15;

  /** A worker that the job has met already is worth so many times as much as another. */
  private static final double WORTH_OF_USED = 3;

  /**
   * Work that any of these workers could do.
   *
   * @param holders at least one, with the one that usually does it first
   * @param work positive, in the unit of {@link WorkEstimate}
   */
  record Share(List<WorkerId> holders, double work) {}

  /** The work of one worker, or of all on one machine. */
  private static final class Backlog {
    double rate;
    double work;

    /** When it would finish, if all work were shared out evenly. */
    double evenTime = 1;

    double timeWith(Placed share) {
      return (work + share.work) / rate;
    }

    /** Rounding to whole shares is no reason to move one. {@code luck} is from 0 to 1. */
    boolean hasRoomFor(Placed share, double luck) {
      return timeWith(share)
          <= evenTime + luck * (NEAR_TIE - 1) * Math.min(evenTime, share.work / rate);
    }

    double latenessWith(Placed share, double luck) {
      return (timeWith(share) + luck * NOISE_OF_SHARE * share.work / rate) / evenTime;
    }
  }

  private static final class Holder {
    final WorkerId id;
    final WorkerPace pace;
    final Backlog own = new Backlog();
    final Backlog machine;
    final List<Placed> held = new ArrayList<>();
    final List<Placed> taken = new ArrayList<>();
    double slowness;
    boolean gathers;

    Holder(WorkerId id, WorkerPace pace, Backlog machine) {
      this.id = id;
      this.pace = pace;
      this.machine = machine;
    }

    void take(Placed share) {
      taken.add(share);
      own.work += share.work;
      machine.work += share.work;
      share.taker = id;
    }

    void giveUp(Placed share) {
      taken.remove(taken.lastIndexOf(share));
      own.work -= share.work;
      machine.work -= share.work;
    }
  }

  private static final class Placed {
    final double work;
    List<Holder> holders;
    WorkerId taker;
    boolean isGathered;

    Placed(double work, List<Holder> holders) {
      this.work = work;
      this.holders = holders;
      this.taker = holders.getFirst().id;
    }
  }

  /** What a worker would gather, and what that is worth. */
  private record Offer(Holder holder, List<Placed> shares, double worth, double luck) {}

  private final Map<WorkerId, Holder> holders = new LinkedHashMap<>();
  private final List<Placed> shares = new ArrayList<>();
  private final SplittableRandom random;

  private HolderBalancer(
      List<Share> given, Function<WorkerId, WorkerPace> paces, SplittableRandom random) {
    this.random = random;
    Map<String, Backlog> machines = new HashMap<>();
    Function<WorkerId, Holder> newHolder =
        id -> {
          WorkerPace pace = paces.apply(id);
          return new Holder(id, pace, machines.computeIfAbsent(pace.machine(), _ -> new Backlog()));
        };
    for (Share share : given) {
      List<Holder> own =
          share.holders().stream().map(id -> holders.computeIfAbsent(id, newHolder)).toList();
      shares.add(new Placed(share.work(), own));
      own.forEach(holder -> holder.held.add(shares.getLast()));
    }
    double usualQueue = median(holders.values(), holder -> holder.pace.queue());
    holders.values().forEach(holder -> holder.slowness = holder.pace.slownessBeside(usualQueue));
    double usual = median(holders.values(), holder -> holder.slowness);
    for (Holder holder : holders.values()) {
      holder.slowness /= usual;
      holder.own.rate = holder.pace.cores() / holder.slowness;
      holder.machine.rate =
          Math.max(holder.machine.rate, holder.own.rate * holder.pace.neighbours());
    }
  }

  /**
   * The worker for each share.
   *
   * @param used the workers that the job has met already
   * @param brief the work that a core does in a time that nobody notices
   */
  static List<WorkerId> assign(
      List<Share> shares,
      Function<WorkerId, WorkerPace> paces,
      Set<WorkerId> used,
      double brief,
      SplittableRandom random) {
    if (shares.isEmpty()) {
      return List.of();
    }
    var balancer = new HolderBalancer(shares, paces, random);
    balancer.gather(used, brief);
    balancer.level();
    return balancer.shares.stream().map(share -> share.taker).toList();
  }

  /** A greedy set cover. An offer only ever loses worth, so only the best is looked at again. */
  private void gather(Set<WorkerId> used, double brief) {
    PriorityQueue<Offer> offers =
        new PriorityQueue<>(Comparator.comparingDouble(offer -> -offer.worth() * offer.luck()));
    for (Holder holder : holders.values()) {
      if (!holder.pace.hasBusyLink()) {
        offers.add(offerOf(holder, used, brief, random.nextDouble(1, NEAR_TIE)));
      }
    }
    while (!offers.isEmpty()) {
      Offer best = offers.remove();
      if (best.shares().stream().anyMatch(share -> share.isGathered)) {
        offers.add(offerOf(best.holder(), used, brief, best.luck()));
      } else if (best.worth() > NEAR_TIE) {
        best.holder().gathers = true;
        best.shares().forEach(share -> share.isGathered = true);
      }
    }
    for (Placed share : shares) {
      if (share.isGathered) {
        share.holders = share.holders.stream().filter(holder -> holder.gathers).toList();
      }
    }
  }

  private static Offer offerOf(Holder holder, Set<WorkerId> used, double brief, double luck) {
    double room = brief * holder.own.rate;
    List<Placed> wanted = new ArrayList<>();
    for (Placed share : holder.held) {
      if (!share.isGathered && share.work <= room) {
        wanted.add(share);
        room -= share.work;
      }
    }
    double worth = wanted.size() * (used.contains(holder.id) ? WORTH_OF_USED : 1);
    return new Offer(holder, wanted, worth / Math.max(1, holder.slowness), luck);
  }

  private void level() {
    List<Holder> takers = shares.stream().flatMap(it -> it.holders.stream()).distinct().toList();
    findEvenTime(takers.stream().map(taker -> taker.own).toList());
    findEvenTime(takers.stream().map(taker -> taker.machine).distinct().toList());
    List<Placed> surplus = new ArrayList<>();
    for (Placed share : shares) {
      Holder first = share.holders.getFirst();
      double luck = random.nextDouble();
      if (share.holders.size() == 1
          || (first.own.hasRoomFor(share, luck) && first.machine.hasRoomFor(share, luck))) {
        first.take(share);
      } else {
        surplus.add(share);
      }
    }
    surplus.sort(Comparator.comparingDouble(share -> -share.work));
    surplus.forEach(this::passOn);
  }

  private void findEvenTime(List<Backlog> backlogs) {
    double work = shares.stream().mapToDouble(share -> share.work).sum();
    double evenTime =
        Math.max(
            work / backlogs.stream().mapToDouble(backlog -> backlog.rate).sum(),
            work / shares.size() / median(backlogs, backlog -> backlog.rate));
    backlogs.forEach(backlog -> backlog.evenTime = evenTime);
  }

  /** The last step of a chain: a worker would get this share from that one, or as a surplus. */
  private record Step(Placed share, Optional<Holder> from) {}

  /** Gives more work to whichever nearby worker would then finish first, and to no other. */
  private void passOn(Placed surplus) {
    Map<Holder, Step> reached = chainsFrom(surplus);
    Holder taker = surplus.holders.getFirst();
    double soonest = Double.POSITIVE_INFINITY;
    for (Map.Entry<Holder, Step> end : reached.entrySet()) {
      Holder holder = end.getKey();
      Placed share = end.getValue().share();
      double luck = random.nextDouble();
      double lateness =
          holder.own.latenessWith(share, luck) + holder.machine.latenessWith(share, luck);
      if (lateness < soonest) {
        soonest = lateness;
        taker = holder;
      }
    }
    for (Step step = reached.get(taker); step != null; ) {
      taker.take(step.share());
      if (step.from().isEmpty()) {
        break;
      }
      taker = step.from().get();
      taker.giveUp(step.share());
      step = reached.get(taker);
    }
  }

  /** Each worker within a chain passes on a share that is at least as large as the one it gets. */
  private static Map<Holder, Step> chainsFrom(Placed surplus) {
    Map<Holder, Step> reached = new LinkedHashMap<>();
    surplus.holders.forEach(holder -> reached.put(holder, new Step(surplus, Optional.empty())));
    Deque<Map.Entry<Holder, Step>> frontier = new ArrayDeque<>(reached.entrySet());
    while (!frontier.isEmpty() && reached.size() < MOST_TAKERS) {
      Map.Entry<Holder, Step> next = frontier.remove();
      List<Placed> own = next.getKey().taken;
      for (Placed share : own.subList(Math.max(0, own.size() - MOST_SHARES_TO_PASS), own.size())) {
        Step step = new Step(share, Optional.of(next.getKey()));
        for (Holder to : share.holders) {
          if (share.work >= next.getValue().share().work && reached.putIfAbsent(to, step) == null) {
            frontier.add(Map.entry(to, step));
          }
        }
      }
    }
    return reached;
  }

  private static <T> double median(Collection<T> all, ToDoubleFunction<T> figure) {
    return all.stream().mapToDouble(figure).sorted().toArray()[(all.size() - 1) / 2];
  }
}
