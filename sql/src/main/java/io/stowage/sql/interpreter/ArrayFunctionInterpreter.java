package io.stowage.sql.interpreter;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.ScalarFunctionResolver;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The functions that take or make arrays, and those that return sets of rows. */
record ArrayFunctionInterpreter(PgTypeCoercion types) {
  static final Set<String> SET_RETURNING =
      SqlToken.words(
          "unnest generate_series generate_subscripts _pg_expandarray pg_partition_ancestors");

  private static final int MOST_IN_SERIES = 1_000_000;
  private static final PgType INT4 = PgBaseType.INT4.type();
  private static final PgType TEXT = PgBaseType.TEXT.type();

  /** A call that returns any number of values. */
  record ValueSet(PgType type, Supplier<List<Value>> values) {}

  static PgType requireArray(InterpretedExpression value) {
    if (!value.type().isArray()) {
      throw new StowageException(
          SqlState.DATATYPE_MISMATCH, "expected an array, but got a value of type " + value.type());
    }
    return value.type();
  }

  InterpretedExpression of(List<InterpretedExpression> written) {
    List<InterpretedExpression> elements = types.unify(written);
    return collected(
        elements.isEmpty() ? TEXT : elements.getFirst().type(),
        () -> InterpretedExpression.values(elements));
  }

  static InterpretedExpression collected(PgType element, Supplier<List<Value>> elements) {
    PgType type = arrayOf(element);
    return new InterpretedExpression(type, () -> PgValues.array(type, elements.get()));
  }

