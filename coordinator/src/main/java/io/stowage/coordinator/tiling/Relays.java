package io.stowage.coordinator.tiling;

import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Delivered;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Routes an exchange among many workers through intermediate tasks, called relays. Each relay
 * collects what one group of senders has for one group of receivers, and keeps it like any other
 * task output. Among 600 workers, 360,000 calls with a few rows each become some 20,000 with full
 * blocks, and a broadcast leaves its holder 25 times instead of 600.
 *
 * <p>Groups of senders are consecutive, and a relay merges if the exchange does, so order is kept.
 *
 * @param plan the plan of the relays' stage
 * @param slots one task for each pair of a sender group and a receiver group
 * @param readBy for each receiver, the positions of its relays among those tasks
 */
public record Relays(PhysicalPlan plan, List<Slot> slots, List<List<Integer>> readBy) {
  /** A call costs about as much as passing on so many bytes of rows. */
  private static final long CALL_BYTES = 16 << 10;

  /** Groups are made smaller while a relay would pass on more than this. */
  private static final long RELAY_BYTES = 512 << 10;

  /**
   * The relays for an exchange, or empty if it is cheaper without them.
   *
   * @param senders all task outputs of its input
   * @param receivers the tasks that read it, in order
   * @param fan how many peers one worker may have when it has few bytes for each
   */
  public static Optional<Relays> of(
      PhysicalPlan exchange, List<Piece> senders, List<Slot> receivers, int fan, Homes homes) {
    if (receivers.size() <= 1) {
      return Optional.empty();
    }
    List<Integer> filled =
        IntStream.range(0, senders.size())
            .filter(i -> senders.get(i).measure().rows() > 0)
            .boxed()
            .toList();
    int from = (int) filled.stream().map(i -> senders.get(i).worker()).distinct().count();
    List<WorkerId> to = receivers.stream().map(Relays::seat).distinct().toList();
    if (from == 0) {
      return Optional.empty();
    }
    boolean broadcast = movementOf(exchange) instanceof Movement.Broadcast;
    long pairs = (long) from * to.size();
    long bytes = senders.stream().mapToLong(piece -> piece.measure().bytes()).sum();
    long pairBytes = 1 + bytes / (broadcast ? from : pairs);
    boolean manyCalls = pairs > (long) fan * fan && pairBytes < CALL_BYTES;
    boolean fewSources = broadcast && to.size() > fan && to.size() > 4 * from;
    if (!manyCalls && !fewSources) {
      return Optional.empty();
    }

    double even = Math.sqrt(Math.max(from, to.size()));
    int width = (int) Math.min(fan, Math.max(even, Math.sqrt((double) RELAY_BYTES / pairBytes)));
    int count = Math.ceilDiv(to.size(), width);
    return Optional.of(
        between(
            exchange,
            split(filled, Math.ceilDiv(from, width)),
            broadcast
                ? Audiences.byWorker(receivers, to, count)
                : Audiences.byPartition(receivers, count),
            homes));
  }

  /**
   * The groups of receivers.
   *
   * @param cuts routes each row to its group; empty if every group gets every row
   * @param ofReceiver the group of each
   */
  private record Audiences(int count, Optional<Scheme> cuts, List<Integer> ofReceiver) {
    /** A worker's tasks share one copy of a broadcast, so they must ask the same relays. */
    static Audiences byWorker(List<Slot> receivers, List<WorkerId> workers, int count) {
      Map<WorkerId, Integer> groups = new HashMap<>();
      workers.forEach(worker -> groups.put(worker, groups.size() % count));
      return new Audiences(
          count, Optional.empty(), receivers.stream().map(Relays::seat).map(groups::get).toList());
    }

    static Audiences byPartition(List<Slot> receivers, int count) {
      Scheme fine = receivers.getFirst().cuts().orElseThrow();
      int width = Math.ceilDiv(fine.partitions(), count);
      List<Point> bounds =
          IntStream.iterate(width, first -> first < fine.partitions(), first -> first + width)
              .mapToObj(first -> fine.bounds().get(first - 1))
              .toList();
      return new Audiences(
          bounds.size() + 1,
          Optional.of(Scheme.of(fine.routing(), bounds)),
          receivers.stream().map(slot -> slot.partition() / width).toList());
    }
  }

  private static Relays between(
      PhysicalPlan exchange, List<List<Integer>> senders, Audiences audiences, Homes homes) {
    int held = ((HeldScan) exchange.input().operator()).held();
    List<Slot> slots = new ArrayList<>();
    List<List<Integer>> ofAudience = new ArrayList<>();
    for (int audience = 0; audience < audiences.count(); audience++) {
      ofAudience.add(IntStream.range(slots.size(), slots.size() + senders.size()).boxed().toList());
      for (List<Integer> group : senders) {
        slots.add(
            new Slot(
                audiences.cuts(),
                audiences.cuts().isPresent() ? audience : 0,
                Map.of(0, new Feed.Shares(held, group, true)),
                homes.anywhere(slots.size(), audiences.count() * senders.size())));
      }
    }
    Movement movement =
        movementOf(exchange) instanceof Movement.Repartition(Scheme _, List<Operand> keys)
            ? new Movement.Repartition(audiences.cuts().orElseThrow(), keys)
            : new Movement.Gather();
    Delivered delivered = new Delivered(new Distribution.Scattered(), exchange.delivered().order());
    return new Relays(
        new PhysicalPlan(new Exchange(movement), exchange.inputs(), delivered, exchange.estimate()),
        slots,
        audiences.ofReceiver().stream().map(ofAudience::get).toList());
  }

  private static List<List<Integer>> split(List<Integer> all, int parts) {
    return IntStream.range(0, parts)
        .mapToObj(i -> all.subList(i * all.size() / parts, (i + 1) * all.size() / parts))
        .toList();
  }

  private static Movement movementOf(PhysicalPlan exchange) {
    return ((Exchange) exchange.operator()).movement();
  }

  private static WorkerId seat(Slot slot) {
    return slot.preferred().getFirst();
  }
}
