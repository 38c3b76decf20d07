package io.stowage.sql.typing;

import io.stowage.columns.function.LosslessCasts;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.ArrayValues;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.PgArrayText;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Builds arrays, and applies expressions to their elements. Whatever SQL can do to one value, such
 * as a cast or a comparison, it so does to an array: {@code ids::text[]} is {@code array_map(ids,
 * CAST(element AS TEXT))}. Where the elements are known while binding, the expression is applied to
 * each of them instead, so {@code k = ANY ($1)} is planned exactly as {@code k IN (1, 2)} is.
 */
public final class ArrayTyping {
  /** The same order of size as the longest IN list that a statement's text may hold. */
  private static final int MOST_ELEMENTS = 100_000;

  /** No column of a plan has a negative id. */
  private static final int ELEMENT_ID = -1;

  private ArrayTyping() {}

  /** {@code ARRAY[a, b]}. */
  public static Expr construct(List<BoundExpression> elements) {
    if (elements.isEmpty()) {
      throw new StowageException(
          SqlState.INDETERMINATE_DATATYPE,
          "cannot determine the type of an empty array; cast it, as in ARRAY[]::integer[]");
    }
    List<Expr> values = TypeCoercion.unify(elements);
    return of(values.getFirst().type(), values);
  }

  /** The array of values that all have this type. */
  public static Expr of(DataType element, List<Expr> values) {
    ArrayType type = new ArrayType(element);
    return values.stream().allMatch(Literal.class::isInstance)
        ? new Literal(
            ArrayValues.of(values.stream().map(value -> ((Literal) value).value()).toList()), type)
        : new FunctionCall(ScalarFunction.ARRAY_OF, values, type);
  }

  static Expr singleton(Expr value) {
    return of(value.type(), List.of(value));
  }

  public static Expr orEmpty(Expr array) {
    return ConditionalFunctionResolver.coalesce(array, of(elementType(array), List.of()));
  }

  static DataType elementType(Expr array) {
    return ((ArrayType) array.type()).element();
  }

  /** The array of a function's results for each element. */
  static Expr map(Expr array, UnaryOperator<Expr> function) {
    Column element = new Column(ELEMENT_ID, "element", elementType(array));
    Expr body = function.apply(element);
    ArrayType type = new ArrayType(body.type());
    if (keepsBytes(body, element)) {
      return DeclaredTypeCasts.relabeled(array, type);
    }
    return knownElements(array)
        .map(
            known ->
                of(
                    body.type(),
                    known.stream()
                        .map(function)
                        .map(ScalarFunctionResolver::foldIfConstant)
                        .toList()))
        .orElseGet(() -> lambda(ScalarFunction.ARRAY_MAP, type, array, body));
  }

  /** Whether a condition holds for any element. */
  public static Expr any(Expr array, Function<BoundExpression, BoundExpression> condition) {
    BoundExpression element =
        BoundExpression.of(new Column(ELEMENT_ID, "element", elementType(array)));
    return lambda(
        ScalarFunction.ARRAY_ANY,
        DataType.BOOLEAN,
        array,
        TypeCoercion.condition(condition.apply(element)));
  }

  private static Expr lambda(ScalarFunction function, DataType type, Expr array, Expr body) {
    List<Expr> arguments = new ArrayList<>();
    Expr closed = withoutColumns(body, arguments);
    arguments.addAll(0, List.of(array, closed));
    return ScalarFunctionResolver.foldIfConstant(new FunctionCall(function, arguments, type));
  }

  /** What does not read the element is computed once for each row, and added to {@code further}. */
  private static Expr withoutColumns(Expr expr, List<Expr> further) {
    if (expr.columns().findAny().isEmpty()) {
      return expr;
    }
    if (expr.columns().noneMatch(column -> column.id() == ELEMENT_ID)) {
      further.add(expr);
      return FunctionCall.of(
          ScalarFunction.LAMBDA_ARGUMENT, expr.type(), Literal.bigint(further.size()));
    }
    return expr instanceof FunctionCall call
        ? new FunctionCall(
            call.function(),
            call.arguments().stream().map(argument -> withoutColumns(argument, further)).toList(),
            call.type())
        : FunctionCall.of(ScalarFunction.LAMBDA_ARGUMENT, expr.type(), Literal.bigint(0));
  }

  /** An element is held alike whatever its declared length, width or digits. */
  private static boolean keepsBytes(Expr body, Column element) {
    if (!(body instanceof FunctionCall cast) || cast.function() != ScalarFunction.CAST) {
      return body.equals(element);
    }
    DataType from = cast.argument(0).type();
    DataType to = cast.type();
    return keepsBytes(cast.argument(0), element)
        && (from.heldAs().equals(to.heldAs())
            || (to.isInteger() && LosslessCasts.isLossless(from, to))
            || (from.kind() == Kind.DECIMAL && to.equals(NumericType.PLAIN)));
  }

  private static Optional<List<Expr>> knownElements(Expr array) {
    DataType element = elementType(array);
    if (array instanceof Literal(Value.Binary value, ArrayType type)
        && ArrayCursor.of(value).skip(Long.MAX_VALUE) <= MOST_ELEMENTS) {
      return Optional.of(
          ArrayValues.elements(type, value).<Expr>map(each -> new Literal(each, element)).toList());
    }
    return array instanceof FunctionCall call && call.function() == ScalarFunction.ARRAY_OF
        ? Optional.of(
            call.arguments().stream()
                .map(each -> DeclaredTypeCasts.relabeled(each, element))
                .toList())
        : Optional.empty();
  }

