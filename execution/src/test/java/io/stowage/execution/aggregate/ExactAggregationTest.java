package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ExactAggregationTest {
  private static final double MAX = Double.MAX_VALUE;
  private static final DataType WIDEST = DataType.decimal(38, 0);

  @Property(tries = 600)
  void sumsAndVariancesAreRoundedOnceHoweverRowsAreSplit(@ForAll long seed) {
    Random random = new Random(seed);
    AggregateFunction function =
        List.of(AggregateFunction.SUM, AggregateFunction.VAR_POP, AggregateFunction.VAR_SAMP)
            .get(random.nextInt(3));
    int spread =
        List.of(1, 20, 70, function == AggregateFunction.SUM ? 1000 : 450).get(random.nextInt(4));
    double offset = random.nextBoolean() ? 0 : Math.scalb(1.0, random.nextInt(50));
    List<Value> values =
        random
            .doubles(2 + random.nextInt(100), -1, 1)
            .<Value>mapToObj(
                x -> new Value.Real(offset + Math.scalb(x, random.nextInt(-spread, spread))))
            .toList();
    AggregateCall call = call(function, DataType.DOUBLE);
    Vector vector = Vector.of(DataType.DOUBLE, values);
    AggregateAccumulator parts = AggregateAccumulator.of(call);
    parts.grow(5);
    parts.add(vector, random.ints(values.size(), 0, 5).toArray());
    parts.combine(3, 4);
    Vector states = parts.states(0, 4);
    AggregateAccumulator merged = AggregateAccumulator.of(call);
    merged.grow(1);
    merged.merge(states, new int[4]);

    assertThat(states.weight(DataType.BYTES)).isLessThanOrEqualTo(parts.weightBound(5));
    assertThat(merged.results(0, 1).value(0, DataType.DOUBLE))
        .isEqualTo(result(call, DataType.DOUBLE, values))
        .isEqualTo(ReferenceAggregation.result(call, values));
  }

  @Test
  void doublesMayPassThroughInfinityOnTheWayToAFiniteResult() {
    assertThat(ofDoubles(AggregateFunction.SUM, MAX, MAX, Double.MIN_VALUE, -MAX, -MAX))
        .isEqualTo(Double.MIN_VALUE);
    assertThat(ofDoubles(AggregateFunction.VAR_POP, MAX, MAX, MAX)).isEqualTo(0);
    assertThat(ofDoubles(AggregateFunction.SUM, 1, 0x1p-53, 0x1p-900)).isEqualTo(Math.nextUp(1.0));
    assertThatThrownBy(() -> ofDoubles(AggregateFunction.SUM, MAX, MAX))
        .hasMessageContaining("out of range for DOUBLE");
  }

  @Test
  void wholeSumsOverflowOnlyIfTheirResultDoes() {
    Value most = new Value.Exact(BigDecimal.TEN.pow(38).subtract(BigDecimal.ONE));
    Value least = new Value.Exact(BigDecimal.ONE.subtract(BigDecimal.TEN.pow(38)));
    AggregateCall wide = call(AggregateFunction.SUM, WIDEST);
    assertThat(result(wide, WIDEST, List.of(most, most, most, most, least, least, least)))
        .isEqualTo(most);
    assertThatThrownBy(() -> result(wide, WIDEST, List.of(most, new Value.Exact(BigDecimal.ONE))))
        .hasMessageContaining("out of range for DECIMAL(38,0)");

    Value max = new Value.Whole(Long.MAX_VALUE);
    Value min = new Value.Whole(Long.MIN_VALUE);
    AggregateCall narrow = call(AggregateFunction.SUM, DataType.BIGINT);
    assertThat(result(narrow, DataType.BIGINT, List.of(max, max, min, min)))
        .isEqualTo(new Value.Whole(-2));
    assertThat(result(narrow, DataType.BIGINT, List.of(min))).isEqualTo(min);
    assertThatThrownBy(() -> result(narrow, DataType.BIGINT, List.of(max, new Value.Whole(1))))
        .hasMessageContaining("out of range for BIGINT");
  }

  private static double ofDoubles(AggregateFunction function, double... values) {
    List<Value> boxed = Arrays.stream(values).<Value>mapToObj(Value.Real::new).toList();
    return ((Value.Real) result(call(function, DataType.DOUBLE), DataType.DOUBLE, boxed)).value();
  }

  private static Value result(AggregateCall call, DataType type, List<Value> values) {
    AggregateAccumulator accumulator = AggregateAccumulator.of(call);
    accumulator.grow(1);
    accumulator.addRange(Vector.of(type, values), 0, values.size(), 0);
    return accumulator.results(0, 1).value(0, type);
  }

  private static AggregateCall call(AggregateFunction function, DataType type) {
    return new AggregateCall(
        new Column(1, "result", type),
        function,
        Optional.of(new Column(0, "x", type)),
        Optional.empty());
  }
}
