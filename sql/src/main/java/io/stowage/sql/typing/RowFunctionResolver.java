package io.stowage.sql.typing;

import static io.stowage.sql.typing.JsonFunctionSignatures.call;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Unnest;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Resolves the functions that return rows. Each is an {@link Unnest} of arrays that scalar
 * functions compute: {@code jsonb_each_text(doc)} unnests the object's keys beside its values, and
 * takes the text of each value.
 */
public final class RowFunctionResolver {
  public static final String SERIES = "generate_series";

  private static final Map<String, Function<FunctionArguments, RowFunction>> FUNCTIONS =
      new HashMap<>();
  private static final Set<String> OF_RECORDS =
      SqlToken.words("json_to_record jsonb_to_record json_to_recordset jsonb_to_recordset");

  static {
    FUNCTIONS.put(
        "unnest",
        a ->
            ofArrays(
                IntStream.range(0, a.requireSize(1, FunctionRegistry.MANY).size())
                    .mapToObj(a::array)
                    .toList()));
    FUNCTIONS.put(SERIES, a -> series(a.requireSize(2, 3)));
    FUNCTIONS.put(
        "generate_subscripts",
        a ->
            series(
                new FunctionArguments(
                    a.function(),
                    List.of(
                        BoundExpression.of(LiteralTyping.integer(1)),
                        ScalarFunctionResolver.apply("array_upper", a.terms())))));
    FUNCTIONS.put(
        "string_to_table",
        a -> ofArrays(List.of(ScalarFunctionResolver.apply("string_to_array", a.terms()).value())));
    FUNCTIONS.put(
        "regexp_split_to_table",
        a ->
            ofArrays(
                List.of(ScalarFunctionResolver.apply("regexp_split_to_array", a.terms()).value())));
    FUNCTIONS.put(
        "regexp_matches",
        a ->
            new RowFunction(
                List.of(ArrayFunctionSignatures.matches(a.requireSize(2, 3), a.textOr(2, ""))),
                List.of(ArrayType.OF_TEXT),
                List.of(),
                groups -> groups));
    defineJson("json", DataType.JSON);
    defineJson("jsonb", DataType.JSONB);
  }

  private RowFunctionResolver() {}

  /**
   * How a call's rows are made.
   *
   * @param sources the arrays, or counts, to unnest
   * @param names of its columns; none if they go by the function's name or alias
   * @param columns computes them from one element of each source
   */
  public record RowFunction(
      List<Expr> sources,
      List<DataType> elementTypes,
      List<String> names,
      UnaryOperator<List<Expr>> columns) {
    public List<DataType> types() {
      return columns.apply(elementTypes.stream().<Expr>map(Literal::nullOf).toList()).stream()
          .map(Expr::type)
          .toList();
    }

    private RowFunction returning(List<String> others, UnaryOperator<List<Expr>> values) {
      return new RowFunction(sources, elementTypes, others, values);
    }
  }

  public static boolean exists(String name) {
    return FUNCTIONS.containsKey(name) || OF_RECORDS.contains(name);
  }

