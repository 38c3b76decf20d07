package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ExpressionDecoder.given;
import static io.stowage.protocol.wire.ValueMessageCodec.each;
import static io.stowage.protocol.wire.ValueMessageCodec.missing;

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
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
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
import java.util.List;
import java.util.Optional;

/** Physical plans, from messages. */
final class PlanDecoder {
  private final ExpressionDecoder terms;

  PlanDecoder(ExpressionDecoder terms) {
    this.terms = terms;
  }

  PhysicalPlan plan(PlanProto.Plan message) {
    PostfixTreeBuilder<PhysicalPlan> tree = new PostfixTreeBuilder<>();
    for (PlanProto.Plan.Node node : message.getNodesList()) {
      tree.push(
          new PhysicalPlan(
              operator(node.getOperator()),
              tree.pop(node.getInputs()),
              terms.delivered(node.getDelivered()),
              ValueMessageCodec.decode(node.getEstimate())));
    }
    return tree.root();
  }

  private PhysicalOperator operator(PlanProto.Operator message) {
    return switch (message.getKindCase()) {
      case TABLE_SCAN -> tableScan(message.getTableScan());
      case MATERIALIZED_SCAN -> terms.materializedScan(message.getMaterializedScan());
      case VALUES ->
          new Values(
              terms.columns(message.getValues().getColumnsList()),
              each(message.getValues().getRowsList(), ExpressionDecoder::row));
      case SERIES -> series(message.getSeries());
      case FILTER -> new Filter(terms.expr(message.getFilter()));
      case PROJECT -> project(message.getProject());
      case UNNEST -> unnest(message.getUnnest());
      case EXPAND -> expand(message.getExpand());
      case HASH_JOIN ->
          new HashJoin(
              join(message.getHashJoin().getJoin()),
              PlanEnumMappings.SIDE.decode(message.getHashJoin().getBuildValue()));
      case MERGE_JOIN ->
          new MergeJoin(
              join(message.getMergeJoin().getJoin()),
              each(message.getMergeJoin().getDirectionsList(), ValueMessageCodec::decode));
      case HASH_AGGREGATE -> new HashAggregate(aggregate(message.getHashAggregate()));
      case STREAM_AGGREGATE ->
          new StreamAggregate(
              aggregate(message.getStreamAggregate().getAggregate()),
              terms.columns(message.getStreamAggregate().getSegmentList()));
      case PARTIAL_AGGREGATE -> new PartialAggregate(aggregate(message.getPartialAggregate()));
      case WINDOW -> window(message.getWindow());
      case FOLD -> fold(message.getFold());
      case SPREAD_WINDOW ->
          new SpreadWindow(
              window(message.getSpreadWindow().getWindow()),
              SpreadWindow.Step.valueOf(message.getSpreadWindow().getStep()));
      case TOP_N_PER_GROUP -> {
        Window window = window(message.getTopNPerGroup());
        yield new TopNPerGroup(
            window.keys(),
            window.order(),
            window.rankLimit().orElseThrow(() -> missing("rank limit")));
      }
      case LIMIT -> limit(message.getLimit());
      case TOP_N ->
          new TopN(terms.order(message.getTopN().getOrderList()), message.getTopN().getCount());
      case PARTIAL_LIMIT -> new PartialLimit(message.getPartialLimit());
      case SORT ->
          new Sort(terms.order(message.getSort().getOrderList()), message.getSort().getPresorted());
      case UNION_ALL -> union(message.getUnionAll());
      case EXCHANGE -> new Exchange(movement(message.getExchange()));
      case RESULT -> result(message.getResult());
      case DELETION_VECTOR_WRITE -> new DeletionVectorWrite(message.getDeletionVectorWrite());
      case TABLE_WRITE -> tableWrite(message.getTableWrite());
      case KIND_NOT_SET -> throw missing("operator");
    };
  }

  private TableScan tableScan(PlanProto.TableScan message) {
    return new TableScan(
        new Scan(
            message.getTable(),
            terms.columns(message.getColumnsList()),
            message.getFieldsList(),
            terms.expr(message.getFilter())),
        each(message.getWantedList(), LayoutMessageCodec::decode));
  }

  private GenerateSeries series(PlanProto.GenerateSeries message) {
    return new GenerateSeries(
        terms.column(message.getColumn()),
        message.getFirst(),
        message.getStep(),
        message.getCount());
  }

