package io.stowage.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Side;
import org.junit.jupiter.api.Test;

class PlanEnumsTest {
  @Test
  void everyConstantHasANumber() {
    check(PlanEnums.SCALAR_FUNCTION, ScalarFunction.values());
    check(PlanEnums.AGGREGATE_FUNCTION, AggregateFunction.values());
    check(PlanEnums.RANKING, WindowCall.Ranking.Kind.values());
    check(PlanEnums.FRAME_UNIT, Frame.Unit.values());
    check(PlanEnums.JOIN_KIND, JoinKind.values());
    check(PlanEnums.SIDE, Side.values());
  }

  private static <E extends Enum<E>> void check(EnumNumbers<E> numbers, E[] constants) {
    for (E constant : constants) {
      assertThat(numbers.decode(numbers.encode(constant))).isEqualTo(constant);
    }
  }
}
