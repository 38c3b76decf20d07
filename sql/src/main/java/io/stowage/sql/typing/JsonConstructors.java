package io.stowage.sql.typing;

import static io.stowage.sql.typing.JsonFunctionSignatures.call;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.json.JsonbWriter;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Builds json and jsonb from SQL's values, by joining the JSON texts of the parts. */
public final class JsonConstructors {
  private JsonConstructors() {}

  static void define(FunctionRegistry table) {
    for (DataType type : List.of(DataType.JSON, DataType.JSONB)) {
      String name = type.toString().toLowerCase(Locale.ROOT);
      table.expr(
          "to_" + name,
          1,
          1,
          a -> DeclaredTypeCasts.relabeled(textOf(a.get(0).value(), type), type));
      table.expr(
          name + "_build_array",
          0,
          FunctionRegistry.MANY,
          a ->
              DeclaredTypeCasts.relabeled(
                  listed(
                      "[",
                      a.terms().stream().map(term -> memberOf(term.value(), type)).toList(),
                      ", ",
                      "]"),
                  type));
      table.expr(name + "_build_object", 0, FunctionRegistry.MANY, a -> object(a, type));
    }
    table.alias("array_to_json", "to_json");
    table.alias("row_to_json", "to_json");
  }

  /** The json of a whole row. */
  public static BoundExpression ofRow(List<String> names, List<BoundExpression> values) {
    List<Expr> fields =
        IntStream.range(0, names.size())
            .mapToObj(
                i -> field(Literal.text(names.get(i)), ":", values.get(i).value(), DataType.JSON))
            .toList();
    return BoundExpression.of(
            DeclaredTypeCasts.relabeled(listed("{", fields, ",", "}"), DataType.JSON))
        .with(TypeDetail.RECORD);
  }

  /** The TEXT that a value has within a json or a jsonb, or NULL for NULL. */
  static Expr textOf(Expr value, DataType json) {
    if (value.type().isJson()) {
      return DeclaredTypeCasts.asHeld(TypeCoercion.to(value, json));
    }
    if (value.type() instanceof ArrayType) {
      return ofArray(value, json, json.equals(DataType.JSON) ? "," : ", ");
    }
    SqlTimeZone zone =
        value.type().kind() == DataType.Kind.TIMESTAMPTZ ? SqlTimeZone.current() : SqlTimeZone.UTC;
    return call(
        ScalarFunction.TO_JSON,
        PaddedText.shown(BoundExpression.of(value)).value(),
        json.equals(DataType.JSONB) ? Literal.TRUE : Literal.FALSE,
        Literal.text(zone.name()));
  }

  static Expr ofArray(Expr array, DataType json, String separator) {
    return enclosed(
        "[",
        call(
            ScalarFunction.ARRAY_TO_STRING,
            ArrayTyping.map(array, element -> memberOf(element, json)),
            Literal.text(separator)),
        "]");
  }

  /** The text of a key and its value. */
  static Expr field(Expr key, String colon, Expr value, DataType json) {
    if (key.type().isJson() || key.type() instanceof ArrayType) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the key of a JSON object must be a scalar, not " + key.type());
    }
    Expr name =
        ConditionalFunctionResolver.unless(
            ConditionalFunctionResolver.isNull(key),
            "the key of a JSON object must not be NULL",
            textOf(
                key.type().isByteString() || key.type().isDateOrTime()
                    ? key
                    : TypeCoercion.to(key, DataType.TEXT),
                json));
    return call(
        ScalarFunction.CONCAT,
        call(ScalarFunction.CONCAT, name, Literal.text(colon)),
        memberOf(value, json));
  }

  static Expr normalizedFor(DataType json, Expr text) {
    return json.equals(DataType.JSONB) ? call(ScalarFunction.JSON_NORMALIZE, text) : text;
  }

  static Expr enclosed(String open, Expr text, String close) {
    return call(ScalarFunction.CONCAT, Literal.text(open), text, Literal.text(close));
  }

  private static Expr object(FunctionArguments a, DataType json) {
    if (a.size() % 2 != 0) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, a.function() + " takes pairs of a key and a value");
    }
    List<Expr> fields = new ArrayList<>();
    // Constant keys are put into the order of jsonb now, so that no row has to be normalized.
    Map<String, Expr> byKey = new TreeMap<>(JsonbWriter.KEY_ORDER);
    for (int i = 0; i < a.size(); i += 2) {
      Expr key = a.get(i).value();
      fields.add(field(key, json.equals(DataType.JSON) ? " : " : ": ", a.get(i + 1).value(), json));
      if (key instanceof Literal(Value.Text(String text), DataType type)
          && type.equals(DataType.TEXT)) {
        byKey.put(text, fields.getLast());
      }
    }
    return DeclaredTypeCasts.relabeled(
        json.equals(DataType.JSONB) && byKey.size() == fields.size()
            ? listed("{", List.copyOf(byKey.values()), ", ", "}")
            : normalizedFor(json, listed("{", fields, ", ", "}")),
        json);
  }

  private static Expr listed(String open, List<Expr> members, String separator, String close) {
    List<Expr> parts = new ArrayList<>(List.of(Literal.text(open)));
    for (Expr member : members) {
      if (parts.size() > 1) {
        parts.add(Literal.text(separator));
      }
      parts.addAll(
          member instanceof FunctionCall call && call.function() == ScalarFunction.CONCAT
              ? call.arguments()
              : List.of(member));
    }
    parts.add(Literal.text(close));
    return new FunctionCall(ScalarFunction.CONCAT, parts, DataType.TEXT);
  }

  private static Expr memberOf(Expr value, DataType json) {
    return ConditionalFunctionResolver.coalesce(textOf(value, json), Literal.text("null"));
  }
}
