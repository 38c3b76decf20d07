package io.stowage.coordinator.tiling;

import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.Values;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A leaf of a stage's plan, with the non-empty files or task outputs that it reads.
 *
 * @param number the number of its node in the stage
 */
record Leaf(PhysicalPlan node, int number, List<Item> items, Function<List<Item>, Feed> feed) {

  /**
   * A file or a task output.
   *
   * @param position its position among its table's files, or its stage's outputs
   * @param group the slice or partition whose items are all kept on the same workers
   */
  record Item(int position, Interval interval, int group, long rows) {}

  static Leaf of(PhysicalPlan node, int number, Whereabouts whereabouts) {
    return switch (node.operator()) {
      case TableScan scan -> table(node, number, scan, whereabouts);
      case HeldScan scan ->
          new Leaf(
              node,
              number,
              pieces(scan, whereabouts),
              items -> new Feed.Local(scan.held(), positions(items)));
      case Exchange(Movement movement) -> {
        HeldScan scan = (HeldScan) node.input().operator();
        yield movement instanceof Movement.Align
            ? new Leaf(
                node,
                number,
                pieces(scan, whereabouts),
                items -> new Feed.Aligned(scan.held(), positions(items)))
            : new Leaf(node, number, List.of(), _ -> new Feed.Senders(scan.held()));
      }
      case Values _, Series _ -> new Leaf(node, number, List.of(), _ -> new Feed.Stretch(0, 1));
      case PhysicalOperator other -> throw new IllegalArgumentException(other + " is not a leaf");
    };
  }

  static boolean isLeaf(PhysicalPlan node) {
    return node.inputs().isEmpty() || node.operator() instanceof Exchange;
  }

  /** Whether it gets rows from an exchange or generates them, instead of reading stored items. */
  boolean receives() {
    Feed whole = whole();
    return whole instanceof Feed.Senders || whole instanceof Feed.Stretch;
  }

  Feed whole() {
    return feed.apply(items);
  }

  /** The items that each partition must read. An item that reaches over several is in each. */
  List<List<Item>> byPartition(Scheme cuts) {
    List<List<Item>> partitions =
        Stream.<List<Item>>generate(ArrayList::new).limit(cuts.partitions()).toList();
    items.forEach(
        item ->
            cuts.partitionsOf(item.interval())
                .forEach(partition -> partitions.get(partition).add(item)));
    return partitions;
  }

  private static Leaf table(
      PhysicalPlan node, int number, TableScan scan, Whereabouts whereabouts) {
    Manifest manifest = whereabouts.manifest(scan.scan().table());
    String table = manifest.table().name();
    List<Item> items = new ArrayList<>();
    for (int position = 0; position < manifest.files().size(); position++) {
      DataFile file = manifest.files().get(position);
      int group = file.partition();
      if (manifest.table().layout().spread() instanceof Spread.Partitioned spread) {
        if (scan.wanted().stream()
            .noneMatch(wanted -> wanted.overlaps(file.interval(), spread.slices().routing()))) {
          continue;
        }
        group = spread.slices().partitionsOf(file.interval()).findFirst().orElseThrow();
      }
      if (file.holders().stream().noneMatch(holder -> whereabouts.holds(holder, file))) {
        throw new Unavailable(
            SqlState.UNDEFINED_FILE,
            "no copy of file %s of table \"%s\" can be read; bring back one of the workers %s, or replace the table"
                .formatted(file.id(), table, file.holders()));
      }
      items.add(new Item(position, file.interval(), group, file.rows()));
    }
    return new Leaf(
        node,
        number,
        items,
        chosen ->
            new Feed.Files(
                table,
                positions(chosen).stream().map(manifest.files()::get).toList(),
                Source.Stretch.WHOLE));
  }

  private static List<Item> pieces(HeldScan scan, Whereabouts whereabouts) {
    List<Piece> pieces = whereabouts.pieces(scan.held());
    return IntStream.range(0, pieces.size())
        .mapToObj(i -> new Item(i, pieces.get(i).interval(), i, pieces.get(i).measure().rows()))
        .filter(item -> item.rows() > 0)
        .toList();
  }

  private static List<Integer> positions(List<Item> items) {
    return items.stream().map(Item::position).toList();
  }
}
