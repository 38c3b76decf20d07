package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * Encodes the parts of operators: expressions, sort keys, aggregate and window calls, and layouts.
 * Each column and scheme is written once, in the message's glossary, and referred to by number.
 */
final class ExpressionEncoder {
  private final MessageInternTable<Column> columns = new MessageInternTable<>();
  private final MessageInternTable<Scheme> schemes = new MessageInternTable<>();

  /** Returns the columns and schemes that have been encoded so far. */
  PlanProto.Glossary glossary() {
    var glossary = PlanProto.Glossary.newBuilder();
    for (Column column : columns.values()) {
      glossary.addColumns(
          PlanProto.Column.newBuilder()
              .setId(column.id())
              .setName(column.name())
              .setType(ValueMessageCodec.encode(column.type())));
    }
    return glossary.addAllSchemes(each(schemes.values(), LayoutMessageCodec::encode)).build();
  }

  int column(Column column) {
    return columns.of(column);
  }

  List<Integer> columns(List<Column> list) {
    return columns.of(list);
  }

  int scheme(Scheme scheme) {
    return schemes.of(scheme);
  }

  PlanProto.Expr expr(Expr expr) {
    var steps = PlanProto.Expr.newBuilder();
    addSteps(expr, steps);
    return steps.build();
  }

  private void addSteps(Expr expr, PlanProto.Expr.Builder steps) {
    var step = PlanProto.Expr.Step.newBuilder();
    switch (expr) {
      case Column column -> step.setColumn(column(column));
      case Literal literal -> step.setLiteral(literal(literal));
      case FunctionCall(ScalarFunction function, List<Expr> arguments, DataType type) -> {
        arguments.forEach(argument -> addSteps(argument, steps));
        step.setCall(
            PlanProto.Expr.Call.newBuilder()
                .setFunctionValue(PlanEnumMappings.SCALAR_FUNCTION.encode(function))
                .setArguments(arguments.size())
                .setType(ValueMessageCodec.encode(type)));
      }
    }
    steps.addSteps(step);
  }

  private static PlanProto.Literal literal(Literal literal) {
    return PlanProto.Literal.newBuilder()
        .setValue(ValueMessageCodec.encode(literal.value()))
        .setType(ValueMessageCodec.encode(literal.type()))
        .build();
  }

  static PlanProto.Row row(List<Value> values) {
    return PlanProto.Row.newBuilder().addAllValues(each(values, ValueMessageCodec::encode)).build();
  }

  List<PlanProto.SortKey> order(List<SortKey> order) {
    return each(
        order,
        key ->
            PlanProto.SortKey.newBuilder()
                .setColumn(column(key.column()))
                .setDirection(ValueMessageCodec.encode(key.direction()))
                .build());
  }

  PlanProto.AggregateCall aggregateCall(AggregateCall call) {
    var message =
        PlanProto.AggregateCall.newBuilder()
            .setOutput(column(call.output()))
            .setFunctionValue(PlanEnumMappings.AGGREGATE_FUNCTION.encode(call.function()));
    call.argument().map(this::column).ifPresent(message::setArgument);
    call.filter().map(this::column).ifPresent(message::setFilter);
    return message.build();
  }

  PlanProto.WindowCall windowCall(WindowCall call) {
    var message = PlanProto.WindowCall.newBuilder().setOutput(column(call.output()));
    switch (call) {
      case WindowCall.Ranking ranking ->
          message.setRankingValue(PlanEnumMappings.RANKING.encode(ranking.kind()));
      case WindowCall.Ntile tile -> message.setTiles(tile.tiles());
      case WindowCall.LeadOrLag shift ->
          message
              .getShiftBuilder()
              .setArgument(column(shift.argument()))
              .setOffset(shift.offset())
              .setIgnoresNulls(shift.ignoresNulls())
              .setFallback(expr(shift.fallback()));
      case WindowCall.NthValue nth ->
          message
              .getNthBuilder()
              .setArgument(column(nth.argument()))
              .setPosition(nth.position())
              .setIgnoresNulls(nth.ignoresNulls())
              .setFrame(frame(nth.frame()));
      case WindowCall.FramedAggregate framed ->
          message
              .getFramedBuilder()
              .setAggregate(aggregateCall(framed.aggregate()))
              .setFrame(frame(framed.frame()));
    }
    return message.build();
  }

  private static PlanProto.WindowFrame frame(WindowFrame frame) {
    var message =
        PlanProto.WindowFrame.newBuilder()
            .setUnitValue(PlanEnumMappings.FRAME_UNIT.encode(frame.unit()));
    frame.start().map(ExpressionEncoder::literal).ifPresent(message::setStart);
    frame.end().map(ExpressionEncoder::literal).ifPresent(message::setEnd);
    frame
        .days()
        .ifPresent(
            days ->
                message
                    .getDaysBuilder()
                    .setZone(days.zone())
                    .setInStart(days.inStart())
                    .setInEnd(days.inEnd()));
    return message.build();
  }

  PlanProto.Routed routed(Scheme scheme, List<ColumnOrLiteral> keys) {
    return PlanProto.Routed.newBuilder()
        .setScheme(scheme(scheme))
        .addAllKeys(each(keys, this::expr))
        .build();
  }

  PlanProto.DeliveredProperties delivered(DeliveredProperties delivered) {
    var message = PlanProto.DeliveredProperties.newBuilder().addAllOrder(order(delivered.order()));
    var nothing = PlanProto.Nothing.getDefaultInstance();
    switch (delivered.distribution()) {
      case Distribution.Scattered _ -> message.setScattered(nothing);
      case Distribution.Single _ -> message.setSingle(nothing);
      case Distribution.Replicated _ -> message.setReplicated(nothing);
      case Distribution.Partitioned(
              Scheme scheme,
              List<ColumnOrLiteral> keys,
              boolean nullsTogether) ->
          message.setPartitioned(routed(scheme, keys)).setNullsTogether(nullsTogether);
    }
    return message.build();
  }

  PlanProto.TablePartitioning partitioning(TablePartitioning partitioning) {
    var message = PlanProto.TablePartitioning.newBuilder();
    if (partitioning
        instanceof
        TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices)) {
      message
          .getPartitionedBuilder()
          .setScheme(scheme(scheme))
          .addAllKeys(keys)
          .setSlices(scheme(slices));
    } else {
      message.setOther(LayoutMessageCodec.encode(partitioning));
    }
    return message.build();
  }

  PlanProto.Layout layout(Layout layout) {
    var message = PlanProto.Layout.newBuilder();
    layout
        .subpartitioning()
        .map(SubpartitioningMessageCodec::encode)
        .ifPresent(message::setSubpartitioning);
    return message
        .setPartitioning(partitioning(layout.partitioning()))
        .addAllOrder(each(layout.order(), LayoutMessageCodec::encode))
        .build();
  }

  PlanProto.MaterializedScan materializedScan(MaterializedScan scan) {
    return PlanProto.MaterializedScan.newBuilder()
        .setOutputId(scan.outputId())
        .addAllColumns(columns(scan.columns()))
        .addAllPositions(scan.positions())
        .build();
  }
}
