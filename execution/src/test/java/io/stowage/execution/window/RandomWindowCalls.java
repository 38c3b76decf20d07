package io.stowage.execution.window;

import io.stowage.execution.sample.TestRowSet;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Draws window calls over the columns key, order, argument and filter. */
record RandomWindowCalls(Random random, List<Column> columns, List<SortKey> order) {
  WindowCall next(int id) {
    Column argument = columns.get(2);
    Column like = TestRowSet.column(id, argument.type());
    return switch (random.nextInt(8)) {
      case 0 -> {
        WindowCall.Ranking.Kind kind =
            TestRowSet.pick(random, List.of(WindowCall.Ranking.Kind.values()));
        boolean share =
            kind == WindowCall.Ranking.Kind.PERCENT_RANK
                || kind == WindowCall.Ranking.Kind.CUME_DIST;
        yield new WindowCall.Ranking(
            TestRowSet.column(id, share ? DataType.DOUBLE : DataType.BIGINT), kind);
      }
      case 1 ->
          new WindowCall.Ntile(TestRowSet.column(id, DataType.BIGINT), 1 + Math.abs(distance()));
      case 2 -> {
        long distance = distance();
        yield new WindowCall.LeadOrLag(
            like,
            argument,
            distance,
            random.nextBoolean() ? argument : Literal.nullOf(argument.type()),
            distance != 0 && random.nextInt(3) == 0);
      }
      case 3 ->
          new WindowCall.NthValue(
              like,
              argument,
              TestRowSet.pick(random, List.of(-1L, 1L, 3L, 800L)),
              frame(),
              random.nextInt(3) == 0);
      default -> new WindowCall.FramedAggregate(aggregate(id, argument), frame());
    };
  }

  private AggregateCall aggregate(int id, Column argument) {
    DataType type = argument.type();
    List<AggregateFunction> functions =
        new ArrayList<>(List.of(AggregateFunction.COUNT, AggregateFunction.MIN));
    functions.add(type.equals(DataType.TEXT) ? AggregateFunction.MAX : AggregateFunction.SUM);
    if (type.isInteger()) {
      functions.addAll(List.of(AggregateFunction.BIT_AND, AggregateFunction.BIT_OR));
    }
    AggregateFunction function = TestRowSet.pick(random, functions);
    if (function == AggregateFunction.COUNT) {
      type = DataType.BIGINT;
    } else if (function == AggregateFunction.SUM && !type.equals(DataType.DOUBLE)) {
      type = NumericType.PLAIN;
    }
    boolean star = function == AggregateFunction.COUNT && random.nextBoolean();
    return new AggregateCall(
        TestRowSet.column(id, type),
        function,
        star ? Optional.empty() : Optional.of(argument),
        random.nextInt(4) == 0 ? Optional.of(columns.get(3)) : Optional.empty());
  }

  private WindowFrame frame() {
    WindowFrame.Unit unit = random.nextBoolean() ? WindowFrame.Unit.ROWS : WindowFrame.Unit.RANGE;
    long a = distance();
    long b = distance();
    boolean backwards = random.nextInt(10) == 0;
    return new WindowFrame(
        unit,
        edge(unit, backwards ? a : Math.min(a, b)),
        edge(unit, backwards ? b : Math.max(a, b)));
  }

  private Optional<Literal> edge(WindowFrame.Unit unit, long distance) {
    if (random.nextInt(4) == 0) {
      return Optional.empty();
    }
    if (unit == WindowFrame.Unit.ROWS) {
      return Optional.of(Literal.bigint(distance));
    }
    DataType type = order.size() == 1 ? order.getFirst().column().type() : DataType.TEXT;
    return switch (type.kind()) {
      case TEXT -> WindowFrame.CURRENT_ROW;
      case DOUBLE -> Optional.of(new Literal(new Value.Real(distance / 4.0), type));
      case DECIMAL ->
          Optional.of(new Literal(new Value.Exact(BigDecimal.valueOf(distance, 2)), type));
      default -> Optional.of(Literal.bigint(distance));
    };
  }

  private long distance() {
    int reach = TestRowSet.pick(random, List.of(0, 2, 30, 3000));
    return random.nextLong(-reach, reach + 1L);
  }
}
