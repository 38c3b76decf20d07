package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Declares the SQL functions and operators of arrays. */
final class ArrayFunctionSignatures {
  private static final Literal ONE = LiteralTyping.integer(1);
  private static final Literal LAST = LiteralTyping.integer(Integer.MAX_VALUE);
  private static final Literal EMPTY = Literal.text("");

  private ArrayFunctionSignatures() {}

  /** The operators of TEXT and jsonb must have been defined. */
  static void define(FunctionRegistry table) {
    defineAccess(table);
    defineSearches(table);
    defineTexts(table);
    Function<FunctionArguments, BoundExpression> joinOthers = table.find("||").orElseThrow();
    table.term("||", 2, FunctionRegistry.MANY, a -> chain(a, joinOthers));
    table.expr("array_cat", 2, 2, a -> joined(both(a)));
    table.expr("array_append", 2, 2, a -> withElement(a, 0));
    table.expr("array_prepend", 2, 2, a -> withElement(a, 1));
    table.expr("array_fill", 2, 2, ArrayFunctionSignatures::filled);
  }

  private static void defineAccess(FunctionRegistry table) {
    table.overload("[]", Kind.ARRAY, a -> element(a.array(0), index(a, 1)));
    table.expr("[:]", 3, 3, a -> slice(a.array(0), index(a, 1), index(a, 2)));
    table.expr("cardinality", 1, 1, a -> cardinality(a.array(0)));
    table.expr("array_length", 2, 2, a -> ofDimension(a, cardinality(a.array(0))));
    table.alias("array_upper", "array_length");
    table.expr("array_lower", 2, 2, a -> ofDimension(a, ONE));
    table.expr("array_ndims", 1, 1, a -> ofDimension(a, ONE));
    table.expr(
        "array_dims",
        1,
        1,
        a ->
            ofDimension(
                a,
                FunctionCall.of(
                    ScalarFunction.CONCAT,
                    DataType.TEXT,
                    Literal.text("[1:"),
                    TypeCoercion.to(cardinality(a.array(0)), DataType.TEXT),
                    Literal.text("]"))));
    table.expr("trim_array", 2, 2, ArrayFunctionSignatures::trimmed);
  }

  private static void defineSearches(FunctionRegistry table) {
    table.overload(
        "@>",
        Kind.ARRAY,
        a -> new FunctionCall(ScalarFunction.ARRAY_CONTAINS, keysOfBoth(a), DataType.BOOLEAN));
    table.term("<@", 2, 2, a -> ScalarFunctionResolver.call("@>", a.get(1), a.get(0)));
    table.expr(
        "&&",
        2,
        2,
        a -> new FunctionCall(ScalarFunction.ARRAY_OVERLAPS, keysOfBoth(a), DataType.BOOLEAN));
    table.expr("array_positions", 2, 2, a -> positions(withSingletons(a, 0, 1)));
    table.expr("array_position", 2, 3, ArrayFunctionSignatures::position);
    table.expr("array_remove", 2, 2, a -> replaced(withSingletons(a, 0, 1)));
    table.expr("array_replace", 3, 3, a -> replaced(withSingletons(a, 0, 1, 2)));
  }

  private static void defineTexts(FunctionRegistry table) {
    table.expr(
        "array_to_string",
        2,
        3,
        a ->
            FunctionCall.of(
                ScalarFunction.ARRAY_TO_STRING,
                DataType.TEXT,
                ArrayTyping.map(
                    ArrayTyping.texts(a.array(0)),
                    text ->
                        a.size() == 2
                            ? text
                            : ConditionalFunctionResolver.coalesce(text, a.text(2))),
                a.text(1)));
    table.expr("string_to_array", 2, 3, ArrayFunctionSignatures::split);
    table.expr(
        "regexp_split_to_array",
        2,
        3,
        a ->
            FunctionCall.of(
                ScalarFunction.REGEXP_SPLIT,
                ArrayType.OF_TEXT,
                a.text(0),
                a.text(1),
                flagsOfOneMatch(a)));
    table.expr(
        "regexp_match",
        2,
        3,
        a ->
            FunctionCall.of(
                ScalarFunction.ARRAY_ELEMENT,
                ArrayType.OF_TEXT,
                matches(a, flagsOfOneMatch(a)),
                ONE));
    table.expr("regexp_count", 2, 2, a -> cardinality(matches(a, Literal.text("g"))));
  }

  static Expr matches(FunctionArguments a, Expr flags) {
    return FunctionCall.of(
        ScalarFunction.REGEXP_MATCHES, new ArrayType(DataType.BYTEA), a.text(0), a.text(1), flags);
  }

