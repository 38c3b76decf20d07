package io.stowage.coordinator.workload;

import io.stowage.catalog.job.LayoutUsage;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Distribution;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataSize;
import io.stowage.optimizer.advice.LayoutProposal;
import io.stowage.optimizer.advice.SecondLayoutCandidate;
import io.stowage.optimizer.advice.SecondLayoutCandidateFinder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Derives a job's {@link LayoutUsage} from its plan as it was executed. */
public final class LayoutUsageRecorder {
  /** Only the largest exchanges and reads are kept, which bounds the size of a job's record. */
  private static final int MOST_ENTRIES = 16;

  /** The exchanges of very wide scans are left out for the same reason. */
  private static final int MOST_FIELDS = 128;

  private final ExecutedPlan executed;
  private final TableLookup tables;
  private final int slices;

  /** For each node, the nodes that read its output. A shared subplan has several. */
  private final IdentityHashMap<PhysicalPlan, List<PhysicalPlan>> readers = new IdentityHashMap<>();

  private final PlanWalk<PhysicalPlan, Double> savings = PlanWalk.byNode();

  private LayoutUsageRecorder(ExecutedPlan executed, TableLookup tables, int slices) {
    this.executed = executed;
    this.tables = tables;
    this.slices = slices;
    executed
        .plan()
        .nodes()
        .forEach(
            node ->
                inputsOf(node)
                    .forEach(
                        input -> readers.computeIfAbsent(input, _ -> new ArrayList<>()).add(node)));
  }

  /** Empty if the job exchanged no table scan and read no second layout. */
  public static Optional<LayoutUsage> of(
      ExecutedPlan executed, Optional<LogicalQuery> query, TableLookup tables, int slices) {
    if (executed
        .plan()
        .nodes()
        .anyMatch(
            node ->
                node.operator() instanceof TableScan scan
                    && PastTableName.isOne(scan.scan().table()))) {
      // No layout can be given to the past.
      return Optional.empty();
    }
    LayoutUsageRecorder recorder = new LayoutUsageRecorder(executed, tables, slices);
    return Optional.of(
            new LayoutUsage(recorder.exchanges(query), recorder.reads(), recorder.crossings()))
        .filter(usage -> !usage.equals(LayoutUsage.NONE));
  }

  private List<LayoutUsage.ScanExchange> exchanges(Optional<LogicalQuery> query) {
    return SecondLayoutCandidateFinder.of(executed.plan(), query, tables).stream()
        .map(this::exchange)
        .filter(exchange -> exchange.bytes() > 0 && exchange.fields().size() <= MOST_FIELDS)
        .sorted(Comparator.comparingLong(LayoutUsage.ScanExchange::bytes).reversed())
        .limit(MOST_ENTRIES)
        .toList();
  }

  private LayoutUsage.ScanExchange exchange(SecondLayoutCandidate candidate) {
    LayoutProposal layout = candidate.proposal();
    Table table = layout.source(tables);
    return new LayoutUsage.ScanExchange(
        table.name(),
        table.layoutVersion(),
        WorkloadLayoutProfile.hashOfNames(table.fields()),
        layout.fields(),
        layout.keys(),
        layout.order(),
        layout.byRange(),
        Math.round(candidate.share() * sizeOf(candidate.exchange()).bytes()),
        layout.join());
  }

  private List<LayoutUsage.GroupCrossing> crossings() {
    return executed
        .plan()
        .nodes()
        .flatMap(node -> crossing(node).stream())
        .filter(crossing -> crossing.bytes() > 0)
        .limit(MOST_ENTRIES)
        .toList();
  }

  /**
   * An exchange that changes neither the routing nor the keys of its rows, but only their group.
   */
  private Optional<LayoutUsage.GroupCrossing> crossing(PhysicalPlan node) {
    if (!(node.operator() instanceof Exchange)
        || !(node.distribution() instanceof Distribution.Partitioned to)
        || !(node.input().distribution() instanceof Distribution.Partitioned from)
        || !from.keys().equals(to.keys())
        || !from.scheme().routing().equals(to.scheme().routing())) {
      return Optional.empty();
    }
    PhysicalPlan meeting = node;
    while (meeting.inputs().size() == 1 && readers.containsKey(meeting)) {
      meeting = readers.get(meeting).getFirst();
    }
    Optional<Table> partner = firstScanned(inPlaceBelow(meeting), _ -> true);
    return partner
        .flatMap(table -> table.layout().slices())
        .flatMap(
            staying ->
                firstScanned(
                    inPlaceBelow(node),
                    slices -> !slices.liesIn(staying.group(), staying.partitions())))
        .map(
            moved ->
                new LayoutUsage.GroupCrossing(
                    moved.name(),
                    moved.layoutVersion(),
                    partner.orElseThrow().name(),
                    sizeOf(node).bytes()));
  }

