package io.stowage.columns.function;

import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.NumericKernels.whole;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.RuntimeErrorRisk.NONE;
import static io.stowage.columns.function.RuntimeErrorRisk.OVERFLOW;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.ScalarFunction;
import java.util.List;

/** Defines comparisons, conditions, casts, and the functions that only plans use. */
final class GeneralFunctions {
  private GeneralFunctions() {}

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.AND, NONE),
        define(ScalarFunction.OR, NONE),
        define(ScalarFunction.NOT, NONE).kernel(_ -> whole(truth -> truth ^ 1)),
        define(ScalarFunction.IS_NULL, NONE),
        define(ScalarFunction.IS_NOT_NULL, NONE),
        define(ScalarFunction.EQUAL, NONE),
        define(ScalarFunction.NOT_EQUAL, NONE),
        define(ScalarFunction.LESS, NONE),
        define(ScalarFunction.LESS_OR_EQUAL, NONE),
        define(ScalarFunction.GREATER, NONE),
        define(ScalarFunction.GREATER_OR_EQUAL, NONE),
        define(ScalarFunction.NOT_DISTINCT, NONE),
        define(ScalarFunction.IN, NONE),
        define(ScalarFunction.CASE, NONE),
        define(ScalarFunction.COALESCE, NONE),
        define(ScalarFunction.GREATEST, NONE),
        define(ScalarFunction.LEAST, NONE),
        define(ScalarFunction.CAST, CallRisks::ofCast)
            .kernel(
                call ->
                    DecimalKernels.cast(call.argument(0).type(), call.type())
                        .orElseGet(
                            () ->
                                CastKernels.between(
                                    call.argument(0).type().heldAs(), call.type().heldAs()))),
        define(ScalarFunction.FIT, call -> call.type().isText() ? ERROR : OVERFLOW)
            .kernel(call -> in -> DeclaredTypeFitter.fit(in.vector(0), call.type())),
        define(ScalarFunction.EXACT_CAST, ERROR)
            .kernel(
                call ->
                    in ->
                        DecimalKernels.exactly(in.vector(0), call.argument(0).type(), call.type())),
        define(ScalarFunction.SORT_KEY, NEGLIGIBLE).kernel(_ -> PackedArguments::sortKeys),
        define(ScalarFunction.STRING_AGG_ENTRY, NEGLIGIBLE)
            .kernel(_ -> PackedArguments::stringEntries),
        define(ScalarFunction.DOUBLE_PAIR, NEGLIGIBLE).kernel(_ -> PackedArguments::pairs),
        define(ScalarFunction.ONLY_ROW, ERROR),
        define(ScalarFunction.REFUSE, ERROR)
            .kernel(
                _ ->
                    in -> {
                      throw new StowageException(
                          in.count() > 1
                              ? SqlState.ofCode(in.string(1, 0))
                              : SqlState.INVALID_PARAMETER_VALUE,
                          in.string(0, 0));
                    }),
        define(ScalarFunction.TRY, NEGLIGIBLE).kernel(TolerantKernel::new),
        define(ScalarFunction.RANDOM, NONE).kernel(_ -> new RandomKernels()::doubles),
        define(ScalarFunction.RANDOM_UUID, NONE).kernel(_ -> new RandomKernels()::uuids),
        define(ScalarFunction.KEY_HASH, NEGLIGIBLE));
  }
}
