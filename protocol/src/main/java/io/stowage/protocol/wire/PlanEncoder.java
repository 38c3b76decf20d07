package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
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
import io.stowage.model.table.TablePart;
import io.stowage.model.type.SortDirection;
import java.util.List;
import java.util.Optional;

/** Physical plans, to messages. */
final class PlanEncoder {
  private final ExpressionEncoder terms;

  PlanEncoder(ExpressionEncoder terms) {
    this.terms = terms;
  }

  PlanProto.Plan plan(PhysicalPlan plan) {
    var nodes = PlanProto.Plan.newBuilder();
    addNodes(plan, nodes);
    return nodes.build();
  }

  private void addNodes(PhysicalPlan plan, PlanProto.Plan.Builder nodes) {
    plan.inputs().forEach(input -> addNodes(input, nodes));
    nodes.addNodes(
        PlanProto.Plan.Node.newBuilder()
            .setOperator(operator(plan.operator()))
            .setInputs(plan.inputs().size())
            .setDelivered(terms.delivered(plan.delivered()))
            .setEstimate(ValueMessageCodec.encode(plan.estimate())));
  }

  private PlanProto.Operator.Builder operator(PhysicalOperator operator) {
    var message = PlanProto.Operator.newBuilder();
    return switch (operator) {
      case TableScan scan -> message.setTableScan(tableScan(scan));
      case MaterializedScan scan -> message.setMaterializedScan(terms.materializedScan(scan));
      case Values values ->
          message.setValues(
              PlanProto.Values.newBuilder()
                  .addAllColumns(terms.columns(values.columns()))
                  .addAllRows(each(values.rows(), ExpressionEncoder::row)));
      case RecursiveRows _ ->
          throw new IllegalArgumentException("the coordinator supplies a recursion's rows");
      case GenerateSeries series ->
          message.setSeries(
              PlanProto.GenerateSeries.newBuilder()
                  .setColumn(terms.column(series.column()))
                  .setFirst(series.first())
                  .setStep(series.step())
                  .setCount(series.count()));
      case Filter filter -> message.setFilter(terms.expr(filter.condition()));
      case Project project -> message.setProject(project(project));
      case Unnest unnest ->
          message.setUnnest(
              PlanProto.Unnest.newBuilder()
                  .addAllKept(terms.columns(unnest.kept()))
                  .addAllSources(terms.columns(unnest.sources()))
                  .addAllElements(terms.columns(unnest.elements()))
                  .addAllOrdinal(terms.columns(unnest.ordinal().stream().toList()))
                  .setKeepsEmpty(unnest.keepsEmpty()));
      case Expand expand -> message.setExpand(expand(expand));
      case HashJoin(Join join, JoinSide build) ->
          message.setHashJoin(
              PlanProto.HashJoin.newBuilder()
                  .setJoin(join(join))
                  .setBuildValue(PlanEnumMappings.SIDE.encode(build)));
      case MergeJoin(Join join, List<SortDirection> directions) ->
          message.setMergeJoin(
              PlanProto.MergeJoin.newBuilder()
                  .setJoin(join(join))
                  .addAllDirections(each(directions, ValueMessageCodec::encode)));
      case HashAggregate(Aggregate aggregate) -> message.setHashAggregate(aggregate(aggregate));
      case StreamAggregate(Aggregate aggregate, List<Column> segment) ->
          message.setStreamAggregate(
              PlanProto.StreamAggregate.newBuilder()
                  .setAggregate(aggregate(aggregate))
                  .addAllSegment(terms.columns(segment)));
      case PartialAggregate(Aggregate aggregate) ->
          message.setPartialAggregate(aggregate(aggregate));
      case Fold fold -> message.setFold(fold(fold));
      case Window window -> message.setWindow(window(window));
      case SpreadWindow spread ->
          message.setSpreadWindow(
              PlanProto.SpreadWindow.newBuilder()
                  .setWindow(window(spread.window()))
                  .setStep(spread.step().name()));
      case TopNPerGroup top ->
          message.setTopNPerGroup(
              window(new Window(top.keys(), top.order(), List.of(), Optional.of(top.limit()))));
      case Limit limit -> message.setLimit(limit(limit));
      case TopN top -> message.setTopN(limit(new Limit(top.order(), 0, top.count())));
      case PartialLimit limit -> message.setPartialLimit(limit.count());
      case Sort sort ->
          message.setSort(
              PlanProto.Sort.newBuilder()
                  .addAllOrder(terms.order(sort.order()))
                  .setPresorted(sort.presorted()));
      case UnionAll union -> message.setUnionAll(union(union));
      case Exchange(ExchangeKind movement) -> message.setExchange(exchange(movement));
      case ResultSink result ->
          message.setResult(
              PlanProto.ResultSink.newBuilder()
                  .addAllFields(each(result.fields(), TableMessageCodec::encode))
                  .addAllColumns(terms.columns(result.columns()))
                  .addAllOrder(terms.order(result.order())));
      case DeletionVectorWrite(String table) -> message.setDeletionVectorWrite(table);
      case TableWrite write -> message.setTableWrite(tableWrite(write));
    };
  }

