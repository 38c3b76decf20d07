package io.stowage.coordinator.taskplanning;

import io.stowage.model.error.SqlState;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.Values;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A leaf of a stage's plan, with the non-empty files or task outputs that it reads.
 *
 * @param number the number of its node in the stage
 */
record StageLeaf(
    PhysicalPlan node,
    int number,
    List<StoredItem> items,
    Function<List<StoredItem>, AssignedInput> toInput) {

  /**
   * A file or a task output.
   *
   * @param position its position among its table's files, or its stage's outputs
   * @param group the slice or partition whose items are all kept on the same workers
   */
  record StoredItem(int position, RoutingInterval interval, int group, long rows) {}

  static StageLeaf of(PhysicalPlan node, int number, PhysicalPlan stage, DataLocations locations) {
    return switch (node.operator()) {
      case TableScan scan when locations.manifestOf(scan.scan()).table().isExternal() ->
          ExternalScanSplitter.leaf(node, number, scan, locations, stage);
      case TableScan scan -> table(node, number, scan, locations);
      case MaterializedScan scan ->
          new StageLeaf(
              node,
              number,
              taskOutputs(scan, locations),
              items -> new AssignedInput.LocalOutputs(scan.outputId(), positions(items)));
      case Exchange(ExchangeKind movement) -> {
        MaterializedScan scan = (MaterializedScan) node.input().operator();
        if (scan.columns().contains(SpreadWindow.RANGE)) {
          // Like the samples for their bounds, the summaries of ranges are no shuffled rows.
          List<Integer> all =
              IntStream.range(0, locations.taskOutputs(scan.outputId()).size()).boxed().toList();
          yield new StageLeaf(
              node,
              number,
              List.of(),
              _ -> new AssignedInput.SomeSenders(scan.outputId(), all, true));
        }
        yield movement instanceof ExchangeKind.Align
            ? new StageLeaf(
                node,
                number,
                taskOutputs(scan, locations),
                items -> new AssignedInput.AlignedOutputs(scan.outputId(), positions(items)))
            : new StageLeaf(
                node, number, List.of(), _ -> new AssignedInput.AllSenders(scan.outputId()));
      }
      case Values _, GenerateSeries _, RecursiveRows _ ->
          new StageLeaf(node, number, List.of(), _ -> new AssignedInput.GeneratedRange(0, 1));
      case PhysicalOperator other -> throw new IllegalArgumentException(other + " is not a leaf");
    };
  }

  static boolean isLeaf(PhysicalPlan node) {
    return node.inputs().isEmpty() || node.operator() instanceof Exchange;
  }

  /** Whether it gets rows from an exchange or generates them, instead of reading stored items. */
  boolean receives() {
    AssignedInput whole = whole();
    return whole instanceof AssignedInput.AllSenders
        || whole instanceof AssignedInput.GeneratedRange;
  }

  /** Whether every worker should have all its rows, however the plan means to read them. */
  boolean isOnEveryWorker(DataLocations locations) {
    return node.operator() instanceof TableScan scan
        && locations.manifestOf(scan.scan()).table().layout().partitioning()
            instanceof TablePartitioning.Replicated;
  }

  /** The outputs that it gets through an exchange. */
  List<TaskOutput> senders(DataLocations locations) {
    return node.operator() instanceof Exchange
        ? locations.taskOutputs(((MaterializedScan) node.input().operator()).outputId())
        : List.of();
  }

  /** All the rows that it reads, receives or generates. */
  long rows(DataLocations locations) {
    return switch (node.operator()) {
      case Exchange _ -> senders(locations).stream().mapToLong(it -> it.measure().rows()).sum();
      case GenerateSeries series -> series.count();
      case PhysicalOperator _ -> items.stream().mapToLong(StoredItem::rows).sum();
    };
  }

  AssignedInput whole() {
    return toInput.apply(items);
  }

  /** The items that each partition must read. An item that reaches over several is in each. */
  List<List<StoredItem>> byPartition(Scheme cuts) {
    List<List<StoredItem>> partitions =
        Stream.<List<StoredItem>>generate(ArrayList::new).limit(cuts.partitions()).toList();
    items.forEach(
        item ->
            cuts.partitionsOf(item.interval())
                .forEach(partition -> partitions.get(partition).add(item)));
    return partitions;
  }

  private static StageLeaf table(
      PhysicalPlan node, int number, TableScan scan, DataLocations locations) {
    TableManifest manifest = locations.manifestOf(scan.scan());
    String table = manifest.table().name();
    Predicate<DataFile> mayPass =
        SubpartitionPruning.mayPass(locations.asStored(scan.scan()), manifest);
    Map<FileId, Long> firstRowIds = scan.scan().readsRowIds() ? manifest.firstRowIds() : Map.of();
    List<StoredItem> items = new ArrayList<>();
    for (int position = 0; position < manifest.files().size(); position++) {
      DataFile file = manifest.files().get(position);
      if (!mayPass.test(file)) {
        continue;
      }
      int group = file.partition();
      if (manifest.table().layout().partitioning()
          instanceof TablePartitioning.Partitioned spread) {
        if (scan.wanted().stream()
            .noneMatch(wanted -> wanted.overlaps(file.interval(), spread.slices().routing()))) {
          continue;
        }
        group = spread.slices().partitionsOf(file.interval()).findFirst().orElseThrow();
      }
      if (file.holders().stream().noneMatch(holder -> locations.holds(holder, file))) {
        throw new WorkersUnavailableException(
            SqlState.UNDEFINED_FILE,
            "no copy of file %s of table \"%s\" can be read; bring back one of the workers %s, or replace the table"
                .formatted(file.id(), table, file.holders()));
      }
      items.add(new StoredItem(position, file.interval(), group, file.rows()));
    }
    return new StageLeaf(
        node,
        number,
        items,
        chosen -> {
          List<DataFile> files = positions(chosen).stream().map(manifest.files()::get).toList();
          return new AssignedInput.Files(
              table,
              files,
              TaskInput.Portion.WHOLE,
              files.stream()
                  .flatMap(file -> Stream.ofNullable(firstRowIds.get(file.id())))
                  .toList());
        });
  }

  private static List<StoredItem> taskOutputs(MaterializedScan scan, DataLocations locations) {
    List<TaskOutput> outputs = locations.taskOutputs(scan.outputId());
    return IntStream.range(0, outputs.size())
        .mapToObj(
            i -> new StoredItem(i, outputs.get(i).interval(), i, outputs.get(i).measure().rows()))
        .filter(item -> item.rows() > 0)
        .toList();
  }

  private static List<Integer> positions(List<StoredItem> items) {
    return items.stream().map(StoredItem::position).toList();
  }
}