  /**
   * The candidates of ANY, if they are known while binding. A string or a parameter may spell them.
   * An array that is NULL compares as one whose only element is NULL, and is given as that.
   */
  public static Optional<List<BoundExpression>> candidates(BoundExpression array) {
    return switch (array) {
      case BoundExpression.Untyped untyped -> Optional.of(parse(untyped));
      case BoundExpression.Typed(Literal(Value.Text(String text), DataType _), _) ->
          Optional.of(parse(BoundExpression.Untyped.of(Optional.of(text))));
      case BoundExpression.Typed(Literal(Value.Null _, DataType _), _) ->
          Optional.of(List.of(BoundExpression.Untyped.NULL));
      case BoundExpression.Typed(Expr value, _) when array.is(Kind.ARRAY) ->
          knownElements(value)
              .map(
                  known ->
                      known.stream()
                          .map(each -> BoundExpression.of(each).with(array.detail()))
                          .toList());
      case BoundExpression.Typed _ ->
          throw new StowageException(
              SqlState.WRONG_OBJECT_TYPE,
              "ANY and ALL need an array or a subquery, but got a value of type "
                  + array.typeName());
    };
  }

  /**
   * The candidates of {@code ANY (ARRAY[...])}. They take their type from each other and not from
   * what is sought, so that of {@code ARRAY['a ']} is a TEXT also if a CHAR(n) is sought.
   */
  public static List<BoundExpression> listedFor(
      BoundExpression sought, List<BoundExpression> elements) {
    if (elements.isEmpty() || !sought.is(Kind.TEXT)) {
      return TypeCoercion.inList(BoundExpression.Untyped.NULL, elements, _ -> true);
    }
    TypeDetail detail = TypeDetail.common(elements, DataType.TEXT);
    return TypeCoercion.unify(elements).stream()
        .map(element -> BoundExpression.of(element).with(detail))
        .toList();
  }

  /** An explicit cast to an array, whose elements may have a type of the catalogs. */
  public static BoundExpression cast(BoundExpression term, PgType type) {
    term.describeAs(type.withModifier(PgType.NO_MODIFIER));
    Expr array =
        term instanceof BoundExpression.Untyped untyped
            ? untyped.unobserved().as(new ArrayType(type.base().dataType()))
            : term.value();
    if (!term.is(Kind.TEXT) && !(array.type() instanceof ArrayType)) {
      throw new StowageException(
          SqlState.CANNOT_COERCE, "cannot cast %s to %s".formatted(array.type(), type));
    }
    return withDetailOf(
        type,
        map(
            parsedIfText(array),
            element -> CatalogTypeCasts.cast(BoundExpression.of(element), type.element()).value()));
  }

  /** {@code ARRAY[a, b]::type}, whose elements need no type in common. */
  public static BoundExpression castEach(List<BoundExpression> elements, PgType type) {
    return withDetailOf(
        type,
        of(
            type.element().castTarget(),
            elements.stream()
                .map(element -> CatalogTypeCasts.cast(element, type.element()).value())
                .toList()));
  }

  private static BoundExpression withDetailOf(PgType type, Expr array) {
    return BoundExpression.of(array)
        .with(CatalogTypeCasts.cast(BoundExpression.Untyped.NULL, type.element()).detail());
  }

  /** Converts from or to an array, as an assignment does. The other type is an array or a text. */
  static Expr convert(Expr value, DataType to) {
    if (to instanceof ArrayType(DataType element)) {
      return map(parsedIfText(value), each -> TypeCoercion.to(each, element));
    }
    return TypeCoercion.to(folded(ScalarFunction.CAST, DataType.TEXT, texts(value)), to);
  }

  /** The elements as a client would see them. */
  static Expr texts(Expr array) {
    return map(array, element -> TextFunctionSignatures.asText(BoundExpression.of(element)));
  }

  private static Expr parsedIfText(Expr value) {
    return value.type() instanceof ArrayType
        ? value
        : folded(ScalarFunction.CAST, ArrayType.OF_TEXT, TypeCoercion.to(value, DataType.TEXT));
  }

  private static Expr folded(ScalarFunction function, DataType type, Expr argument) {
    return ScalarFunctionResolver.foldIfConstant(FunctionCall.of(function, type, argument));
  }

  private static List<BoundExpression> parse(BoundExpression.Untyped array) {
    List<Optional<String>> texts =
        array.text().map(PgArrayText::parse).orElse(List.of(Optional.empty()));
    if (texts.size() > MOST_ELEMENTS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an array may have %d elements; load them into a table with COPY, and join that"
              .formatted(MOST_ELEMENTS));
    }
    Optional<Consumer<PgType>> onTyped =
        array.onTyped().map(listener -> element -> listener.accept(element.array()));
    return texts.stream()
        .<BoundExpression>map(text -> new BoundExpression.Untyped(text, onTyped, array.writtenIn()))
        .toList();
  }
}