  private PlanProto.TableScan.Builder tableScan(TableScan operator) {
    Scan scan = operator.scan();
    if (!scan.part().equals(TablePart.WHOLE)) {
      throw new IllegalArgumentException(
          "workers must be sent Scan.asStored, not a scan of a part");
    }
    return PlanProto.TableScan.newBuilder()
        .setTable(scan.table())
        .addAllColumns(terms.columns(scan.columns()))
        .addAllFields(scan.fields())
        .setFilter(terms.expr(scan.filter()))
        .addAllWanted(each(operator.wanted(), LayoutMessageCodec::encode));
  }

  private PlanProto.Project.Builder project(Project project) {
    var message = PlanProto.Project.newBuilder();
    for (Project.Assignment assignment : project.assignments()) {
      message
          .addAssignmentsBuilder()
          .setColumn(terms.column(assignment.column()))
          .setValue(terms.expr(assignment.value()));
    }
    return message;
  }

  private PlanProto.Expand.Builder expand(Expand expand) {
    var message =
        PlanProto.Expand.newBuilder()
            .addAllKept(terms.columns(expand.kept()))
            .addAllVaried(terms.columns(expand.varied()));
    for (List<ColumnOrLiteral> variant : expand.variants()) {
      message.addVariantsBuilder().addAllOperands(each(variant, terms::expr));
    }
    return message;
  }

  private PlanProto.Fold fold(Fold fold) {
    var message =
        PlanProto.Fold.newBuilder()
            .addAllKeys(terms.columns(fold.keys()))
            .addAllExtremes(each(fold.extremes(), terms::aggregateCall));
    fold.repeats().map(terms::column).ifPresent(message::setRepeats);
    return message.build();
  }

  private PlanProto.Join.Builder join(Join join) {
    var message =
        PlanProto.Join.newBuilder()
            .setKindValue(PlanEnumMappings.JOIN_KIND.encode(join.kind()))
            .setResidual(terms.expr(join.residual()))
            .addAllOutput(terms.columns(join.output()))
            .addAllFolds(each(join.folds(), this::fold));
    for (Join.Key key : join.keys()) {
      var encoded =
          message
              .addKeysBuilder()
              .setLeft(terms.column(key.left()))
              .setRight(terms.column(key.right()))
              .setNullSafe(key.nullSafe());
      key.either().map(terms::column).ifPresent(encoded::setEither);
    }
    return message;
  }

  private PlanProto.Aggregate.Builder aggregate(Aggregate aggregate) {
    var message =
        PlanProto.Aggregate.newBuilder()
            .addAllKeys(terms.columns(aggregate.keys()))
            .addAllDependent(terms.columns(aggregate.dependent()))
            .addAllCalls(each(aggregate.calls(), terms::aggregateCall));
    aggregate
        .states()
        .ifPresent(
            states ->
                message
                    .getStatesBuilder()
                    .setMarker(terms.column(states.marker()))
                    .addAllColumns(terms.columns(states.columns())));
    return message;
  }

  private PlanProto.Window.Builder window(Window window) {
    var message =
        PlanProto.Window.newBuilder()
            .addAllKeys(terms.columns(window.keys()))
            .addAllOrder(terms.order(window.order()))
            .addAllCalls(each(window.calls(), terms::windowCall));
    window
        .rankLimit()
        .ifPresent(
            rank ->
                message
                    .getRankLimitBuilder()
                    .setKindValue(PlanEnumMappings.RANKING.encode(rank.kind()))
                    .setLimit(rank.limit()));
    return message;
  }

  private PlanProto.Limit.Builder limit(Limit limit) {
    return PlanProto.Limit.newBuilder()
        .addAllOrder(terms.order(limit.order()))
        .setOffset(limit.offset())
        .setCount(limit.count());
  }

  private PlanProto.UnionAll.Builder union(UnionAll union) {
    var message = PlanProto.UnionAll.newBuilder().addAllColumns(terms.columns(union.columns()));
    union
        .sources()
        .forEach(source -> message.addSourcesBuilder().addAllColumns(terms.columns(source)));
    return message;
  }

  private PlanProto.Exchange.Builder exchange(ExchangeKind movement) {
    var message = PlanProto.Exchange.newBuilder();
    var nothing = PlanProto.Nothing.getDefaultInstance();
    return switch (movement) {
      case ExchangeKind.Repartition(Scheme scheme, List<ColumnOrLiteral> keys) ->
          message.setRepartition(terms.routed(scheme, keys));
      case ExchangeKind.Gather _ -> message.setGather(nothing);
      case ExchangeKind.Broadcast _ -> message.setBroadcast(nothing);
      case ExchangeKind.Align _ -> message.setAlign(nothing);
    };
  }

  private PlanProto.TableWrite.Builder tableWrite(TableWrite operator) {
    LogicalWrite write = operator.write();
    var message =
        PlanProto.TableWrite.newBuilder()
            .setTable(write.table())
            .addAllFields(each(write.fields(), TableMessageCodec::encode))
            .addAllColumns(terms.columns(write.columns()))
            .addAllSortedBy(each(write.sortedBy(), LayoutMessageCodec::encode))
            .addAllOrderBy(terms.order(write.orderBy()))
            .setAvoidsExchange(write.avoidsExchange())
            .setLayout(terms.layout(operator.layout()));
    write
        .subpartitioning()
        .map(SubpartitioningMessageCodec::encode)
        .ifPresent(message::setSubpartitioning);
    write.partitioning().map(terms::partitioning).ifPresent(message::setPartitioning);
    operator.uniqueKeys().forEach(key -> message.addUniqueKeysBuilder().addAllFields(key));
    return message;
  }
}
