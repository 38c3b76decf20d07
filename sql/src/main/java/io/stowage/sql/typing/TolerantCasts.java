package io.stowage.sql.typing;

import io.stowage.columns.function.FunctionDefinitions;
import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Binds TRY_CAST. A cast may take several steps, and each that can fail gives NULL instead. */
public final class TolerantCasts {
  private TolerantCasts() {}

  public static BoundExpression cast(BoundExpression term, DataType type) {
    Expr value = term.value();
    // An error in the operand itself stays an error.
    Column operand = new Column(-1, "operand", value.type());
    return TypeCoercion.cast(BoundExpression.of(operand).with(term.detail()), type)
        .map(cast -> ScalarFunctionResolver.foldIfConstant(tolerant(cast).substitute(_ -> value)));
  }

  private static Expr tolerant(Expr step) {
    if (!(step instanceof FunctionCall call)) {
      return step;
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(TolerantCasts::tolerant);
    if (call.function() == ScalarFunction.ARRAY_MAP) {
      return unlessElementIsLost(new FunctionCall(call.function(), arguments, call.type()));
    }
    RuntimeErrorRisk risk = FunctionDefinitions.of(call.function()).risk().apply(call);
    if (risk == RuntimeErrorRisk.NONE || (!risk.matters() && !call.function().isStrict())) {
      return new FunctionCall(call.function(), arguments, call.type());
    }
    arguments.add(Literal.text(call.function().name()));
    return new FunctionCall(ScalarFunction.TRY, arguments, call.type());
  }

  private static Expr unlessElementIsLost(FunctionCall mapped) {
    return ConditionalFunctionResolver.when(
        FunctionCall.predicate(
            ScalarFunction.EQUAL,
            ArrayTyping.map(mapped.argument(0), ConditionalFunctionResolver::isNull),
            ArrayTyping.map(mapped, ConditionalFunctionResolver::isNull)),
        mapped);
  }
}
