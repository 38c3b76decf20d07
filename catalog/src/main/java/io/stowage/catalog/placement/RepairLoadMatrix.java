package io.stowage.catalog.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.stream.Stream;

/**
 * How much each machine would have to send if another one died, for choosing the members of
 * copysets. Machines are numbered from zero.
 *
 * <p>In the copyset (a, b, t), a and b are together in many other copysets too. So if a dies, b's
 * link is full at once, and t must send the whole slice. If t dies, a and b can each send half.
 */
final class RepairLoadMatrix {
  private static final int WHOLE_SLICE = 2;
  private static final int HALF_SLICE = 1;

  /** The repair that is about to start counts for more than any that may follow. */
  private static final int RECEIVING_COST = 1000;

  /** For each machine that may die, the others that would send, counted in half slices. */
  private final List<Multiset<Integer>> senders;

  private final int[] received;
  private boolean spreadsReceivers;

  RepairLoadMatrix(int machines) {
    senders = Stream.<Multiset<Integer>>generate(HashMultiset::create).limit(machines).toList();
    received = new int[machines];
  }

  /**
   * Notes that a worker has left, so that whoever takes one of its places must receive its files.
   */
  void spreadReceivers() {
    spreadsReceivers = true;
  }

  void receive(int machine, int places) {
    received[machine] = Math.max(0, received[machine] + places);
  }

  /** Counts a copyset, or with {@code times} negative forgets it. */
  void add(int first, int second, int third, int times) {
    add(first, second, WHOLE_SLICE * times);
    add(second, first, WHOLE_SLICE * times);
    for (int paired : new int[] {first, second}) {
      add(paired, third, WHOLE_SLICE * times);
      add(third, paired, HALF_SLICE * times);
    }
  }

  private void add(int dead, int sender, int halves) {
    senders.get(dead).setCount(sender, senders.get(dead).count(sender) + halves);
  }

  /** Zero if the two machines share no copyset, and the newcomer has nothing else to receive. */
  int costOfJoining(int newcomer, int member) {
    return WHOLE_SLICE * senders.get(member).count(newcomer)
        + HALF_SLICE * senders.get(newcomer).count(member)
        + (spreadsReceivers ? RECEIVING_COST * received[newcomer] : 0);
  }
}