  static PgType arrayOf(PgType element) {
    if (element.isArray()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED, "an array of several dimensions is not supported");
    }
    return element.array();
  }

  InterpretedExpression subscript(InterpretedExpression array, InterpretedExpression position) {
    Supplier<List<Value>> elements = elements(array);
    return types
        .cast(position, INT4)
        .map(
            array.type().element(),
            index -> {
              List<Value> all = elements.get();
              long at = PgValues.whole(index) + shiftOf(array);
              return 1 <= at && at <= all.size() ? all.get((int) at - 1) : Value.NULL;
            });
  }

  /** A field of what {@code _pg_expandarray} returns: the element x, or its position n. */
  InterpretedExpression field(InterpretedExpression row, SqlToken name) {
    int position = List.of("x", "n").indexOf(name.value());
    if (!row.type().is(PgBaseType.RECORD) || position < 0) {
      throw name.error(
          SqlState.UNDEFINED_COLUMN, "type %s has no field %s".formatted(row.type(), name));
    }
    return subscript(
        row.map(
            INT4.array(),
            pair -> PgValues.of(PgValues.string(pair).replace('(', '{').replace(')', '}'))),
        InterpretedExpression.of(LiteralTyping.integer(position + 1)));
  }

  /** The call, if it is one of a function of arrays. */
  Optional<InterpretedExpression> call(String name, List<InterpretedExpression> arguments) {
    if (arguments.isEmpty()) {
      return Optional.empty();
    }
    InterpretedExpression first = arguments.getFirst();
    InterpretedExpression last = arguments.getLast();
    return Optional.ofNullable(
        switch (name + "/" + arguments.size()) {
          case "cardinality/1" -> size(first, PgValues::of);
          case "array_length/2" -> bound(first, last, size -> size + shiftOf(first));
          case "array_upper/2" -> bound(first, last, size -> size);
          case "array_lower/2" -> bound(first, last, _ -> 1);
          case "array_to_string/2" -> join(first, types.cast(last, TEXT));
          case "array_position/2" -> position(first, last);
          case "array_cat/2", "array_append/2" -> concatenate(arguments);
          default -> null;
        });
  }

  /** The {@code ||} of arrays and single elements. */
  InterpretedExpression concatenate(List<InterpretedExpression> parts) {
    List<InterpretedExpression> arrays =
        types.unify(
            parts.stream()
                .map(part -> part.type().isArray() || part.isUntyped() ? part : of(List.of(part)))
                .toList());
    List<Supplier<List<Value>>> elements = arrays.stream().map(this::elements).toList();
    return collected(
        arrays.getFirst().type().element(),
        () -> elements.stream().flatMap(part -> part.get().stream()).toList());
  }

  ValueSet setReturning(SqlToken name, List<InterpretedExpression> arguments) {
    return switch (name.value() + "/" + arguments.size()) {
      case "unnest/1" ->
          new ValueSet(arguments.getFirst().type().element(), elements(arguments.getFirst()));
      case "generate_series/2", "generate_series/3" -> series(arguments);
      case "generate_subscripts/2" ->
          series(
              List.of(
                  bound(arguments.getFirst(), arguments.getLast(), _ -> 1),
                  bound(arguments.getFirst(), arguments.getLast(), size -> size)));
      case "_pg_expandarray/1" -> withPositions(types.cast(arguments.getFirst(), INT4.array()));
      // No table is a partition of another.
      case "pg_partition_ancestors/1" -> new ValueSet(PgBaseType.REGCLASS.type(), List::of);
      default -> throw ScalarFunctionResolver.missing(name);
    };
  }

  private ValueSet withPositions(InterpretedExpression array) {
    Supplier<List<Value>> elements = elements(array);
    return new ValueSet(
        PgBaseType.RECORD.type(),
        () -> {
          List<Value> pairs = new ArrayList<>();
          for (Value element : elements.get()) {
            String x = PgValues.text(INT4, element).orElse("NULL");
            pairs.add(PgValues.of("(%s,%d)".formatted(x, pairs.size() + 1)));
          }
          return pairs;
        });
  }

  private ValueSet series(List<InterpretedExpression> arguments) {
    List<InterpretedExpression> bounds =
        arguments.stream().map(argument -> types.cast(whole(argument), INT4)).toList();
    return new ValueSet(INT4, () -> seriesOf(InterpretedExpression.values(bounds)));
  }

  private static InterpretedExpression whole(InterpretedExpression bound) {
    return bound.isUntyped()
        ? bound
        : bound.map(
            bound.type(),
            value -> {
              if (value instanceof Value.Real
                  || (value instanceof Value.Exact(BigDecimal exact) && exact.scale() > 0)) {
                throw new StowageException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a query of the catalogs has series of integers only");
              }
              return value;
            });
  }

  private static List<Value> seriesOf(List<Value> bounds) {
    if (bounds.contains(Value.NULL)) {
      return List.of();
    }
    long first = PgValues.whole(bounds.get(0));
    long step = bounds.size() == 3 ? PgValues.whole(bounds.get(2)) : 1;
    if (step == 0) {
      throw new StowageException(SqlState.INVALID_PARAMETER_VALUE, "a step must not be zero");
    }
    long count = Math.floorDiv(PgValues.whole(bounds.get(1)) - first, step) + 1;
    if (count > MOST_IN_SERIES) {
      throw InterpreterContext.tooLarge("have a series of %d values".formatted(MOST_IN_SERIES));
    }
    return LongStream.range(0, count).mapToObj(i -> PgValues.of(first + i * step)).toList();
  }

  /** An empty array has no bounds, and no array has a second dimension. */
  private InterpretedExpression bound(
      InterpretedExpression array, InterpretedExpression dimension, IntUnaryOperator ofSize) {
    InterpretedExpression number = types.cast(dimension, INT4);
    return size(
        array,
        size ->
            size > 0 && number.value().equals(PgValues.of(1))
                ? PgValues.of(ofSize.applyAsInt(size) - shiftOf(array))
                : Value.NULL);
  }

  private static InterpretedExpression size(
      InterpretedExpression array, IntFunction<Value> result) {
    PgType type = requireArray(array);
    return array.map(INT4, value -> result.apply(PgValues.elements(type, value).size()));
  }

  private InterpretedExpression position(
      InterpretedExpression array, InterpretedExpression sought) {
    Supplier<List<Value>> elements = elements(array);
    RowVariable element = new RowVariable(0);
    List<InterpretedExpression> pair =
        types.comparable(
            new InterpretedExpression(array.type().element(), () -> element.get(0)), sought);
    return array.map(
        INT4,
        _ -> {
          List<Value> all = elements.get();
          for (int i = 0; i < all.size(); i++) {
            element.set(List.of(all.get(i)));
            List<Value> keys = RowOrder.key(pair);
            if (keys.getFirst().equals(keys.getLast())) {
              return PgValues.of(i + 1 - shiftOf(array));
            }
          }
          return Value.NULL;
        });
  }

  private InterpretedExpression join(InterpretedExpression array, InterpretedExpression separator) {
    InterpretedExpression texts = types.cast(array, TEXT.array());
    return texts.map(
        TEXT,
        value ->
            separator.value() instanceof Value.Text(String between)
                ? joined(PgValues.elements(texts.type(), value), _ -> between)
                : Value.NULL);
  }

  /**
   * Joins the texts that are not NULL, with the separator for its position before each later one.
   */
  static Value joined(List<Value> texts, IntFunction<String> separatorAt) {
    RowSizeAndCancellationGuard guard = RowSizeAndCancellationGuard.current();
    StringBuilder joined = new StringBuilder();
    boolean first = true;
    for (int i = 0; i < texts.size(); i++) {
      if (texts.get(i) instanceof Value.Text(String text)) {
        joined.append(first ? "" : separatorAt.apply(i)).append(text);
        first = false;
      }
      if (joined.length() > guard.rowBytes()) {
        throw guard.exceededBy("a joined text");
      }
    }
    return PgValues.of(joined);
  }

  private Supplier<List<Value>> elements(InterpretedExpression array) {
    PgType type = requireArray(array);
    return () -> PgValues.elements(type, array.value());
  }

  private static int shiftOf(InterpretedExpression array) {
    return array.type().isVector() ? 1 : 0;
  }
}
