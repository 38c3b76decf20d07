package io.stowage.coordinator.tiling;

import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Metering;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts one stage into task assignments, and chooses a worker for each. Below an operator that needs
 * equal keys together, such as a join, one task reads one partition of every leaf. Above all such
 * operators rows are independent, so a partition whose files have no common holder is simply read
 * by several tasks.
 *
 * <p>For example, a stage joins {@code shipments} and {@code scans}, which have the same two hash
 * partitions:
 *
 * <pre>
 *   partition   shipments   scans                  task
 *   0           a on w1,w2  c on w1,w2; d on w2,w3  reads a, c and d on w2
 *   1           b on w3,w4  e on w3,w4              reads b and e on w3
 * </pre>
 *
 * If w2 dies, no worker holds all files of partition 0. The result is then {@link Tiling.Apart},
 * naming {@code scans}. The caller runs that input as a stage of its own, in which c and d are read
 * by separate tasks, and the join's tasks fetch only those outputs that are on another worker.
 */
public final class Tiler {
  private static final long SERIES_ROWS_PER_TASK = 1 << 16;

  private final PhysicalPlan stage;
  private final Whereabouts whereabouts;
  private final Homes homes;
  private final IdentityHashMap<PhysicalPlan, Leaf> leaves = new IdentityHashMap<>();
  private Optional<Tiling> obstacle = Optional.empty();

  private Tiler(PhysicalPlan stage, Whereabouts whereabouts, Homes homes) {
    this.stage = stage;
    this.whereabouts = whereabouts;
    this.homes = homes;
    List<PhysicalPlan> nodes = stage.nodes().toList();
    IdentityHashMap<PhysicalPlan, Integer> numbers = new IdentityHashMap<>();
    nodes.forEach(node -> numbers.put(node, numbers.size()));
    leafNodes(stage)
        .forEach(
            node ->
                leaves.put(
                    node, Leaf.of(node, Objects.requireNonNull(numbers.get(node)), whereabouts)));
  }

  public static Tiling tile(PhysicalPlan stage, Whereabouts whereabouts, Homes homes) {
    return new Tiler(stage, whereabouts, homes).tile();
  }

  private Tiling tile() {
    List<Slot> slots = independent(stage);
    if (obstacle.isPresent()) {
      return obstacle.get();
    }
    spreadLeaves(stage).forEach(leaf -> Coverage.check(leaf, slots));
    Map<WorkerId, Long> load = new HashMap<>();
    List<Slot> seated = new ArrayList<>();
    for (Slot slot : slots) {
      Optional<WorkerId> best =
          slot.seats(whereabouts, seat -> load.getOrDefault(seat, 0L)).findFirst();
      if (best.isEmpty() && isApart(slot)) {
        return unreplicated(slot);
      }
      WorkerId worker = best.orElseThrow(Unavailable::noWorker);
      load.merge(worker, 1L, Long::sum);
      seated.add(slot.seatedOn(worker));
    }
    return new Tiling.Tiled(seated);
  }

  /** The tasks for a node above which no operator cares which rows share a task. */
  private List<Slot> independent(PhysicalPlan node) {
    if (Inputs.joinsCopies(node)) {
      Map<Integer, Feed> copies =
          copies(node.inputs().stream().filter(Inputs::isReplicated).findFirst().orElseThrow());
      PhysicalPlan probe =
          node.inputs().stream()
              .filter(input -> !Inputs.isReplicated(input))
              .findFirst()
              .orElseThrow();
      return independent(probe).stream().map(slot -> slot.with(copies)).toList();
    }
    if (Metering.hasNaiveTwin(node.operator())
        && !(node.distribution() instanceof Distribution.Scattered)) {
      return meeting(node);
    }
    if (Leaf.isLeaf(node)) {
      return LongScans.split(leaf(node), alone(leaf(node)), whereabouts);
    }
    if (node.operator() instanceof UnionAll
        && !(node.distribution() instanceof Distribution.Scattered)) {
      List<Slot> together = together(node);
      if (together.stream().noneMatch(this::isApart)) {
        return together;
      }
    }
    return node.inputs().stream().flatMap(input -> independent(input).stream()).toList();
  }

