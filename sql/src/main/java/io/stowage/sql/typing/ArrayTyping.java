package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgArrayText;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Turns an array into its elements while a query is bound. So {@code k = ANY ($1)} is planned
 * exactly as {@code k IN (1, 2)} is, and no array ever reaches a plan.
 */
public final class ArrayTyping {
  /** The same order of size as the longest IN list that a statement's text may hold. */
  private static final int MOST_ELEMENTS = 100_000;

  private ArrayTyping() {}

  /**
   * The elements of an array, or of a string or parameter that spells one. An array that is NULL
   * compares as one whose only element is NULL, and is given as that.
   */
  public static List<BoundExpression> elements(BoundExpression array) {
    return switch (array) {
      case BoundExpression.ArrayElements known -> known.elements();
      case BoundExpression.Untyped untyped -> parse(untyped);
      case BoundExpression.Typed(Literal(Value.Text(String text), DataType _), _) ->
          parse(BoundExpression.Untyped.of(Optional.of(text)));
      case BoundExpression.Typed(Literal(Value.Null _, DataType _), _) ->
          List.of(BoundExpression.Untyped.NULL);
      case BoundExpression.Typed _ ->
          throw new StowageException(
              SqlState.DATATYPE_MISMATCH,
              "expected ARRAY[...], a string such as '{1,2}' or a parameter, but got a value of type "
                  + array.typeName());
    };
  }

  /**
   * As {@link #elements}. Those of {@code ARRAY[...]} take their type from each other and not from
   * what is sought, so that of {@code ARRAY['a ']} is a TEXT also if a CHAR(n) is sought.
   */
  public static List<BoundExpression> elementsFor(BoundExpression sought, BoundExpression array) {
    List<BoundExpression> elements = elements(array);
    if (elements.isEmpty() || !(array instanceof BoundExpression.ArrayElements)) {
      return elements;
    }
    if (!sought.is(DataType.Kind.TEXT)) {
      return TypeCoercion.inList(BoundExpression.Untyped.NULL, elements, _ -> true);
    }
    TypeDetail detail = TypeDetail.common(elements, DataType.TEXT);
    return TypeCoercion.unify(elements).stream()
        .map(element -> BoundExpression.of(element).with(detail))
        .toList();
  }

  /** Casts each element to that of an array type. */
  public static BoundExpression cast(BoundExpression array, PgType type) {
    return new BoundExpression.ArrayElements(
        elements(array).stream()
            .map(element -> CatalogTypeCasts.cast(element, type.element()))
            .toList());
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
