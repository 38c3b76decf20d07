package io.stowage.sql.pgtype;

import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.RoundedTimeType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * A type as a client sees it. The value of an array is held as its text, such as {@code {1,2}}.
 *
 * @param modifier PostgreSQL's packing of a precision and scale, or of a length
 */
public record PgType(PgBaseType base, boolean isArray, int modifier) {
  public static final int NO_MODIFIER = -1;

  private static final int MODIFIER_OFFSET = 4;

  /** In place of a modifier: see {@link #isVector}. */
  private static final int VECTOR = -2;

  /** What the modifier of an INTERVAL has beside its places, if it may have every field. */
  private static final int ALL_FIELDS = 0x7FFF << 16;

  /** A scale has eleven bits, in two's complement. */
  private static final int SCALE_MASK = 0x7ff;

  public static PgType of(DataType type) {
    if (type instanceof ArrayType(DataType element)) {
      return of(element).array();
    }
    if (type instanceof CharacterType(_, OptionalInt length) && length.isPresent()) {
      return PgBaseType.of(type).type().withModifier(length.getAsInt() + MODIFIER_OFFSET);
    }
    if (type instanceof RoundedTimeType(DataType.Kind kind, int places)) {
      return PgBaseType.of(type)
          .type()
          .withModifier(kind == DataType.Kind.INTERVAL ? ALL_FIELDS | places : places);
    }

    return new PgType(
        PgBaseType.of(type),
        false,
        type.precision() > 0
            ? ((type.precision() << 16) | (type.scale() & SCALE_MASK)) + MODIFIER_OFFSET
            : NO_MODIFIER);
  }

  /** The type of a table's column, as it was declared. */
  public static PgType of(Field field) {
    return of(field.rules().fewestPlaces().isPresent() ? NumericType.PLAIN : field.type());
  }

  /** Reads a type's name, which may be that of an array or of a type that only catalogs have. */
  public static PgType parse(TokenCursor tokens) {
    for (PgBaseType base : List.of(PgBaseType.INT2, PgBaseType.OID)) {
      if (tokens.accept(base.internalName() + "vector")) {
        return new PgType(base, true, VECTOR);
      }
    }
    PgType element = acceptCatalogType(tokens).orElseGet(() -> of(TypeNameParser.parse(tokens)));
    return tokens.accept("[", "]") ? element.array() : element;
  }

  /** Takes the name of a type that only catalogs have, such as {@code oid}, if one comes next. */
  public static Optional<PgType> acceptCatalogType(TokenCursor tokens) {
    tokens.accept("pg_catalog", ".");
    SqlToken name = tokens.peek();
    // Without quotes, CHAR is SQL's type of that name.
    Optional<PgType> type =
        Stream.of(PgBaseType.values())
            .filter(base -> base.compareTo(PgBaseType.OID) >= 0 && !name.is("char"))
            .filter(base -> base.internalName().equals(name.value()))
            .map(PgBaseType::type)
            .findFirst();
    type.ifPresent(_ -> tokens.take());
    return type;
  }

  /** Every type, without modifiers. */
  public static Stream<PgType> all() {
    return Stream.of(PgBaseType.values())
        .flatMap(base -> Stream.of(base.type(), base.array()))
        .filter(type -> type.oid() != 0);
  }

  public static Optional<PgType> withOid(long oid) {
    return all().filter(type -> type.oid() == oid).findFirst();
  }

  public int oid() {
    return isArray ? base.arrayOid() : base.oid();
  }

  /** In bytes, or negative if it varies. */
  public int size() {
    return isArray ? -1 : base.size();
  }

  public boolean is(PgBaseType other) {
    return !isArray && base == other;
  }

  /** Whether it is {@code oid}, or a type such as {@code regclass} whose values are those. */
  public boolean isOid() {
    return is(PgBaseType.OID) || base.isOidAlias();
  }

  public PgType array() {
    return new PgType(base, true, modifier);
  }

  /**
   * Whether it is an int2vector or an oidvector: an array that starts at 0, and is written {@code 1
   * 2}.
   */
  public boolean isVector() {
    return modifier == VECTOR;
  }

  public PgType element() {
    return new PgType(base, false, isVector() ? NO_MODIFIER : modifier);
  }

  public PgType withModifier(int other) {
    return new PgType(base, isArray, other);
  }

  /** The type that holds its values here, which has no length or places of seconds. */
  public DataType dataType() {
    if (isArray) {
      return DataType.TEXT;
    }
    return base == PgBaseType.NUMERIC && hasModifier()
        ? NumericType.of(precision(), scale())
        : base.dataType();
  }

  /** The target of a cast to this type, which must not be an array. */
  public DataType castTarget() {
    DataType type = dataType();
    if (type instanceof CharacterType text) {
      type = new CharacterType(text.padded(), characterLength());
    } else if (placesOfSeconds().isPresent()) {
      type = new RoundedTimeType(type.kind(), placesOfSeconds().getAsInt());
    }
    return type;
  }

  /** The p of a TIMESTAMP(p). */
  public OptionalInt placesOfSeconds() {
    return RoundedTimeType.hasSeconds(base.dataType().kind()) && hasModifier()
        ? OptionalInt.of(modifier & 0xFFFF)
        : OptionalInt.empty();
  }

  /** The n of a VARCHAR(n). */
  public OptionalInt characterLength() {
    return base.category() == 'S' && hasModifier()
        ? OptionalInt.of(modifier - MODIFIER_OFFSET)
        : OptionalInt.empty();
  }

  /** The name that {@code format_type} gives, such as {@code numeric(9,2)[]}. */
  @Override
  public String toString() {
    String size = characterLength().stream().mapToObj("(%d)"::formatted).findAny().orElse("");
    if (base == PgBaseType.NUMERIC && hasModifier()) {
      size = "(%d,%d)".formatted(precision(), scale());
    }
    String name =
        placesOfSeconds().isPresent()
            ? base.sqlName().replaceFirst("^\\w+", "$0(" + placesOfSeconds().getAsInt() + ")")
            : base.sqlName() + size;
    return name + (isArray ? "[]" : "");
  }

  public boolean hasModifier() {
    return modifier >= (RoundedTimeType.hasSeconds(base.dataType().kind()) ? 0 : MODIFIER_OFFSET);
  }

  private int precision() {
    return (modifier - MODIFIER_OFFSET) >> 16;
  }

  private int scale() {
    int bits = (modifier - MODIFIER_OFFSET) & SCALE_MASK;
    return bits > SCALE_MASK / 2 ? bits - SCALE_MASK - 1 : bits;
  }
}