  private Project project(PlanProto.Project message) {
    return new Project(
        each(
            message.getAssignmentsList(),
            it -> new Project.Assignment(terms.column(it.getColumn()), terms.expr(it.getValue()))));
  }

  private Unnest unnest(PlanProto.Unnest message) {
    return new Unnest(
        terms.columns(message.getKeptList()),
        terms.columns(message.getSourcesList()),
        terms.columns(message.getElementsList()),
        terms.columns(message.getOrdinalList()).stream().findFirst(),
        message.getKeepsEmpty());
  }

  private Expand expand(PlanProto.Expand message) {
    return new Expand(
        terms.columns(message.getKeptList()),
        terms.columns(message.getVariedList()),
        each(
            message.getVariantsList(), variant -> each(variant.getOperandsList(), terms::operand)));
  }

  private Fold fold(PlanProto.Fold message) {
    return new Fold(
        terms.columns(message.getKeysList()),
        each(message.getExtremesList(), terms::aggregateCall),
        given(message.hasRepeats(), message.getRepeats()).map(terms::column));
  }

  private Join join(PlanProto.Join message) {
    return new Join(
        PlanEnumMappings.JOIN_KIND.decode(message.getKindValue()),
        each(
            message.getKeysList(),
            key ->
                new Join.Key(
                    terms.column(key.getLeft()),
                    terms.column(key.getRight()),
                    key.getNullSafe(),
                    key.hasEither()
                        ? Optional.of(terms.column(key.getEither()))
                        : Optional.empty())),
        terms.expr(message.getResidual()),
        terms.columns(message.getOutputList()),
        each(message.getFoldsList(), this::fold));
  }

  private Aggregate aggregate(PlanProto.Aggregate message) {
    return new Aggregate(
        terms.columns(message.getKeysList()),
        each(message.getCallsList(), terms::aggregateCall),
        given(message.hasStates(), message.getStates())
            .map(
                states ->
                    new Aggregate.PartialStates(
                        terms.column(states.getMarker()), terms.columns(states.getColumnsList()))),
        terms.columns(message.getDependentList()));
  }

  private Window window(PlanProto.Window message) {
    return new Window(
        terms.columns(message.getKeysList()),
        terms.order(message.getOrderList()),
        each(message.getCallsList(), terms::windowCall),
        given(message.hasRankLimit(), message.getRankLimit())
            .map(
                rank ->
                    new Window.RankLimit(
                        PlanEnumMappings.RANKING.decode(rank.getKindValue()), rank.getLimit())));
  }

  private Limit limit(PlanProto.Limit message) {
    return new Limit(terms.order(message.getOrderList()), message.getOffset(), message.getCount());
  }

  private UnionAll union(PlanProto.UnionAll message) {
    return new UnionAll(
        terms.columns(message.getColumnsList()),
        each(message.getSourcesList(), source -> terms.columns(source.getColumnsList())));
  }

  private ExchangeKind movement(PlanProto.Exchange message) {
    return switch (message.getMovementCase()) {
      case REPARTITION ->
          new ExchangeKind.Repartition(
              terms.scheme(message.getRepartition().getScheme()),
              terms.keys(message.getRepartition()));
      case GATHER -> new ExchangeKind.Gather();
      case BROADCAST -> new ExchangeKind.Broadcast();
      case ALIGN -> new ExchangeKind.Align();
      case MOVEMENT_NOT_SET -> throw missing("movement");
    };
  }

  private ResultSink result(PlanProto.ResultSink message) {
    return new ResultSink(
        each(message.getFieldsList(), TableMessageCodec::decode),
        terms.columns(message.getColumnsList()),
        terms.order(message.getOrderList()));
  }

  private TableWrite tableWrite(PlanProto.TableWrite message) {
    LogicalWrite write =
        new LogicalWrite(
                message.getTable(),
                each(message.getFieldsList(), TableMessageCodec::decode),
                terms.columns(message.getColumnsList()),
                given(message.hasPartitioning(), message.getPartitioning())
                    .map(terms::partitioning),
                each(message.getSortedByList(), LayoutMessageCodec::decode),
                terms.order(message.getOrderByList()))
            .avoidingExchange(message.getAvoidsExchange());
    return new TableWrite(
        write.withSubpartitioning(SubpartitioningMessageCodec.decode(message.getSubpartitioning())),
        terms.layout(message.getLayout()),
        each(message.getUniqueKeysList(), key -> List.copyOf(key.getFieldsList())));
  }
}