  private List<Slot> meeting(PhysicalPlan node) {
    List<Slot> slots = together(node);
    obstacle =
        obstacle.or(
            () ->
                slots.stream()
                    .filter(this::isApart)
                    .flatMap(slot -> strayInput(node, slot).stream())
                    .findFirst()
                    .map(Tiling.Apart::new));
    return slots;
  }

  /** One task for each partition that has any rows. It reads that partition of every leaf. */
  private List<Slot> together(PhysicalPlan node) {
    List<Leaf> spread = spreadLeaves(node);
    Map<Integer, Feed> copies = copies(node);
    if (!(node.distribution() instanceof Distribution.Partitioned partitioned)) {
      Map<Integer, Feed> feeds = new TreeMap<>(copies);
      spread.forEach(leaf -> feeds.put(leaf.number(), leaf.whole()));
      return List.of(slot(Optional.empty(), 0, feeds, homes.ofSingle(stage)));
    }
    Scheme cuts = Cuts.of(partitioned.scheme(), spread);
    List<List<List<Leaf.Item>>> items =
        spread.stream().map(leaf -> leaf.byPartition(cuts)).toList();
    boolean receives = spread.stream().anyMatch(Leaf::receives);
    List<Slot> slots = new ArrayList<>();
    for (int partition = 0; partition < cuts.partitions(); partition++) {
      Map<Integer, Feed> feeds = new TreeMap<>(copies);
      boolean empty = !receives;
      for (int i = 0; i < spread.size(); i++) {
        feeds.put(spread.get(i).number(), spread.get(i).feed().apply(items.get(i).get(partition)));
        empty &= items.get(i).get(partition).isEmpty();
      }
      if (!empty) {
        slots.add(
            slot(
                Optional.of(cuts),
                partition,
                feeds,
                homes.of(partitioned.scheme(), cuts.interval(partition))));
      }
    }
    return slots;
  }

