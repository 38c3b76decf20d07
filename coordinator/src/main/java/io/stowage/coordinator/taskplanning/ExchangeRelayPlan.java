package io.stowage.coordinator.taskplanning;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Routes an exchange among many workers through intermediate tasks, called relays. Each relay
 * collects what one group of senders has for one group of receivers, and keeps it like any other
 * task output. Among 600 workers, 360,000 calls with a few rows each become some 20,000 with full
 * blocks, and a broadcast leaves its holder 25 times instead of 600.
 *
 * <p>A relay runs on one of its own receivers, so the exchange meets no further worker, and a
 * worker calls only its own group and one group of senders.
 *
 * <p>A larger exchange goes by machine: each relay collects from the workers of its own machine, so
 * rows cross the network only once, and a receiver calls each machine instead of each worker. The
 * largest need no relays. A relay merges if the exchange does, so order is kept.
 *
 * @param plan the plan of the relays' stage
 * @param assignments one task for each pair of a sender group and a receiver group
 * @param readBy for each receiver, the positions of its relays among those tasks
 */
public record ExchangeRelayPlan(
    PhysicalPlan plan, List<TaskAssignment> assignments, List<List<Integer>> readBy) {
  /** A call costs about as much as passing on so many bytes of rows. */
  private static final long CALL_BYTES = 16 << 10;

  /** On a full link, only blocks this small take no more bytes for crossing it twice. */
  private static final long CALL_BYTES_ON_FULL_LINK = 2 << 10;

  /** A relay's task costs about as much as so many calls. */
  private static final int CALLS_PER_TASK = 4;

  /** Relays make a job wait for one more stage, so they must save about 0.2 s of calls. */
  private static final int FEWEST_SAVED_CALLS = 400;

  /**
   * With more for each pair of workers, handling the rows twice costs more than the connections.
   */
  private static final long DIRECT_BYTES = 128 << 10;

  /** Groups are made smaller while a relay would pass on more than this. */
  private static final long RELAY_BYTES = 512 << 10;

  /**
   * How much an exchange may ask of one worker before it is given relays.
   *
   * @param peers how many peers it may have when it has few bytes for each
   * @param requests how many outputs its tasks may read, counting each once for every task
   */
  public record Limits(int peers, long requests) {
    public static final Limits NONE = new Limits(Integer.MAX_VALUE, Long.MAX_VALUE);

    /** What a worker keeps for a request, uncharged, however few rows that has. */
    private static final long REQUEST_BYTES = 1 << 10;

    /** Requests may take this part of a job's memory. Many more jobs may run than it expects. */
    private static final long SHARES_OF_MEMORY = 4;

    /** All jobs together may make as many requests as so many of them alone. */
    private static final long JOBS_AT_THEIR_LIMIT = 8;

    /** Relays would not make fewer. */
    private static final long FEW_REQUESTS = 1 << 10;

    /**
     * The limits for all the exchanges that one job runs at a time, given its memory at a worker.
     */
    public static Limits of(int peers, long memory) {
      return new Limits(peers, memory / SHARES_OF_MEMORY / REQUEST_BYTES);
    }

    /** The requests that all the jobs of one of so many coordinators may make together. */
    public long requestsOfAllJobs(int coordinators) {
      return LongMath.saturatedMultiply(requests, JOBS_AT_THEIR_LIMIT) / Math.max(1, coordinators);
    }

    private boolean admit(long wanted, LongPredicate claimRoom) {
      return wanted <= requests && (wanted <= FEW_REQUESTS || claimRoom.test(wanted));
    }

    /** The limits for each of so many exchanges that run at once. */
    public Limits sharedBy(int exchanges) {
      return new Limits(peers, Math.max(FEW_REQUESTS, requests / Math.max(1, exchanges)));
    }
  }

  /**
   * The relays for an exchange, or empty if it is cheaper without them.
   *
   * @param senders all task outputs of its input
   * @param receivers the tasks that read it, in order
   * @param claimRoom takes room for so many requests beside those of other jobs, if there is any
   */
  public static Optional<ExchangeRelayPlan> of(
      PhysicalPlan exchange,
      List<TaskOutput> senders,
      List<TaskAssignment> receivers,
      Limits limits,
      LongPredicate claimRoom,
      TaskPlacement taskPlacement) {
    if (receivers.size() <= 1) {
      return Optional.empty();
    }
    List<Integer> filled =
        IntStream.range(0, senders.size())
            .filter(i -> senders.get(i).measure().rows() > 0)
            .boxed()
            .toList();
    int from = (int) filled.stream().map(i -> senders.get(i).worker()).distinct().count();
    List<WorkerId> to =
        receivers.stream().map(ExchangeRelayPlan::preferredWorker).distinct().toList();
    if (from == 0) {
      return Optional.empty();
    }
    JobFootprint footprint = taskPlacement.footprint();
    int maxExchangePeers = limits.peers();
    boolean broadcast = movementOf(exchange) instanceof ExchangeKind.Broadcast;
    long pairs = (long) from * to.size();
    long bytes = senders.stream().mapToLong(output -> output.measure().bytes()).sum();
    long pairBytes = 1 + bytes / (broadcast ? from : pairs);
    boolean manyPairs = pairs > (long) maxExchangePeers * maxExchangePeers;
    boolean fewSources = broadcast && to.size() > maxExchangePeers && to.size() > 4 * from;
    long requests = (long) filled.size() * receivers.size() / to.size();
    boolean needsRelays =
        (manyPairs && pairBytes < CALL_BYTES) || fewSources || !limits.admit(requests, claimRoom);
    if (!broadcast && (needsRelays || (manyPairs && pairBytes < DIRECT_BYTES))) {
      List<List<Integer>> machines =
          List.copyOf(
              filled.stream()
                  .collect(
                      Collectors.groupingBy(
                          i -> taskPlacement.machineOf(senders.get(i).worker()),
                          LinkedHashMap::new,
                          Collectors.toList()))
                  .values());
      if ((needsRelays ? filled.size() : from) >= 2 * machines.size()
          && bytes / machines.size() / to.size() >= CALL_BYTES
          && (!needsRelays
              || limits.admit((long) machines.size() * receivers.size() / to.size(), claimRoom))) {
        List<List<WorkerId>> hosts =
            machines.stream()
                .map(own -> own.stream().map(i -> senders.get(i).worker()).distinct().toList())
                .map(footprint::quickest)
                .toList();
        return Optional.of(
            between(
                exchange,
                machines,
                ReceiverGroups.byPartition(receivers, Math.ceilDiv(from, machines.size())),
                group -> hosts.stream().map(own -> own.get(group % own.size())).toList()));
      }
    }
    double even = Math.sqrt(Math.max(from, to.size()));
    int width =
        (int)
            Math.min(maxExchangePeers, Math.max(even, Math.sqrt((double) RELAY_BYTES / pairBytes)));
    int count = Math.ceilDiv(to.size(), width);
    int senderGroups = Math.ceilDiv(from, width);
    long relayedCalls =
        (long) from * count
            + (long) to.size() * senderGroups
            + (long) CALLS_PER_TASK * count * senderGroups
            + (broadcast ? bytes * count : bytes)
                / (footprint.hasBusyLink() ? CALL_BYTES_ON_FULL_LINK : CALL_BYTES);
    if (!needsRelays && (limits.equals(Limits.NONE) || pairs - relayedCalls < FEWEST_SAVED_CALLS)) {
      return Optional.empty();
    }
    ReceiverGroups groups =
        broadcast
            ? ReceiverGroups.byWorker(receivers, to, count)
            : ReceiverGroups.byPartition(receivers, count);
    ListMultimap<Integer, WorkerId> members = ArrayListMultimap.create();
    for (int i = 0; i < receivers.size(); i++) {
      members.put(groups.ofReceiver().get(i), preferredWorker(receivers.get(i)));
    }
    return Optional.of(
        between(
            exchange,
            split(filled, senderGroups),
            groups,
            group ->
                footprint.relaysAmong(
                    members.containsKey(group) ? members.get(group) : to, senderGroups)));
  }

  /**
   * The groups of receivers.
   *
   * @param cuts routes each row to its group; empty if every group gets every row
   * @param ofReceiver the group of each
   */
  private record ReceiverGroups(int count, Optional<Scheme> cuts, List<Integer> ofReceiver) {
    /** A worker's tasks share one copy of a broadcast, so they must ask the same relays. */
    static ReceiverGroups byWorker(
        List<TaskAssignment> receivers, List<WorkerId> workers, int count) {
      Map<WorkerId, Integer> groups = new HashMap<>();
      workers.forEach(worker -> groups.put(worker, groups.size() % count));
      return new ReceiverGroups(
          count,
          Optional.empty(),
          receivers.stream().map(ExchangeRelayPlan::preferredWorker).map(groups::get).toList());
    }

    static ReceiverGroups byPartition(List<TaskAssignment> receivers, int count) {
      Scheme fine = receivers.getFirst().cuts().orElseThrow();
      int width = Math.ceilDiv(fine.partitions(), count);
      List<RoutingPoint> bounds =
          IntStream.iterate(width, first -> first < fine.partitions(), first -> first + width)
              .mapToObj(first -> fine.bounds().get(first - 1))
              .toList();
      return new ReceiverGroups(
          bounds.size() + 1,
          Optional.of(Scheme.of(fine.routing(), bounds)),
          receivers.stream().map(assignment -> assignment.partition() / width).toList());
    }
  }

  /** {@code relaysOfGroup} gives, for a group of receivers, a worker for each group of senders. */
  private static ExchangeRelayPlan between(
      PhysicalPlan exchange,
      List<List<Integer>> senders,
      ReceiverGroups receiverGroups,
      IntFunction<List<WorkerId>> relaysOfGroup) {
    int stageId = ((MaterializedScan) exchange.input().operator()).outputId();
    List<TaskAssignment> assignments = new ArrayList<>();
    List<List<Integer>> ofReceiverGroup = new ArrayList<>();
    for (int receiverGroup = 0; receiverGroup < receiverGroups.count(); receiverGroup++) {
      ofReceiverGroup.add(
          IntStream.range(assignments.size(), assignments.size() + senders.size())
              .boxed()
              .toList());
      List<WorkerId> relays = relaysOfGroup.apply(receiverGroup);
      for (int group = 0; group < senders.size(); group++) {
        assignments.add(
            new TaskAssignment(
                receiverGroups.cuts(),
                receiverGroups.cuts().isPresent() ? receiverGroup : 0,
                Map.of(0, new AssignedInput.SomeSenders(stageId, senders.get(group), true)),
                List.of(relays.get(group))));
      }
    }
    ExchangeKind movement =
        movementOf(exchange)
                instanceof ExchangeKind.Repartition(Scheme _, List<ColumnOrLiteral> keys)
            ? new ExchangeKind.Repartition(receiverGroups.cuts().orElseThrow(), keys)
            : new ExchangeKind.Gather();
    DeliveredProperties delivered =
        new DeliveredProperties(new Distribution.Scattered(), exchange.delivered().order());
    return new ExchangeRelayPlan(
        new PhysicalPlan(new Exchange(movement), exchange.inputs(), delivered, exchange.estimate()),
        assignments,
        receiverGroups.ofReceiver().stream().map(ofReceiverGroup::get).toList());
  }

  private static List<List<Integer>> split(List<Integer> all, int parts) {
    return IntStream.range(0, parts)
        .mapToObj(i -> all.subList(i * all.size() / parts, (i + 1) * all.size() / parts))
        .toList();
  }

  private static ExchangeKind movementOf(PhysicalPlan exchange) {
    return ((Exchange) exchange.operator()).movement();
  }

  private static WorkerId preferredWorker(TaskAssignment assignment) {
    return assignment.preferred().getFirst();
  }
}
