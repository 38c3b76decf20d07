package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;
import static io.stowage.protocol.wire.ValueMessageCodec.missing;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/**
 * Decodes the parts of operators: expressions, sort keys, aggregate and window calls, and layouts.
 * Columns and schemes are looked up in the message's glossary.
 */
final class ExpressionDecoder {
  private final List<Column> columns;
  private final List<Scheme> schemes;

  ExpressionDecoder(PlanProto.Glossary glossary) {
    columns =
        each(
            glossary.getColumnsList(),
            column ->
                new Column(
                    column.getId(), column.getName(), ValueMessageCodec.decode(column.getType())));
    schemes = each(glossary.getSchemesList(), LayoutMessageCodec::decode);
  }

  Column column(int number) {
    return columns.get(number);
  }

  List<Column> columns(List<Integer> numbers) {
    return each(numbers, columns::get);
  }

  Scheme scheme(int number) {
    return schemes.get(number);
  }

  Expr expr(PlanProto.Expr message) {
    PostfixTreeBuilder<Expr> tree = new PostfixTreeBuilder<>();
    for (PlanProto.Expr.Step step : message.getStepsList()) {
      tree.push(
          switch (step.getKindCase()) {
            case COLUMN -> column(step.getColumn());
            case LITERAL -> literal(step.getLiteral());
            case CALL ->
                new FunctionCall(
                    PlanEnumMappings.SCALAR_FUNCTION.decode(step.getCall().getFunctionValue()),
                    tree.pop(step.getCall().getArguments()),
                    ValueMessageCodec.decode(step.getCall().getType()));
            case KIND_NOT_SET -> throw missing("kind of expression");
          });
    }
    return tree.root();
  }

  ColumnOrLiteral operand(PlanProto.Expr message) {
    return (ColumnOrLiteral) expr(message);
  }

  private static Literal literal(PlanProto.Literal message) {
    return new Literal(
        ValueMessageCodec.decode(message.getValue()), ValueMessageCodec.decode(message.getType()));
  }

  static List<Value> row(PlanProto.Row message) {
    return each(message.getValuesList(), ValueMessageCodec::decode);
  }

  /** A field that may be missing. */
  static <T> Optional<T> given(boolean present, T value) {
    return present ? Optional.of(value) : Optional.empty();
  }

  List<SortKey> order(List<PlanProto.SortKey> keys) {
    return each(
        keys,
        key -> new SortKey(column(key.getColumn()), ValueMessageCodec.decode(key.getDirection())));
  }

  AggregateCall aggregateCall(PlanProto.AggregateCall message) {
    return new AggregateCall(
        column(message.getOutput()),
        PlanEnumMappings.AGGREGATE_FUNCTION.decode(message.getFunctionValue()),
        given(message.hasArgument(), message.getArgument()).map(this::column),
        given(message.hasFilter(), message.getFilter()).map(this::column));
  }

  WindowCall windowCall(PlanProto.WindowCall message) {
    Column output = column(message.getOutput());
    return switch (message.getKindCase()) {
      case RANKING ->
          new WindowCall.Ranking(
              output, PlanEnumMappings.RANKING.decode(message.getRankingValue()));
      case TILES -> new WindowCall.Ntile(output, message.getTiles());
      case SHIFT -> {
        var shift = message.getShift();
        yield new WindowCall.LeadOrLag(
            output,
            column(shift.getArgument()),
            shift.getOffset(),
            operand(shift.getFallback()),
            shift.getIgnoresNulls());
      }
      case NTH -> {
        var nth = message.getNth();
        yield new WindowCall.NthValue(
            output,
            column(nth.getArgument()),
            nth.getPosition(),
            frame(nth.getFrame()),
            nth.getIgnoresNulls());
      }
      case FRAMED ->
          new WindowCall.FramedAggregate(
              aggregateCall(message.getFramed().getAggregate()),
              frame(message.getFramed().getFrame()));
      case KIND_NOT_SET -> throw missing("window function");
    };
  }

  private static WindowFrame frame(PlanProto.WindowFrame message) {
    return new WindowFrame(
        PlanEnumMappings.FRAME_UNIT.decode(message.getUnitValue()),
        given(message.hasStart(), message.getStart()).map(ExpressionDecoder::literal),
        given(message.hasEnd(), message.getEnd()).map(ExpressionDecoder::literal),
        given(message.hasDays(), message.getDays())
            .map(
                days ->
                    new WindowFrame.CalendarDays(
                        days.getZone(), days.getInStart(), days.getInEnd())));
  }

  List<ColumnOrLiteral> keys(PlanProto.Routed message) {
    return each(message.getKeysList(), this::operand);
  }

  DeliveredProperties delivered(PlanProto.DeliveredProperties message) {
    Distribution distribution =
        switch (message.getDistributionCase()) {
          case SCATTERED -> Distribution.SCATTERED;
          case SINGLE -> Distribution.SINGLE;
          case REPLICATED -> Distribution.REPLICATED;
          case PARTITIONED ->
              new Distribution.Partitioned(
                  scheme(message.getPartitioned().getScheme()),
                  keys(message.getPartitioned()),
                  message.getNullsTogether());
          case DISTRIBUTION_NOT_SET -> throw missing("distribution");
        };
    return new DeliveredProperties(distribution, order(message.getOrderList()));
  }

  TablePartitioning partitioning(PlanProto.TablePartitioning message) {
    var partitioned = message.getPartitioned();
    return message.hasPartitioned()
        ? new TablePartitioning.Partitioned(
            scheme(partitioned.getScheme()),
            partitioned.getKeysList(),
            scheme(partitioned.getSlices()))
        : LayoutMessageCodec.decode(message.getOther());
  }

  Layout layout(PlanProto.Layout message) {
    return new Layout(
        partitioning(message.getPartitioning()),
        each(message.getOrderList(), LayoutMessageCodec::decode),
        SubpartitioningMessageCodec.decode(message.getSubpartitioning()));
  }

  MaterializedScan materializedScan(PlanProto.MaterializedScan message) {
    return new MaterializedScan(
        message.getOutputId(), columns(message.getColumnsList()), message.getPositionsList());
  }
}
