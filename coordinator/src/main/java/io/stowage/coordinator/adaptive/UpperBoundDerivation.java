package io.stowage.coordinator.adaptive;

import com.google.common.collect.Lists;
import io.stowage.coordinator.adaptive.OutputSizeUpperBound.ColumnBound;
import io.stowage.coordinator.adaptive.OutputSizeUpperBound.KeyRepeats;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.table.Table;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives an {@link OutputSizeUpperBound} for the nodes of one plan. It uses only what is exact:
 * the pinned tables' counts and unique keys, and what has been measured.
 */
final class UpperBoundDerivation {
  private final JobPlan plan;
  private final Set<Integer> finished;
  private final Map<Scan, KeyRepeats> countedKeys;
  private final AttemptDataTracker data;
  private final PlanWalk<PhysicalPlan, OutputSizeUpperBound> walk = PlanWalk.byNode();

  UpperBoundDerivation(
      JobPlan plan,
      Set<Integer> finished,
      Map<Scan, KeyRepeats> countedKeys,
      AttemptDataTracker data) {
    this.plan = plan;
    this.finished = finished;
    this.countedKeys = countedKeys;
    this.data = data;
  }

  /** The most that these nodes move if each repartitions all its inputs, which it always can. */
  double bytesToRun(List<PhysicalPlan> nodes) {
    if (nodes.stream().anyMatch(node -> node.operator() instanceof RecursiveRows)) {
      return OutputSizeUpperBound.UNLIMITED;
    }
    return nodes.stream()
        .filter(node -> NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator()))
        .flatMap(twin -> NaiveShuffleMeteringPoints.naiveInputs(twin).stream())
        .mapToDouble(this::bytesToMove)
        .sum();
  }

  /**
   * A union may have more bytes than its inputs, since it can return one of their columns twice.
   */
  private double bytesToMove(PhysicalPlan input) {
    PhysicalOperator operator = input.operator();
    return operator instanceof Exchange
            || operator instanceof Sort
            || NaiveShuffleMeteringPoints.shrinks(operator)
        ? bytesToMove(input.input())
        : of(input).bytes();
  }

  OutputSizeUpperBound of(PhysicalPlan node) {
    return walk.visit(node, () -> derive(node));
  }

  private OutputSizeUpperBound derive(PhysicalPlan node) {
    return switch (node.operator()) {
      case TableScan table -> scan(table.scan());
      case MaterializedScan scan -> materialized(scan);
      case Values values -> values(values);
      case GenerateSeries series ->
          OutputSizeUpperBound.of(
              (double) series.count(),
              node.columns(),
              _ -> ColumnBound.ANY,
              List.of(new KeyRepeats(node.columns(), 1)));
      case Filter _, Sort _, Exchange _, TopNPerGroup _, TopN _, PartialLimit _ -> of(node.input());
      case Fold fold -> {
        OutputSizeUpperBound rows = of(node.input());
        yield OutputSizeUpperBound.of(
                rows.rows(),
                node.columns(),
                column ->
                    fold.repeats().equals(Optional.of(column))
                        ? ColumnBound.ANY
                        : rows.column(column),
                rows.keys())
            .within(rows.bytes());
      }
      case Limit limit -> of(node.input()).keeping((double) limit.count(), node.columns());
      case Window _, SpreadWindow _, PartialAggregate _ ->
          of(node.input()).keeping(OutputSizeUpperBound.UNLIMITED, node.columns());
      case Project project ->
          of(node.input())
              .projected(
                  node.columns(),
                  Lists.transform(project.assignments(), Project.Assignment::value));
      case Expand expand -> expanded(expand, node);
      case UnionAll union ->
          OutputSizeUpperBound.united(
              union.columns(),
              IntStream.range(0, node.inputs().size())
                  .mapToObj(
                      i ->
                          of(node.inputs().get(i))
                              .projected(union.columns(), union.sources().get(i)))
                  .toList());
      case PhysicalJoin joining ->
          OutputSizeUpperBound.joined(
              joining.join(), of(node.input()), of(node.inputs().getLast()));
      case HashAggregate hash -> of(node.input()).grouped(hash.aggregate());
      case StreamAggregate stream -> of(node.input()).grouped(stream.aggregate());
      case Unnest _, RecursiveRows _, ResultSink _, TableWrite _, DeletionVectorWrite _ ->
          OutputSizeUpperBound.ofRows(OutputSizeUpperBound.UNLIMITED, node.columns());
    };
  }

  private OutputSizeUpperBound scan(Scan scan) {
    Table part = data.manifestOf(scan).table();
    if (part.isExternal()) {
      return OutputSizeUpperBound.ofRows(OutputSizeUpperBound.UNLIMITED, scan.columns());
    }
    List<Integer> fields = data.asStored(scan).fields();
    // Bytes are counted for all files together, which bounds those of any of them.
    Table counted =
        scan.part() instanceof TablePart.InLayout ? part : data.manifest(scan.table()).table();
    return OutputSizeUpperBound.of(
        (double) part.statistics().rows(),
        scan.columns(),
        column -> stored(counted, fields.get(scan.columns().indexOf(column))),
        Stream.concat(
                Stream.ofNullable(countedKeys.get(scan)),
                data.manifest(scan.table()).table().uniqueKeys().stream()
                    .filter(scan.fields()::containsAll)
                    .map(
                        key ->
                            key.stream().flatMap(field -> scan.columnOf(field).stream()).toList())
                    .map(columns -> new KeyRepeats(columns, 1)))
            .toList());
  }

  private static ColumnBound stored(Table table, int field) {
    return !table.hasExactBytes(field)
        ? ColumnBound.ANY
        : new ColumnBound(
            (double) table.statistics().ofField(field).bytes(),
            OutputSizeUpperBound.UNLIMITED,
            OutputSizeUpperBound.UNLIMITED);
  }

  private OutputSizeUpperBound materialized(MaterializedScan scan) {
    PhysicalPlan source = plan.materialized(scan.outputId());
    List<Column> all = source.columns();
    List<Column> read = Lists.transform(scan.positions(), all::get);
    OutputSizeUpperBound whole = of(source);
    if (finished.contains(scan.outputId())) {
      DataSize measured = data.stage(scan.outputId()).output();
      whole = whole.keeping((double) measured.rows(), all).within((double) measured.bytes());
    }
    OutputSizeUpperBound own = whole.projected(scan.columns(), read);
    return Set.copyOf(read).size() == read.size() ? own.within(whole.bytes()) : own;
  }

  private static OutputSizeUpperBound values(Values values) {
    List<Column> columns = values.columns();
    OutputSizeUpperBound oneRow = OutputSizeUpperBound.ofRows(1, List.of());
    OutputSizeUpperBound all = OutputSizeUpperBound.united(columns, List.of());
    for (List<Value> row : values.rows()) {
      List<Literal> literals =
          IntStream.range(0, row.size())
              .mapToObj(i -> new Literal(row.get(i), columns.get(i).type()))
              .toList();
      all = OutputSizeUpperBound.united(columns, List.of(all, oneRow.projected(columns, literals)));
    }
    return all;
  }

  private OutputSizeUpperBound expanded(Expand expand, PhysicalPlan node) {
    List<Column> output = node.columns();
    return OutputSizeUpperBound.united(
        output,
        expand.variants().stream()
            .map(variant -> Stream.concat(expand.kept().stream(), variant.stream()).toList())
            .map(values -> of(node.input()).projected(output, values))
            .toList());
  }
}
