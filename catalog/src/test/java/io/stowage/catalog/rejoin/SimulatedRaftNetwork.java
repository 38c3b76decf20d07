package io.stowage.catalog.rejoin;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * Seeded time, and links that lose, delay, repeat and reorder messages, or fail in one direction
 * for a while.
 */
final class SimulatedRaftNetwork {
  private record Event(long at, long order, Runnable action) {}

  final SplittableRandom random;

  /** The other messages on a link that has failed arrive once it works again. */
  double lossRateWhileHeld = 0.5;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final long[][] heldUntil;
  private final double lossRate;
  private boolean calm;
  private long now;
  private long scheduled;

  SimulatedRaftNetwork(long seed, int members) {
    random = new SplittableRandom(seed);
    heldUntil = new long[members][members];
    lossRate = random.nextDouble(0.1);
  }

  long now() {
    return now;
  }

  void after(long delay, Runnable action) {
    events.add(new Event(now + delay, scheduled++, action));
  }

  void send(int from, int to, Runnable delivery) {
    if (calm || from == to) {
      after(1, delivery);
      return;
    }
    long held = Math.max(0, heldUntil[from][to] - now);
    for (int copies = chance(0.05) ? 2 : 1; copies > 0; copies--) {
      if (!chance(held > 0 ? lossRateWhileHeld : lossRate)) {
        after(held + 1 + random.nextInt(chance(0.05) ? 600 : 4), delivery);
      }
    }
  }

  void hold(int from, int to, long time) {
    heldUntil[from][to] = now + time;
  }

  /** A member that is only cut off may seem absent too, and now and then any other. */
  boolean seemsDown(int from, int to) {
    return !calm && (heldUntil[from][to] > now || chance(0.01));
  }

  void calmDown() {
    calm = true;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  void runFor(long time) {
    long end = now + time;
    while (!events.isEmpty() && events.element().at() <= end) {
      Event next = events.remove();
      now = next.at();
      next.action().run();
    }
    now = end;
  }
}
