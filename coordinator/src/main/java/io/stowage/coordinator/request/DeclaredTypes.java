package io.stowage.coordinator.request;

import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;

/**
 * Hashes of the types that a client declared for its parameters. They decide what is written: the
 * text 3 makes {@code $1 / 2} 1 as an INTEGER, and 1.5 as a DOUBLE. But a driver may declare a type
 * on one connection and leave it open on the next, so {@code types} tells two sendings apart only
 * if their {@code positions} are equal.
 *
 * @param positions of the parameters that have a value and a type
 */
public record DeclaredTypes(int positions, int types) {
  public static final DeclaredTypes NONE = new DeclaredTypes(0, 0);

  /** Those of these parameters followed by some others. */
  public DeclaredTypes followedBy(List<ParameterValue> parameters) {
    DeclaredTypes all = this;
    for (ParameterValue parameter : parameters) {
      Optional<String> kind = kindOf(parameter);
      all =
          new DeclaredTypes(
              31 * all.positions + (kind.isPresent() ? 1 : 0),
              31 * all.types + kind.orElse("").hashCode());
    }
    return all;
  }

  private static Optional<String> kindOf(ParameterValue parameter) {
    return switch (parameter) {
      case ParameterValue.Untyped _, ParameterValue.Described _ -> Optional.empty();
      case ParameterValue.Typed(Literal(Value value, DataType type)) ->
          Optional.of(kindOf(type)).filter(_ -> !(value instanceof Value.Null));
      case ParameterValue.Text _ -> Optional.of(kindOf(DataType.TEXT));
      case ParameterValue.Padded _ -> Optional.of("CHAR");
      case ParameterValue.TypedArray(PgType type, _) ->
          Optional.of(kindOf(type.element().dataType()));
    };
  }

  /** Integers of all widths give the same values. */
  private static String kindOf(DataType type) {
    return (type.isInteger() ? DataType.BIGINT : type).kind().name();
  }
}
