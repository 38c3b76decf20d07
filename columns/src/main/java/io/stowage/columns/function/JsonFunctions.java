package io.stowage.columns.function;

import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.TextKernels.findingText;
import static io.stowage.columns.function.TextKernels.returningLong;
import static io.stowage.columns.function.TextKernels.returningText;

import io.stowage.columns.text.Utf8Slice;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.json.JsonText;
import java.util.List;

/** Defines the functions of JSON. */
final class JsonFunctions {
  private JsonFunctions() {}

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.JSON_CHECK, ERROR)
            .kernel(_ -> returningText((in, i) -> Utf8Slice.of(JsonText.checked(in.string(0, i))))),
        define(ScalarFunction.JSON_NORMALIZE, ERROR)
            .kernel(
                _ -> returningText((in, i) -> Utf8Slice.of(JsonText.normalized(in.string(0, i))))),
        define(ScalarFunction.JSON_KEY, ERROR)
            .kernel(_ -> returningText((in, i) -> Utf8Slice.of(JsonText.key(in.string(0, i))))),
        define(ScalarFunction.JSON_SORT_KEY, ERROR)
            .kernel(_ -> returningText((in, i) -> Utf8Slice.of(JsonText.sortKey(in.string(0, i))))),
        define(ScalarFunction.JSON_FIELD, ERROR)
            .kernel(_ -> findingText((in, i) -> JsonText.field(in.string(0, i), in.string(1, i)))),
        define(ScalarFunction.JSON_ELEMENT, ERROR)
            .kernel(_ -> findingText((in, i) -> JsonText.element(in.string(0, i), in.longs(1)[i]))),
        define(ScalarFunction.JSONB_ELEMENT, ERROR)
            .kernel(
                _ ->
                    findingText(
                        (in, i) -> JsonText.elementOrScalar(in.string(0, i), in.longs(1)[i]))),
        define(ScalarFunction.JSON_PATH_STEP, ERROR)
            .kernel(_ -> findingText((in, i) -> JsonText.step(in.string(0, i), in.string(1, i)))),
        define(ScalarFunction.JSON_TEXT, ERROR)
            .kernel(_ -> findingText((in, i) -> JsonText.unquoted(in.string(0, i)))),
        define(ScalarFunction.JSON_ARRAY_LENGTH, ERROR)
            .kernel(_ -> returningLong((in, i) -> JsonText.arrayLength(in.string(0, i)))));
  }
}