  private List<Slot> alone(Leaf leaf) {
    Distribution distribution = leaf.node().distribution();
    if (leaf.node().operator() instanceof Series series
        && distribution instanceof Distribution.Scattered) {
      int count =
          Math.clamp(
              Math.ceilDiv(series.count(), SERIES_ROWS_PER_TASK),
              1,
              whereabouts.topology().placement().slices());
      return IntStream.range(0, count)
          .mapToObj(
              i ->
                  slot(
                      Optional.empty(),
                      0,
                      Map.of(leaf.number(), new Feed.Stretch(i, count)),
                      homes.anywhere(i, count)))
          .toList();
    }
    if (leaf.receives()) {
      return together(leaf.node());
    }
    List<Slot> slots = new ArrayList<>();
    if (distribution instanceof Distribution.Partitioned partitioned) {
      Scheme cuts = Cuts.of(partitioned.scheme(), List.of(leaf));
      List<List<Leaf.Item>> items = leaf.byPartition(cuts);
      for (int partition = 0; partition < cuts.partitions(); partition++) {
        for (Feed feed : byHolder(leaf, items.get(partition))) {
          slots.add(
              slot(
                  Optional.of(cuts),
                  partition,
                  Map.of(leaf.number(), feed),
                  homes.of(partitioned.scheme(), cuts.interval(partition))));
        }
      }
      return slots;
    }
    leaf.items().stream()
        .collect(Collectors.groupingBy(Leaf.Item::group, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            group ->
                byHolder(leaf, group)
                    .forEach(
                        feed ->
                            slots.add(
                                slot(
                                    Optional.empty(), 0, Map.of(leaf.number(), feed), List.of()))));
    return slots;
  }

  /** The items in their order, split wherever no single worker holds them all. */
  private List<Feed> byHolder(Leaf leaf, List<Leaf.Item> items) {
    if (items.isEmpty()) {
      return List.of();
    }
    Feed all = leaf.feed().apply(items);
    if (items.size() == 1 || !Feed.areApart(List.of(all), whereabouts)) {
      return List.of(all);
    }
    int half = items.size() / 2;
    return Stream.concat(
            byHolder(leaf, items.subList(0, half)).stream(),
            byHolder(leaf, items.subList(half, items.size())).stream())
        .toList();
  }

  /**
   * Finds the lowest operator whose inputs have no common worker in this task, and returns the
   * input that is cheapest to fetch.
   */
  private Optional<PhysicalPlan> strayInput(PhysicalPlan node, Slot slot) {
    if (Leaf.isLeaf(node) || !Feed.areApart(feeds(node, slot), whereabouts)) {
      return Optional.empty();
    }
    Optional<PhysicalPlan> lower =
        node.inputs().stream().flatMap(input -> strayInput(input, slot).stream()).findFirst();
    if (lower.isPresent() || !Metering.hasNaiveTwin(node.operator()) || Inputs.joinsCopies(node)) {
      return lower;
    }
    return Inputs.of(node)
        .filter(input -> Feed.confinement(feeds(input, slot), whereabouts).isPresent())
        .min(
            Comparator.comparing(
                    (PhysicalPlan input) -> !Feed.areApart(feeds(input, slot), whereabouts))
                .thenComparing(input -> !(input.operator() instanceof HeldScan))
                .thenComparingLong(input -> input.estimate().bytes()));
  }

  private Tiling unreplicated(Slot slot) {
    return leafNodes(stage)
        .filter(Inputs::isReplicated)
        .map(node -> slot.feeds().get(leaf(node).number()))
        .flatMap(
            feed ->
                feed instanceof Feed.Files files && !files.files().isEmpty()
                    ? Stream.of(files)
                    : Stream.empty())
        .min(
            Comparator.comparingInt(
                files -> Feed.confinement(List.of(files), whereabouts).orElseThrow().size()))
        .map(files -> new Tiling.Unreplicated(files.table()))
        .orElseThrow(Unavailable::noWorker);
  }

  /** A task that fetches outputs prefers the worker that holds the largest of them. */
  private Slot slot(
      Optional<Scheme> cuts, int partition, Map<Integer, Feed> feeds, List<WorkerId> home) {
    Stream<WorkerId> nearPieces =
        feeds.values().stream()
            .flatMap(
                feed ->
                    feed instanceof Feed.Aligned(int held, List<Integer> pieces)
                        ? pieces.stream().map(whereabouts.pieces(held)::get)
                        : Stream.empty())
            .sorted(Comparator.comparingLong(piece -> -piece.measure().bytes()))
            .map(Piece::worker);
    return new Slot(cuts, partition, feeds, Stream.concat(nearPieces, home.stream()).toList());
  }

  private boolean isApart(Slot slot) {
    Collection<Feed> feeds = slot.feeds().values();
    return slot.preferred().stream().noneMatch(home -> Feed.areReadableOn(home, feeds, whereabouts))
        && Feed.areApart(feeds, whereabouts);
  }

  private List<Feed> feeds(PhysicalPlan node, Slot slot) {
    return spreadLeaves(node).stream()
        .map(leaf -> Objects.requireNonNull(slot.feeds().get(leaf.number())))
        .toList();
  }

  private Map<Integer, Feed> copies(PhysicalPlan node) {
    return leafNodes(node)
        .filter(Inputs::isReplicated)
        .map(this::leaf)
        .collect(Collectors.toMap(Leaf::number, Leaf::whole));
  }

  private List<Leaf> spreadLeaves(PhysicalPlan node) {
    return leafNodes(node).filter(leaf -> !Inputs.isReplicated(leaf)).map(this::leaf).toList();
  }

  private Leaf leaf(PhysicalPlan node) {
    return Objects.requireNonNull(leaves.get(node));
  }

  private static Stream<PhysicalPlan> leafNodes(PhysicalPlan node) {
    return Leaf.isLeaf(node) ? Stream.of(node) : node.inputs().stream().flatMap(Tiler::leafNodes);
  }
}
