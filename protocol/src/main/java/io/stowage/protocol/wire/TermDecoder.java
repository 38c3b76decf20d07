package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;
import static io.stowage.protocol.wire.ValueWire.missing;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.property.Delivered;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/**
 * Decodes the parts of operators: expressions, sort keys, aggregate and window calls, and layouts.
 * Columns and schemes are looked up in the message's glossary.
 */
final class TermDecoder {
  private final List<Column> columns;
  private final List<Scheme> schemes;

  TermDecoder(PlanProto.Glossary glossary) {
    columns =
        each(
            glossary.getColumnsList(),
            column ->
                new Column(column.getId(), column.getName(), ValueWire.decode(column.getType())));
    schemes = each(glossary.getSchemesList(), LayoutWire::decode);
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
    Postfix<Expr> tree = new Postfix<>();
    for (PlanProto.Expr.Step step : message.getStepsList()) {
      tree.push(
          switch (step.getKindCase()) {
            case COLUMN -> column(step.getColumn());
            case LITERAL -> literal(step.getLiteral());
            case CALL ->
                new Call(
                    PlanEnums.SCALAR_FUNCTION.decode(step.getCall().getFunctionValue()),
                    tree.pop(step.getCall().getArguments()),
                    ValueWire.decode(step.getCall().getType()));
            case KIND_NOT_SET -> throw missing("kind of expression");
          });
    }
    return tree.root();
  }

  Operand operand(PlanProto.Expr message) {
    return (Operand) expr(message);
  }

  private static Literal literal(PlanProto.Literal message) {
    return new Literal(ValueWire.decode(message.getValue()), ValueWire.decode(message.getType()));
  }

  static List<Value> row(PlanProto.Row message) {
    return each(message.getValuesList(), ValueWire::decode);
  }

  /** A field that may be missing. */
  static <T> Optional<T> given(boolean present, T value) {
    return present ? Optional.of(value) : Optional.empty();
  }

  List<SortKey> order(List<PlanProto.SortKey> keys) {
    return each(
        keys, key -> new SortKey(column(key.getColumn()), ValueWire.decode(key.getDirection())));
  }

  AggregateCall aggregateCall(PlanProto.AggregateCall message) {
    return new AggregateCall(
        column(message.getOutput()),
        PlanEnums.AGGREGATE_FUNCTION.decode(message.getFunctionValue()),
        given(message.hasArgument(), message.getArgument()).map(this::column),
        given(message.hasFilter(), message.getFilter()).map(this::column));
  }

  WindowCall windowCall(PlanProto.WindowCall message) {
    Column output = column(message.getOutput());
    return switch (message.getKindCase()) {
      case RANKING ->
          new WindowCall.Ranking(output, PlanEnums.RANKING.decode(message.getRankingValue()));
      case TILES -> new WindowCall.Tile(output, message.getTiles());
      case SHIFT -> {
        var shift = message.getShift();
        yield new WindowCall.Shift(
            output, column(shift.getArgument()), shift.getOffset(), operand(shift.getFallback()));
      }
      case NTH -> {
        var nth = message.getNth();
        yield new WindowCall.Nth(
            output, column(nth.getArgument()), nth.getPosition(), frame(nth.getFrame()));
      }
      case FRAMED ->
          new WindowCall.Framed(
              aggregateCall(message.getFramed().getAggregate()),
              frame(message.getFramed().getFrame()));
      case KIND_NOT_SET -> throw missing("window function");
    };
  }

  private static Frame frame(PlanProto.Frame message) {
    return new Frame(
        PlanEnums.FRAME_UNIT.decode(message.getUnitValue()),
        given(message.hasStart(), message.getStart()).map(TermDecoder::literal),
        given(message.hasEnd(), message.getEnd()).map(TermDecoder::literal));
  }

  List<Operand> keys(PlanProto.Routed message) {
    return each(message.getKeysList(), this::operand);
  }

  Delivered delivered(PlanProto.Delivered message) {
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
    return new Delivered(distribution, order(message.getOrderList()));
  }

  Spread spread(PlanProto.Spread message) {
    var partitioned = message.getPartitioned();
    return message.hasPartitioned()
        ? new Spread.Partitioned(
            scheme(partitioned.getScheme()),
            partitioned.getKeysList(),
            scheme(partitioned.getSlices()))
        : LayoutWire.decode(message.getOther());
  }

  Layout layout(PlanProto.Layout message) {
    return new Layout(
        spread(message.getSpread()), each(message.getOrderList(), LayoutWire::decode));
  }

  HeldScan heldScan(PlanProto.HeldScan message) {
    return new HeldScan(
        message.getHeld(), columns(message.getColumnsList()), message.getPositionsList());
  }
}
