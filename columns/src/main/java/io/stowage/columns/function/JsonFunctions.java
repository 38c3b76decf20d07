package io.stowage.columns.function;

import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.TextKernels.returningLong;
import static io.stowage.columns.function.TextKernels.returningText;

import io.stowage.columns.text.JsonScalarWriter;
import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.json.JsonEditor;
import io.stowage.model.json.JsonMembers;
import io.stowage.model.json.JsonSpan;
import io.stowage.model.json.JsonText;
import io.stowage.model.json.JsonValidator;
import io.stowage.model.json.JsonbContainment;
import io.stowage.model.json.JsonbSortKey;
import io.stowage.model.json.JsonbWriter;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.limit.ValueBuffer;
import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Defines the functions of JSON. Each fails for a document that is not JSON, but their kernels
 * assume that it is. The expression compiler puts one {@link ScalarFunction#JSON_CHECK} before all
 * calls on a text of which that is not known.
 */
public final class JsonFunctions {
  private static final Set<ScalarFunction> READ_DOCUMENT =
      EnumSet.range(ScalarFunction.JSON_NORMALIZE, ScalarFunction.JSON_PRETTY);

  private static final Set<ScalarFunction> RETURN_DOCUMENT =
      EnumSet.of(
          ScalarFunction.JSON_CHECK,
          ScalarFunction.JSON_NORMALIZE,
          ScalarFunction.JSON_FIELD,
          ScalarFunction.JSON_ELEMENT,
          ScalarFunction.JSONB_ELEMENT,
          ScalarFunction.JSON_PATH,
          ScalarFunction.JSON_PATH_STEP,
          ScalarFunction.TO_JSON,
          ScalarFunction.JSON_CONCAT,
          ScalarFunction.JSON_WITHOUT,
          ScalarFunction.JSON_EDIT,
          ScalarFunction.JSON_STRIP_NULLS);

  private JsonFunctions() {}

  /** Finds a part of one row's document. */
  private interface PartFinder {
    @Nullable JsonSpan find(JsonSpan json, KernelArguments in, int row);
  }

  /** Writes one row's text. */
  private interface RowWriter {
    void write(KernelArguments in, int row, ValueBuffer out);
  }

  /** The arguments that any call's kernel is to get. */
  public static List<Expr> checkedArguments(FunctionCall call) {
    if (!READ_DOCUMENT.contains(call.function()) || isDocument(call.argument(0))) {
      return call.arguments();
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, FunctionCall.of(ScalarFunction.JSON_CHECK, DataType.TEXT, call.argument(0)));
    return arguments;
  }

  /** Any call's kernel, for a caller that passes it the call's own arguments. */
  static ScalarKernel checkingFirst(FunctionCall call, ScalarKernel kernel) {
    if (checkedArguments(call).equals(call.arguments())) {
      return kernel;
    }
    ScalarKernel check = checking();
    return in -> {
      var _ = check.apply(in);
      return kernel.apply(in);
    };
  }

  private static boolean isDocument(Expr text) {
    return text.type().isJson()
        || (text instanceof FunctionCall call && RETURN_DOCUMENT.contains(call.function()));
  }

  private static RuntimeErrorRisk riskOfLookup(FunctionCall call) {
    return isDocument(call.argument(0)) ? NEGLIGIBLE : ERROR;
  }

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.JSON_CHECK, ERROR).kernel(_ -> checking()),
        define(ScalarFunction.JSON_NORMALIZE, ERROR)
            .kernel(_ -> rewriting(JsonbWriter.Style.NORMAL)),
        define(ScalarFunction.JSON_KEY, ERROR).kernel(_ -> rewriting(JsonbWriter.Style.KEY)),
        define(ScalarFunction.JSON_PRETTY, ERROR).kernel(_ -> rewriting(JsonbWriter.Style.PRETTY)),
        define(ScalarFunction.JSON_SORT_KEY, ERROR)
            .kernel(
                _ -> returningText((in, row) -> Utf8Slice.of(JsonbSortKey.of(json(in, 0, row))))),
        define(ScalarFunction.JSON_FIELD, JsonFunctions::riskOfLookup)
            .kernel(call -> field(isNormalized(call.argument(0)))),
        define(ScalarFunction.JSON_ELEMENT, JsonFunctions::riskOfLookup)
            .kernel(_ -> finding((json, in, row) -> json.element(in.wholes(1).get(row)))),
        define(ScalarFunction.JSONB_ELEMENT, JsonFunctions::riskOfLookup)
            .kernel(_ -> finding((json, in, row) -> json.elementOrScalar(in.wholes(1).get(row)))),
        define(ScalarFunction.JSON_PATH_STEP, JsonFunctions::riskOfLookup)
            .kernel(
                _ ->
                    finding(
                        (json, in, row) ->
                            json.step(
                                in.texts(1).bytes(),
                                in.texts(1).start(row),
                                in.texts(1).end(row)))),
        define(ScalarFunction.JSON_PATH, JsonFunctions::riskOfLookup)
            .kernel(_ -> finding((json, in, row) -> along(json, in.elements(1, row)))),
        define(ScalarFunction.JSON_TEXT, ERROR).kernel(_ -> finding(JsonFunctions::text)),
        define(ScalarFunction.JSON_ARRAY_LENGTH, ERROR)
            .kernel(_ -> returningLong((in, row) -> required("array", json(in, 0, row)).size())),
        define(ScalarFunction.JSON_TYPEOF, JsonFunctions::riskOfLookup)
            .kernel(_ -> returningText((in, row) -> Utf8Slice.of(json(in, 0, row).typeName()))),
        define(ScalarFunction.TO_JSON, NEGLIGIBLE)
            .kernel(
                call -> new TimeZoneKernels().inZone(in -> toJson(in, call.argument(0).type()))),
        define(ScalarFunction.JSON_ELEMENTS, ERROR)
            .kernel(_ -> listing("array", JsonMembers::value)),
        define(ScalarFunction.JSON_OBJECT_KEYS, ERROR)
            .kernel(_ -> listing("object", field -> field.key().unquoted())),
        define(ScalarFunction.JSON_OBJECT_VALUES, ERROR)
            .kernel(_ -> listing("object", JsonMembers::value)),
        define(ScalarFunction.JSON_CONTAINS, JsonFunctions::riskOfLookup)
            .kernel(
                _ ->
                    returningLong(
                        (in, row) ->
                            JsonbContainment.contains(json(in, 0, row), json(in, 1, row)) ? 1 : 0)),
        define(ScalarFunction.JSON_EXISTS, JsonFunctions::riskOfLookup)
            .kernel(_ -> returningLong(JsonFunctions::exists)),
        define(ScalarFunction.JSON_CONCAT, ERROR)
            .kernel(
                _ ->
                    writing(
                        (in, row, out) ->
                            new JsonEditor(out).concat(json(in, 0, row), json(in, 1, row)))),
        define(ScalarFunction.JSON_WITHOUT, ERROR)
            .kernel(
                _ ->
                    writing(
                        (in, row, out) ->
                            new JsonEditor(out)
                                .without(
                                    json(in, 0, row),
                                    label -> isAmong(label, in.elements(1, row))))),
        define(ScalarFunction.JSON_EDIT, ERROR).kernel(_ -> writing(JsonFunctions::edit)),
        define(ScalarFunction.JSON_STRIP_NULLS, ERROR)
            .kernel(
                _ -> writing((in, row, out) -> new JsonEditor(out).stripNulls(json(in, 0, row)))));
  }

  private static JsonSpan json(KernelArguments in, int argument, int row) {
    TextVector texts = in.texts(argument);
    return JsonSpan.of(texts.bytes(), texts.start(row), texts.end(row));
  }

  private static ScalarKernel checking() {
    JsonValidator validator = new JsonValidator();
    return in -> checked(in.texts(0), validator);
  }

  private static TextVector checked(TextVector texts, JsonValidator validator) {
    for (int row = 0; row < texts.size(); row++) {
      if (!texts.isNull(row)) {
        validator.add(texts.bytes(), texts.start(row), texts.end(row));
      }
    }
    validator.finish();
    return texts;
  }

  /** Texts, which may be NULL, as a column of json or jsonb stores them. */
  static Vector fit(TextVector texts, DataType type) {
    Vector[] valid = {checked(texts, new JsonValidator())};
    if (type.equals(DataType.JSON)) {
      return texts;
    }
    RowWriter normalizer =
        (in, row, out) -> {
          if (!texts.isNull(row)) {
            JsonbWriter.write(json(in, 0, row), JsonbWriter.Style.NORMAL, out);
          }
        };
    return writing(normalizer)
        .apply(new KernelArguments(valid, Long.MAX_VALUE))
        .withNulls(texts.nulls());
  }

  private static ScalarKernel rewriting(JsonbWriter.Style style) {
    return writing((in, row, out) -> JsonbWriter.write(json(in, 0, row), style, out));
  }

  private static ScalarKernel writing(RowWriter writer) {
    return in -> {
      TextVectorBuilder out = in.newText();
      ValueBuffer text = new ValueBuffer("a jsonb value");
      for (int row = 0; row < in.rows(); row++) {
        RowSizeAndCancellationGuard.checkCancelled();
        writer.write(in, row, text);
        ArrayVectors.finishRow(text, out);
      }
      return out.build();
    };
  }

  private static boolean isNormalized(Expr json) {
    return json.type().equals(DataType.JSONB)
        || (json instanceof FunctionCall call
            && call.function() == ScalarFunction.JSON_FIELD
            && isNormalized(call.argument(0)));
  }

  /** The commonest lookup has a loop of its own, in which the compiler can inline it. */
  private static ScalarKernel field(boolean isNormalized) {
    return in -> {
      TextVector keys = in.texts(1);
      TextVectorBuilder out = in.newText();
      for (int row = 0; row < in.rows(); row++) {
        append(
            json(in, 0, row).field(keys.bytes(), keys.start(row), keys.end(row), isNormalized),
            out);
      }
      return out.build();
    };
  }

  private static void append(@Nullable JsonSpan part, TextVectorBuilder out) {
    if (part == null) {
      out.appendNull();
    } else {
      out.append(part.bytes(), part.from(), part.to());
    }
  }

  private static ScalarKernel finding(PartFinder finder) {
    return in -> {
      TextVectorBuilder out = in.newText();
      for (int row = 0; row < in.rows(); row++) {
        append(finder.find(json(in, 0, row), in, row), out);
      }
      return out.build();
    };
  }

  private static ScalarKernel listing(String kind, Function<JsonMembers, JsonSpan> partOf) {
    return ArrayFunctions.writingArray(
        (in, row, out) -> {
          for (JsonMembers members = required(kind, json(in, 0, row)).members(); members.next(); ) {
            JsonSpan part = partOf.apply(members);
            out.addString(part.bytes(), part.from(), part.to());
          }
        });
  }

  private static JsonSpan required(String kind, JsonSpan json) {
    if (!json.typeName().equals(kind)) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the function needs a JSON %s, but got a value of type %s; test jsonb_typeof first"
              .formatted(kind, json.typeName()));
    }
    return json;
  }

  private static long exists(KernelArguments in, int row) {
    TextVector keys = in.texts(1);
    return JsonbContainment.hasLabel(json(in, 0, row), keys.bytes(), keys.start(row), keys.end(row))
        ? 1
        : 0;
  }

  private static boolean isAmong(JsonSpan label, ArrayCursor texts) {
    RowSizeAndCancellationGuard.checkCancelled();
    while (texts.next()) {
      byte[] text = texts.isNull() ? null : texts.string();
      if (text != null && label.spells(text, 0, text.length)) {
        return true;
      }
    }
    return false;
  }

  private static void edit(KernelArguments in, int row, ValueBuffer out) {
    List<Optional<String>> path = new ArrayList<>();
    // No further step can be reached.
    for (ArrayCursor steps = in.elements(1, row);
        path.size() <= JsonText.MOST_LEVELS + 1 && steps.next(); ) {
      path.add(steps.isNull() ? Optional.empty() : Optional.of(steps.text()));
    }
    new JsonEditor(out)
        .edit(json(in, 0, row), path, JsonEditor.Edit.valueOf(in.string(2, row)), json(in, 3, row));
  }

  private static @Nullable JsonSpan along(JsonSpan json, ArrayCursor steps) {
    JsonSpan part = json;
    while (part != null && steps.next()) {
      byte[] step = steps.isNull() ? null : steps.string();
      part = step == null ? null : part.step(step, 0, step.length);
    }
    return part;
  }

  /** What is no string keeps the spaces around it. */
  private static @Nullable JsonSpan text(JsonSpan json, KernelArguments in, int row) {
    if (json.isString()) {
      return json.unquoted();
    }
    TextVector texts = in.texts(0);
    return json.isNull() ? null : new JsonSpan(texts.bytes(), texts.start(row), texts.end(row));
  }

  private static Vector toJson(KernelArguments arguments, DataType type) {
    var scalars = new JsonScalarWriter(type.heldAs(), arguments.wholes(1).get(0) != 0);
    return writing((in, row, out) -> scalars.write(in.vector(0), row, out)).apply(arguments);
  }
}
