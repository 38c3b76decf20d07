package io.stowage.sql.interpreter;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CatalogTypeCasts;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Casts and common types, for arrays and the types of the catalogs as well as for the ordinary
 * ones. A value of a type such as regclass is an OID, and its name is looked up in casts from and
 * to text.
 */
record PgTypeCoercion(VirtualDatabase database) {
  private static final PgType TEXT = PgBaseType.TEXT.type();

  InterpretedExpression cast(InterpretedExpression value, PgType to) {
    PgType from = value.type();
    if (from.equals(to) || to.is(PgBaseType.UNKNOWN)) {
      return value;
    }

    value.onTyped().accept(named(to));
    if (to.isArray()) {
      return toArray(value, to);
    }
    if (from.isVector() && isText(to)) {
      return cast(
          value.map(
              TEXT,
              array ->
                  PgValues.of(PgValues.string(array).replaceAll("[{}]", "").replace(',', ' '))),
          to);
    }
    if (to.base().isOidAlias() && isText(from)) {
      return value.map(to, name -> PgValues.of(oidOf(to.base(), PgValues.string(name))));
    }
    if (from.base().isOidAlias() && isText(to)) {
      return from.isArray()
          ? cast(cast(value, TEXT.array()), to)
          : value.map(to, oid -> nameOf(from.base(), PgValues.whole(oid)));
    }
    InterpretedExpression cast =
        from.dataType().equals(to.dataType())
                && to.characterLength().isEmpty()
                && to.placesOfSeconds().isEmpty()
                && !to.is(PgBaseType.CHAR)
                && (from.isOid() || !to.isOid())
                && (!from.is(PgBaseType.BPCHAR) || to.is(PgBaseType.BPCHAR))
            ? value
            : KernelCall.of(List.of(value), bound -> CatalogTypeCasts.cast(bound.getFirst(), to));
    return new InterpretedExpression(to, cast.evaluator(), cast.isConstant(), _ -> {});
  }

  InterpretedExpression condition(InterpretedExpression value) {
    if (!value.isUntyped() && !value.type().is(PgBaseType.BOOL)) {
      throw new StowageException(
          SqlState.DATATYPE_MISMATCH, "a condition must be BOOLEAN, not " + value.type());
    }
    return cast(value, PgBaseType.BOOL.type());
  }

  /** The value as text if nothing has given it a type. */
  InterpretedExpression typed(InterpretedExpression value) {
    return value.isUntyped() ? cast(value, TEXT) : value;
  }

  /** The values, each as the one type that holds them all. */
  List<InterpretedExpression> unify(List<InterpretedExpression> values) {
    PgType common = common(RowOrder.typesOf(values));
    return values.stream().map(value -> cast(value, common)).toList();
  }

  /** The type without its length or scale, so that a cast to it neither cuts nor rounds. */
  static PgType unlimited(PgType type) {
    return type.hasModifier() ? type.withModifier(PgType.NO_MODIFIER) : type;
  }

  /** As {@link #unify}, for the sides of a comparison. */
  List<InterpretedExpression> comparable(InterpretedExpression left, InterpretedExpression right) {
    List<InterpretedExpression> values = List.of(left, right);
    // A REAL and any other number meet as DOUBLEs.
    if (!left.isUntyped()
        && !right.isUntyped()
        && left.type().is(PgBaseType.FLOAT4) != right.type().is(PgBaseType.FLOAT4)) {
      return unify(
          values.stream()
              .map(
                  side ->
                      side.type().is(PgBaseType.FLOAT4)
                          ? cast(side, PgBaseType.FLOAT8.type())
                          : side)
              .toList());
    }
    if (values.stream().noneMatch(value -> value.type().is(PgBaseType.BPCHAR))) {
      return unify(values);
    }
    // Beside a CHAR, only a TEXT keeps its trailing spaces.
    return unify(
        values.stream()
            .map(
                value ->
                    value.isUntyped() || value.type().is(PgBaseType.VARCHAR)
                        ? cast(value, PgBaseType.BPCHAR.type())
                        : value)
            .map(value -> value.type().is(PgBaseType.BPCHAR) ? cast(value, TEXT) : value)
            .toList());
  }

  /**
   * Text in place of a type such as regclass, whose values are shown by their names, and of a
   * vector.
   */
  static PgType named(PgType type) {
    if (type.isVector()) {
      return (type.base() == PgBaseType.OID ? PgBaseType.OIDVECTOR : PgBaseType.INT2VECTOR).type();
    }
    return type.base().isOidAlias()
        ? new PgType(PgBaseType.TEXT, type.isArray(), PgType.NO_MODIFIER)
        : type;
  }

  static PgType common(List<PgType> types) {
    return types.stream()
        .filter(type -> !type.is(PgBaseType.UNKNOWN))
        // A constant is not cut, padded or rounded to the size of its neighbour.
        .map(
            type ->
                type.hasModifier() && types.stream().anyMatch(other -> other.is(PgBaseType.UNKNOWN))
                    ? type.withModifier(PgType.NO_MODIFIER)
                    : type)
        .reduce(PgTypeCoercion::common)
        .orElse(TEXT);
  }

  private static PgType common(PgType a, PgType b) {
    if (a.equals(b)) {
      return a;
    }
    if (a.isArray() && b.isArray()) {
      return common(a.element(), b.element()).array();
    }
    if (a.isArray() || b.isArray()) {
      throw new StowageException(
          SqlState.DATATYPE_MISMATCH, "types %s and %s cannot be matched".formatted(a, b));
    }
    if ((a.isOid() && b.dataType().isInteger()) || (b.isOid() && a.dataType().isInteger())) {
      return PgBaseType.OID.type();
    }
    if (a.is(PgBaseType.BPCHAR) && isText(b)) {
      return PgBaseType.BPCHAR.type();
    }
    List<BoundExpression> nulls =
        Stream.of(a, b).map(type -> BoundExpression.of(Literal.nullOf(type.dataType()))).toList();
    return PgType.of(TypeCoercion.unify(nulls).getFirst().type());
  }

  private InterpretedExpression toArray(InterpretedExpression value, PgType to) {
    if (!isText(value.type())) {
      throw new StowageException(
          SqlState.CANNOT_COERCE, "cannot cast %s to %s".formatted(value.type(), to));
    }
    PgType from = value.type().isArray() ? value.type() : TEXT.array();
    RowVariable element = new RowVariable(0);
    InterpretedExpression cast =
        cast(new InterpretedExpression(from.element(), () -> element.get(0)), to.element());
    PgType result = cast.type().array();
    return value.map(
        result,
        array -> {
          List<Value> elements = new ArrayList<>();
          for (Value each : PgValues.elements(from, array)) {
            element.set(List.of(each));
            elements.add(cast.value());
          }
          return PgValues.array(result, elements);
        });
  }

  private long oidOf(PgBaseType alias, String name) {
    return name.matches("\\d{1,10}") ? Long.parseLong(name) : database.oidOf(alias, name);
  }

  private Value nameOf(PgBaseType alias, long oid) {
    return PgValues.of(oid == 0 ? "-" : database.nameOf(alias, oid).orElse(Long.toString(oid)));
  }

  static boolean isNumber(PgType type) {
    DataType held = type.dataType();
    return !type.isOid()
        && (held.isInteger() || held.isFloatingPoint() || held.kind() == DataType.Kind.DECIMAL);
  }

  private static boolean isText(PgType type) {
    return type.dataType().kind() == DataType.Kind.TEXT;
  }
}