  /** {@code declared} are the columns that the call's alias lists with their types. */
  public static RowFunction resolve(
      String name, List<BoundExpression> arguments, List<Field> declared) {
    FunctionArguments a = new FunctionArguments(name, arguments);
    if (declared.isEmpty() == OF_RECORDS.contains(name)) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR,
          name
              + (declared.isEmpty()
                  ? " needs its columns in FROM, as in AS r (kind text)"
                  : " takes no types for its columns"));
    }
    return declared.isEmpty()
        ? Objects.requireNonNull(FUNCTIONS.get(name)).apply(a)
        : records(a, declared);
  }

  private static RowFunction ofArrays(List<Expr> arrays) {
    return new RowFunction(
        arrays,
        arrays.stream().map(ArrayTyping::elementType).toList(),
        List.of(),
        elements -> elements);
  }

  private static void defineJson(String prefix, DataType json) {
    Map<String, UnaryOperator<Expr>> forms =
        Map.of(
            "",
            text -> DeclaredTypeCasts.relabeled(text, json),
            "_text",
            text -> call(ScalarFunction.JSON_TEXT, text));
    forms.forEach(
        (suffix, form) -> {
          FUNCTIONS.put(
              prefix + "_array_elements" + suffix,
              a ->
                  members(a, json, ScalarFunction.JSON_ELEMENTS)
                      .returning(List.of("value"), parts -> List.of(form.apply(parts.getFirst()))));
          FUNCTIONS.put(
              prefix + "_each" + suffix,
              a ->
                  members(
                          a,
                          json,
                          ScalarFunction.JSON_OBJECT_KEYS,
                          ScalarFunction.JSON_OBJECT_VALUES)
                      .returning(
                          List.of("key", "value"),
                          parts -> List.of(parts.getFirst(), form.apply(parts.getLast()))));
        });
    FUNCTIONS.put(prefix + "_object_keys", a -> members(a, json, ScalarFunction.JSON_OBJECT_KEYS));
  }

  private static RowFunction members(FunctionArguments a, DataType json, ScalarFunction... parts) {
    Expr document = document(a, json);
    return new RowFunction(
        Stream.of(parts)
            .<Expr>map(part -> FunctionCall.of(part, ArrayType.OF_TEXT, document))
            .toList(),
        Stream.of(parts)
            .map(part -> part == ScalarFunction.JSON_OBJECT_KEYS ? DataType.TEXT : json)
            .toList(),
        List.of(),
        elements -> elements);
  }

  private static Expr document(FunctionArguments a, DataType json) {
    return a.requireSize(1, 1).get(0).is(json.kind())
        ? a.get(0).value()
        : TypeCoercion.to(a.text(0), json);
  }

  private static RowFunction records(FunctionArguments a, List<Field> declared) {
    DataType json = a.function().startsWith("jsonb") ? DataType.JSONB : DataType.JSON;
    RowFunction objects =
        a.function().endsWith("set")
            ? members(a, json, ScalarFunction.JSON_ELEMENTS)
            : ofArrays(List.of(ArrayTyping.singleton(document(a, json))));
    return objects.returning(
        declared.stream().map(Field::name).toList(),
        parts -> {
          Expr object = parts.getFirst();
          Expr isOther =
              FunctionCall.predicate(
                  ScalarFunction.NOT_EQUAL,
                  call(ScalarFunction.JSON_TYPEOF, object),
                  Literal.text("object"));
          return declared.stream()
              .map(
                  field ->
                      ConditionalFunctionResolver.unless(
                          isOther,
                          a.function() + " makes rows only of JSON objects",
                          fromJson(
                              call(ScalarFunction.JSON_FIELD, object, Literal.text(field.name())),
                              field.type())))
              .toList();
        });
  }

  private static Expr fromJson(Expr part, DataType type) {
    Expr text = call(ScalarFunction.JSON_TEXT, part);
    Expr present =
        ConditionalFunctionResolver.when(ConditionalFunctionResolver.isNotNull(text), part);
    return type instanceof ArrayType(DataType element)
        ? ArrayTyping.map(
            FunctionCall.of(ScalarFunction.JSON_ELEMENTS, ArrayType.OF_TEXT, present),
            each -> fromJson(each, element))
        : TypeCoercion.to(type.isJson() ? present : text, type);
  }

  /** A series of numbers is unnested from its count, so it may have any length. */
  private static RowFunction series(FunctionArguments a) {
    if (a.size() == 3
        && a.terms().stream()
            .anyMatch(
                term ->
                    term instanceof BoundExpression.Typed(Expr value, _)
                        && !TypeCoercion.isNumber(value.type()))) {
      List<Expr> bounds = a.momentsPreferringZone(0, 1);
      DataType type = bounds.getFirst().type();
      SqlTimeZone zone =
          type.equals(DataType.TIMESTAMPTZ) ? SqlTimeZone.current() : SqlTimeZone.UTC;
      return ofArrays(
          List.of(
              FunctionCall.of(
                  ScalarFunction.TIMESTAMP_SERIES,
                  new ArrayType(type),
                  bounds.getFirst(),
                  bounds.getLast(),
                  a.interval(2),
                  Literal.text(zone.name()))));
    }
    DataType type =
        a.areNumeric()
            ? NumericType.PLAIN
            : a.terms().stream().anyMatch(term -> term.is(Kind.BIGINT))
                ? DataType.BIGINT
                : DataType.INTEGER;
    DataType wider = type.equals(DataType.INTEGER) ? DataType.BIGINT : NumericType.PLAIN;
    IntFunction<Expr> bound =
        i ->
            TypeCoercion.to(
                i == a.size()
                    ? LiteralTyping.integer(1)
                    : type.isInteger() ? a.integer(i) : a.numeric(i),
                wider);
    Expr first = bound.apply(0);
    Expr step = bound.apply(2);
    Expr distance =
        FunctionCall.of(
            ScalarFunction.ADD,
            wider,
            FunctionCall.of(ScalarFunction.SUBTRACT, wider, bound.apply(1), first),
            step);
    Expr steps =
        FunctionCall.of(
            wider.isInteger() ? ScalarFunction.DIVIDE : ScalarFunction.DIV, wider, distance, step);
    Expr isStuck =
        Expr.and(
            List.of(
                FunctionCall.predicate(
                    ScalarFunction.EQUAL, step, TypeCoercion.to(Literal.bigint(0), wider)),
                ConditionalFunctionResolver.isNotNull(distance)));
    Expr count =
        ConditionalFunctionResolver.unless(
            isStuck,
            "the step of generate_series must not be zero",
            TypeCoercion.to(steps, DataType.BIGINT));
    return new RowFunction(
        List.of(count),
        List.of(DataType.BIGINT),
        List.of(),
        indexes -> {
          Expr index = indexes.getFirst();
          Expr value =
              FunctionCall.of(
                  ScalarFunction.ADD,
                  wider,
                  first,
                  FunctionCall.of(
                      ScalarFunction.MULTIPLY, wider, TypeCoercion.to(index, wider), step));
          // The first NUMERIC has its own scale, and the others at least the step's.
          return List.of(
              type.isInteger()
                  ? TypeCoercion.to(value, type)
                  : FunctionCall.of(
                      ScalarFunction.CASE,
                      type,
                      FunctionCall.predicate(ScalarFunction.EQUAL, index, Literal.bigint(0)),
                      first,
                      value));
        });
  }
}