  private static Expr flagsOfOneMatch(FunctionArguments a) {
    Expr flags = a.textOr(2, "");
    return ConditionalFunctionResolver.unless(
        FunctionCall.predicate(ScalarFunction.LIKE, flags, Literal.text("%g%"), EMPTY),
        a.function() + " does not take the flag g",
        flags);
  }

  /** Two arrays, as the keys by which their elements are compared. */
  static List<Expr> keysOfBoth(FunctionArguments a) {
    return both(a).stream().map(ArrayFunctionSignatures::keys).toList();
  }

  static Expr keys(Expr array) {
    return ComparisonKeys.groupable(BoundExpression.of(array));
  }

  private static List<Expr> both(FunctionArguments a) {
    if (!a.terms().stream().allMatch(ArrayFunctionSignatures::mayBeArray)) {
      throw a.mismatch();
    }
    DataType known = a.array(a.get(0).is(Kind.ARRAY) ? 0 : 1).type();
    return ofOneType(
        a, a.terms().stream().map(term -> TypeCoercion.typedLike(term, known)).toList());
  }

  /** An argument that is an array, and then an array of each of some others, all of one type. */
  private static List<Expr> withSingletons(FunctionArguments a, int array, int... elements) {
    Expr first =
        a.get(array) instanceof BoundExpression.Untyped
            ? TypeCoercion.typedLike(a.get(array), new ArrayType(a.get(elements[0]).value().type()))
            : a.array(array);
    Stream<Expr> others =
        IntStream.of(elements)
            .mapToObj(
                i ->
                    ArrayTyping.singleton(
                        TypeCoercion.typedLike(a.get(i), ArrayTyping.elementType(first))));
    return ofOneType(a, Stream.concat(Stream.of(first), others).toList());
  }

  private static List<Expr> ofOneType(FunctionArguments a, List<Expr> arrays) {
    Expr widest =
        arrays.stream()
            .reduce((x, y) -> Literal.nullOf(TypeCoercion.common(x, y).orElseThrow(a::mismatch)))
            .orElseThrow();
    DataType type = TypeCoercion.undeclared(widest.type().unmodified());
    return arrays.stream().map(array -> TypeCoercion.to(array, type)).toList();
  }

  private static boolean mayBeArray(BoundExpression term) {
    return term.is(Kind.ARRAY) || term instanceof BoundExpression.Untyped;
  }

  /** A chain of {@code ||} is read from the left. */
  private static BoundExpression chain(
      FunctionArguments a, Function<FunctionArguments, BoundExpression> joinOthers) {
    if (a.terms().stream().noneMatch(term -> term.is(Kind.ARRAY))) {
      return joinOthers.apply(a);
    }
    return a.terms().stream()
        .reduce(
            (left, right) -> {
              FunctionArguments pair = new FunctionArguments(a.function(), List.of(left, right));
              if (!left.is(Kind.ARRAY) && !right.is(Kind.ARRAY)) {
                return joinOthers.apply(pair);
              }
              Expr joined =
                  mayBeArray(left) && mayBeArray(right)
                      ? joined(both(pair))
                      : withElement(pair, left.is(Kind.ARRAY) ? 0 : 1);
              return BoundExpression.of(ScalarFunctionResolver.foldIfConstant(joined));
            })
        .orElseThrow();
  }

  /** An array that is NULL counts as empty, unless both are. */
  private static Expr joined(List<Expr> arrays) {
    DataType type = arrays.getFirst().type();
    return FunctionCall.of(
        ScalarFunction.COALESCE,
        type,
        new FunctionCall(ScalarFunction.CONCAT, arrays, type),
        arrays.getFirst(),
        arrays.getLast());
  }

  private static Expr withElement(FunctionArguments a, int array) {
    List<Expr> typed = withSingletons(a, array, 1 - array);
    List<Expr> parts = List.of(ArrayTyping.orEmpty(typed.getFirst()), typed.getLast());
    return new FunctionCall(
        ScalarFunction.CONCAT, array == 0 ? parts : parts.reversed(), typed.getFirst().type());
  }

  private static Expr filled(FunctionArguments a) {
    Expr lengths = TypeCoercion.explicit(a.get(1), new ArrayType(DataType.INTEGER));
    Expr one = ArrayTyping.singleton(a.get(0).value());
    Expr isLength =
        Expr.and(
            List.of(
                FunctionCall.predicate(ScalarFunction.EQUAL, cardinality(lengths), ONE),
                FunctionCall.predicate(
                    ScalarFunction.GREATER_OR_EQUAL, element(lengths, ONE), Literal.bigint(0))));
    return ConditionalFunctionResolver.unless(
        ConditionalFunctionResolver.not(
            ConditionalFunctionResolver.coalesce(isLength, Literal.FALSE)),
        "array_fill takes one length, as in ARRAY[3]",
        FunctionCall.of(ScalarFunction.REPEAT, one.type(), one, element(lengths, ONE)));
  }

