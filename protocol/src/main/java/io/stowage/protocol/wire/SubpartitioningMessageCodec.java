package io.stowage.protocol.wire;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.type.DataType;
import java.util.Optional;

/**
 * Subpartitionings, to and from messages. Unlike those of plans, their expressions are stored, and
 * so need no glossary to be read.
 */
final class SubpartitioningMessageCodec {
  private SubpartitioningMessageCodec() {}

  static ModelProto.Subpartitioning encode(Subpartitioning subpartitioning) {
    var message =
        ModelProto.Subpartitioning.newBuilder()
            .addAllFields(subpartitioning.fields())
            .setText(subpartitioning.text())
            .setNeedsVersion5(subpartitioning.needsVersion5());
    addSteps(subpartitioning.expression(), message);
    return message.build();
  }

  private static void addSteps(Expr expr, ModelProto.Subpartitioning.Builder message) {
    var step =
        ModelProto.Subpartitioning.Step.newBuilder().setType(ValueMessageCodec.encode(expr.type()));
    switch (expr) {
      case Column column -> step.setPlaceholder(column.id());
      case Literal literal -> step.setLiteral(ValueMessageCodec.encode(literal.value()));
      case FunctionCall call -> {
        call.arguments().forEach(argument -> addSteps(argument, message));
        step.getCallBuilder()
            .setFunction(PlanEnumMappings.SCALAR_FUNCTION.encode(call.function()))
            .setArguments(call.arguments().size());
      }
    }
    message.addSteps(step);
  }

  /** Empty for the message that stands in for a missing field. */
  static Optional<Subpartitioning> decode(ModelProto.Subpartitioning message) {
    if (message.getStepsCount() == 0) {
      return Optional.empty();
    }
    PostfixTreeBuilder<Expr> tree = new PostfixTreeBuilder<>();
    for (var step : message.getStepsList()) {
      DataType type = ValueMessageCodec.decode(step.getType());
      tree.push(
          switch (step.getKindCase()) {
            case PLACEHOLDER -> Subpartitioning.placeholder(step.getPlaceholder(), type);
            case LITERAL -> new Literal(ValueMessageCodec.decode(step.getLiteral()), type);
            case CALL ->
                new FunctionCall(
                    PlanEnumMappings.SCALAR_FUNCTION.decode(step.getCall().getFunction()),
                    tree.pop(step.getCall().getArguments()),
                    type);
            case KIND_NOT_SET -> throw ValueMessageCodec.missing("step of an expression");
          });
    }
    return Optional.of(
        new Subpartitioning(
            message.getFieldsList(), tree.root(), message.getText(), message.getNeedsVersion5()));
  }
}
