package io.stowage.protocol.wire;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Side;

/** The numbers under which the enums of a plan travel. */
final class PlanEnums {
  static final EnumNumbers<ScalarFunction> SCALAR_FUNCTION =
      new EnumNumbers<>(ScalarFunction.class, PlanProto.ScalarFunction.getDescriptor());
  static final EnumNumbers<AggregateFunction> AGGREGATE_FUNCTION =
      new EnumNumbers<>(AggregateFunction.class, PlanProto.AggregateCall.Function.getDescriptor());
  static final EnumNumbers<WindowCall.Ranking.Kind> RANKING =
      new EnumNumbers<>(
          WindowCall.Ranking.Kind.class, PlanProto.WindowCall.Ranking.getDescriptor());
  static final EnumNumbers<Frame.Unit> FRAME_UNIT =
      new EnumNumbers<>(Frame.Unit.class, PlanProto.Frame.Unit.getDescriptor());
  static final EnumNumbers<JoinKind> JOIN_KIND =
      new EnumNumbers<>(JoinKind.class, PlanProto.Join.Kind.getDescriptor());
  static final EnumNumbers<Side> SIDE =
      new EnumNumbers<>(Side.class, PlanProto.HashJoin.Side.getDescriptor());

  private PlanEnums() {}
}