  @SuppressWarnings("ReferenceEquality")
  private Stream<PhysicalPlan> inPlaceBelow(PhysicalPlan node) {
    return PlanWalk.reachable(
            node,
            it ->
                inputsOf(it).stream()
                    .filter(input -> it == node || !(input.operator() instanceof Exchange))
                    .toList())
        .stream()
        .skip(1);
  }

  private Optional<Table> firstScanned(Stream<PhysicalPlan> nodes, Predicate<Scheme> withSlices) {
    return nodes
        .flatMap(
            node ->
                node.operator() instanceof TableScan scan
                    ? tables.find(scan.scan().table()).stream()
                    : Stream.empty())
        .filter(
            table -> !table.isExternal() && table.layout().slices().filter(withSlices).isPresent())
        .findFirst();
  }

  private List<LayoutUsage.LayoutRead> reads() {
    return executed
        .plan()
        .nodes()
        .flatMap(
            node ->
                node.operator() instanceof TableScan table
                    ? read(node, table.scan()).stream()
                    : Stream.empty())
        .sorted(Comparator.comparingLong(LayoutUsage.LayoutRead::savedBytes).reversed())
        .limit(MOST_ENTRIES)
        .toList();
  }

  private Optional<LayoutUsage.LayoutRead> read(PhysicalPlan node, Scan scan) {
    if (scan.part() instanceof TablePart.InLayout(String layout)) {
      return Optional.of(
          new LayoutUsage.LayoutRead(
              scan.table(), layout, Math.round(savedAbove(node)), remainderBeside(node)));
    }
    return NamedStoredJoin.find(scan.table(), tables)
        .map(
            stored ->
                new LayoutUsage.LayoutRead(
                    stored.table().name(),
                    stored.layout().name(),
                    Math.round(savedAbove(node)),
                    0));
  }

  /**
   * The bytes of this node's output that stayed in place at the first operator which needs equal
   * keys together. It is 0 if they met an exchange first, as when a layout was read only for its
   * order.
   */
  private double savedAbove(PhysicalPlan node) {
    return savings.visit(node, () -> savedByReaders(node));
  }

  private double savedByReaders(PhysicalPlan node) {
    double saved = 0;
    for (PhysicalPlan reader : readers.getOrDefault(node, List.of())) {
      if (needsKeysTogether(reader)) {
        saved += wouldHaveMoved(node, reader);
      } else if (reader.operator() instanceof UnionAll) {
        double rows = reader.inputs().stream().mapToDouble(input -> sizeOf(input).rows()).sum();
        saved += savedAbove(reader) * sizeOf(node).rows() / Math.max(1, rows);
      } else if (!(reader.operator() instanceof Exchange(ExchangeKind kind))
          || kind instanceof ExchangeKind.Align) {
        saved += savedAbove(reader);
      }
    }
    return saved;
  }

  private static boolean needsKeysTogether(PhysicalPlan node) {
    return NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator())
        && node.inputs().stream().noneMatch(NaiveExchangePointFinder::isReplicated);
  }

  /** Without the layout, each task would have aggregated partially and sent one row for a group. */
  private double wouldHaveMoved(PhysicalPlan input, PhysicalPlan reader) {
    DataSize size = sizeOf(input);
    boolean aggregates =
        reader.operator() instanceof HashAggregate || reader.operator() instanceof StreamAggregate;
    double rows = aggregates ? Math.min(size.rows(), slices * sizeOf(reader).rows()) : size.rows();
    return size.bytes() * rows / Math.max(1, size.rows());
  }

  /** A lagging layout is read in a union with a scan of the newer files. */
  private long remainderBeside(PhysicalPlan node) {
    List<PhysicalPlan> above = readers.getOrDefault(node, List.of());
    if (above.isEmpty() || NaiveShuffleMeteringPoints.hasNaiveTwin(above.getFirst().operator())) {
      return 0;
    }
    PhysicalPlan reader = above.getFirst();
    return reader.operator() instanceof UnionAll
        ? reader.inputs().stream().mapToLong(this::remainderBelow).sum()
        : remainderBeside(reader);
  }

  private long remainderBelow(PhysicalPlan top) {
    return PlanWalk.reachable(top, this::inputsOf).stream()
        .filter(
            node ->
                node.operator() instanceof TableScan table
                    && table.scan().part() instanceof TablePart.Remainder)
        .mapToLong(node -> sizeOf(node).bytes())
        .sum();
  }

  private List<PhysicalPlan> inputsOf(PhysicalPlan node) {
    return executed.plan().sourcesOf(node);
  }

  /** Tasks count rows everywhere, but bytes only where the byte bound needs them. */
  private DataSize sizeOf(PhysicalPlan node) {
    DataSize measured = executed.measured().getOrDefault(node, DataSize.ZERO);
    double rowBytes = (double) node.estimate().bytes() / Math.max(1, node.estimate().rows());
    return measured.bytes() > 0
        ? measured
        : new DataSize(measured.rows(), Math.round(measured.rows() * rowBytes));
  }
}
