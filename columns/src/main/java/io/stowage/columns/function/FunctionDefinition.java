package io.stowage.columns.function;

import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.Optional;
import java.util.function.Function;

/**
 * A scalar function's signature, its risk of error and its kernel. For example:
 *
 * <pre>{@code
 * define(ScalarFunction.CBRT, NEGLIGIBLE)
 *     .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
 *     .kernel(_ -> real(StrictMath::cbrt))
 * }</pre>
 *
 * @param signature empty if SQL has no name for it, or if the binder chooses among its forms
 * @param risk of the call itself, whatever its arguments risk
 * @param kernel makes a kernel for one call, which may keep caches. Comparisons and functions that
 *     take NULLs have none, since the expression compiler evaluates them itself.
 * @param numericKernel used instead if the first argument is a NUMERIC
 */
public record FunctionDefinition(
    ScalarFunction function,
    Optional<Signature> signature,
    Function<FunctionCall, RuntimeErrorRisk> risk,
    Optional<Function<FunctionCall, ScalarKernel>> kernel,
    Optional<ScalarKernel> numericKernel) {

  static FunctionDefinition define(ScalarFunction function, RuntimeErrorRisk risk) {
    return define(function, _ -> risk);
  }

  static FunctionDefinition define(
      ScalarFunction function, Function<FunctionCall, RuntimeErrorRisk> risk) {
    return new FunctionDefinition(
        function, Optional.empty(), risk, Optional.empty(), Optional.empty());
  }

  FunctionDefinition inSql(Signature called) {
    return new FunctionDefinition(function, Optional.of(called), risk, kernel, numericKernel);
  }

  FunctionDefinition kernel(Function<FunctionCall, ScalarKernel> maker) {
    return new FunctionDefinition(function, signature, risk, Optional.of(maker), numericKernel);
  }

  FunctionDefinition ofNumerics(ScalarKernel stateless) {
    return new FunctionDefinition(function, signature, risk, kernel, Optional.of(stateless));
  }

  public ScalarKernel kernelFor(FunctionCall call) {
    return numericKernel
        .filter(_ -> call.argument(0).type().kind() == DataType.Kind.DECIMAL)
        .map(current -> DecimalKernels.of(call, current))
        .or(() -> kernel.map(maker -> maker.apply(call)))
        .orElseThrow(() -> new IllegalArgumentException(function + " has no kernel"));
  }
}
