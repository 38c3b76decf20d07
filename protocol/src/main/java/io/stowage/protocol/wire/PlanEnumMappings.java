package io.stowage.protocol.wire;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;

/** The numbers under which the enums of a plan travel. */
final class PlanEnumMappings {
  static final ProtoEnumMapping<ScalarFunction> SCALAR_FUNCTION =
      new ProtoEnumMapping<>(ScalarFunction.class, PlanProto.ScalarFunction.getDescriptor());
  static final ProtoEnumMapping<AggregateFunction> AGGREGATE_FUNCTION =
      new ProtoEnumMapping<>(
          AggregateFunction.class, PlanProto.AggregateCall.Function.getDescriptor());
  static final ProtoEnumMapping<WindowCall.Ranking.Kind> RANKING =
      new ProtoEnumMapping<>(
          WindowCall.Ranking.Kind.class, PlanProto.WindowCall.Ranking.getDescriptor());
  static final ProtoEnumMapping<WindowFrame.Unit> FRAME_UNIT =
      new ProtoEnumMapping<>(WindowFrame.Unit.class, PlanProto.WindowFrame.Unit.getDescriptor());
  static final ProtoEnumMapping<JoinKind> JOIN_KIND =
      new ProtoEnumMapping<>(JoinKind.class, PlanProto.Join.Kind.getDescriptor());
  static final ProtoEnumMapping<JoinSide> SIDE =
      new ProtoEnumMapping<>(JoinSide.class, PlanProto.HashJoin.JoinSide.getDescriptor());

  private PlanEnumMappings() {}
}