  private static Expr index(FunctionArguments a, int position) {
    return TypeCoercion.assign(
        a.get(position), new Field("an array's subscript", DataType.INTEGER));
  }

  private static Expr element(Expr array, Expr index) {
    return FunctionCall.of(
        ScalarFunction.ARRAY_ELEMENT, ArrayTyping.elementType(array), array, index);
  }

  private static Expr slice(Expr array, Expr first, Expr last) {
    return FunctionCall.of(ScalarFunction.ARRAY_SLICE, array.type(), array, first, last);
  }

  private static Expr cardinality(Expr array) {
    return FunctionCall.of(ScalarFunction.CARDINALITY, DataType.INTEGER, array);
  }

  /** An empty array has no dimension, and any other only the first. */
  private static Expr ofDimension(FunctionArguments a, Expr value) {
    return ConditionalFunctionResolver.when(
        Expr.and(
            List.of(
                FunctionCall.predicate(
                    ScalarFunction.GREATER_OR_EQUAL, cardinality(a.array(0)), ONE),
                FunctionCall.predicate(
                    ScalarFunction.EQUAL, a.size() == 1 ? ONE : a.integer(1), ONE))),
        value);
  }

  private static Expr trimmed(FunctionArguments a) {
    Expr kept =
        ArithmeticOperatorResolver.numbers(
            ScalarFunction.SUBTRACT, cardinality(a.array(0)), a.integer(1));
    Expr isOutside =
        ConditionalFunctionResolver.or(
            Stream.of(kept, a.integer(1))
                .<Expr>map(
                    count -> FunctionCall.predicate(ScalarFunction.LESS, count, Literal.bigint(0)))
                .toList());
    return ConditionalFunctionResolver.unless(
        isOutside,
        "the number of elements to trim must be between 0 and the array's length",
        slice(a.array(0), ONE, kept));
  }

  private static Expr positions(List<Expr> arrays) {
    return FunctionCall.of(
        ScalarFunction.ARRAY_POSITIONS,
        new ArrayType(DataType.INTEGER),
        keys(arrays.getFirst()),
        keys(arrays.getLast()));
  }

  private static Expr position(FunctionArguments a) {
    List<Expr> arrays = withSingletons(a, 0, 1);
    if (a.size() == 2) {
      return element(positions(arrays), ONE);
    }
    Expr rest = slice(arrays.getFirst(), a.integer(2), LAST);
    return ArithmeticOperatorResolver.numbers(
        ScalarFunction.ADD,
        element(positions(List.of(rest, arrays.getLast())), ONE),
        ArithmeticOperatorResolver.numbers(
            ScalarFunction.SUBTRACT, cardinality(arrays.getFirst()), cardinality(rest)));
  }

  /** Of an array, the array of what is sought, and that of its replacement if there is one. */
  private static Expr replaced(List<Expr> arrays) {
    Expr array = arrays.getFirst();
    return FunctionCall.of(
        ScalarFunction.ARRAY_REPLACE,
        array.type(),
        array,
        keys(array),
        keys(arrays.get(1)),
        arrays.size() == 3
            ? arrays.getLast()
            : ArrayTyping.of(ArrayTyping.elementType(array), List.of()));
  }

  /** A delimiter that is NULL splits a text into its characters. */
  private static Expr split(FunctionArguments a) {
    Expr parts =
        FunctionCall.of(
            ScalarFunction.CASE,
            ArrayType.OF_TEXT,
            ConditionalFunctionResolver.isNull(a.text(1)),
            replaced(
                List.of(
                    FunctionCall.of(
                        ScalarFunction.REGEXP_SPLIT, ArrayType.OF_TEXT, a.text(0), EMPTY, EMPTY),
                    ArrayTyping.singleton(EMPTY))),
            FunctionCall.of(
                ScalarFunction.STRING_TO_ARRAY, ArrayType.OF_TEXT, a.text(0), a.text(1)));
    return a.size() == 2
        ? parts
        : replaced(
            List.of(
                parts,
                ArrayTyping.singleton(a.text(2)),
                ArrayTyping.singleton(Literal.nullOf(DataType.TEXT))));
  }
}
