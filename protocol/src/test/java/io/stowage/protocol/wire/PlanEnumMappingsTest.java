package io.stowage.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import org.junit.jupiter.api.Test;

class PlanEnumMappingsTest {
  @Test
  void everyConstantHasANumber() {
    check(PlanEnumMappings.SCALAR_FUNCTION, ScalarFunction.values());
    check(PlanEnumMappings.AGGREGATE_FUNCTION, AggregateFunction.values());
    check(PlanEnumMappings.RANKING, WindowCall.Ranking.Kind.values());
    check(PlanEnumMappings.FRAME_UNIT, WindowFrame.Unit.values());
    check(PlanEnumMappings.JOIN_KIND, JoinKind.values());
    check(PlanEnumMappings.SIDE, JoinSide.values());
  }

  private static <E extends Enum<E>> void check(ProtoEnumMapping<E> numbers, E[] constants) {
    for (E constant : constants) {
      assertThat(numbers.decode(numbers.encode(constant))).isEqualTo(constant);
    }
  }
}
