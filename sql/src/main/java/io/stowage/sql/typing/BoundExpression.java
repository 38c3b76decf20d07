package io.stowage.sql.typing;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A SQL expression whose names are resolved. Besides an ordinary typed expression, it may be an
 * untyped constant, which exists only during binding, and never reaches a plan.
 */
public sealed interface BoundExpression {

  /** A value of one of our types. */
  record Typed(Expr expr, TypeDetail detail) implements BoundExpression {}

  /**
   * A quoted string, a parameter, or NULL if there is no text. Its context decides its type.
   *
   * @param onTyped is told that type, which is how the parameters of a prepared statement are
   *     described
   * @param writtenIn the zone in which it is read as a TIMESTAMPTZ, if that is not the session's
   */
  record Untyped(
      Optional<String> text, Optional<Consumer<PgType>> onTyped, Optional<SqlTimeZone> writtenIn)
      implements BoundExpression {
    public static final Untyped NULL = of(Optional.empty());

    public Untyped(Optional<String> text, Optional<Consumer<PgType>> onTyped) {
      this(text, onTyped, Optional.empty());
    }

    public static Untyped of(Optional<String> text) {
      return new Untyped(text, Optional.empty());
    }

    Untyped unobserved() {
      return new Untyped(text, Optional.empty(), writtenIn);
    }

    Literal as(DataType type) {
      onTyped.ifPresent(listener -> listener.accept(PgType.of(type.unmodified())));
      SqlTimeZone zone = writtenIn.orElseGet(SqlTimeZone::current);
      return new Literal(
          text.map(t -> zone.apply(() -> ValueTextFormat.parse(type, t))).orElse(Value.NULL), type);
    }
  }

  static BoundExpression of(Expr expr) {
    return new Typed(expr, TypeDetail.NONE);
  }

  /** An expression that has the values of a table's field. */
  static BoundExpression of(Expr expr, Field field) {
    return new Typed(expr, TypeDetail.of(field));
  }

  default TypeDetail detail() {
    return TypeDetail.NONE;
  }

  /** Tells a parameter of a type that its {@link DataType} does not show. */
  default void describeAs(PgBaseType type) {
    describeAs(type.type());
  }

  default void describeAs(PgType type) {
    if (this instanceof Untyped untyped) {
      untyped.onTyped().ifPresent(listener -> listener.accept(type));
    }
  }

  default BoundExpression with(TypeDetail other) {
    return this instanceof Typed typed ? new Typed(typed.expr(), other) : this;
  }

  static BoundExpression defaultOf(Field field) {
    return of(
        field
            .rules()
            .zonedDefault()
            .map(
                written ->
                    TypeCoercion.assign(of(new Literal(written.value(), written.type())), field))
            .orElse(new Literal(field.rules().fallback(), field.type())),
        field);
  }

  static BoundExpression text(String text) {
    return of(Literal.text(text));
  }

  static BoundExpression whole(long number) {
    return of(Literal.bigint(number));
  }

  /** This term as a value that a column can hold: TEXT if nothing said otherwise. */
  default Expr value() {
    return switch (this) {
      case Typed typed -> typed.expr();
      case Untyped untyped -> untyped.as(DataType.TEXT);
    };
  }

  /** This term with the expressions that it is made of replaced. */
  default BoundExpression map(UnaryOperator<Expr> change) {
    return switch (this) {
      case Typed(Expr expr, TypeDetail detail) -> new Typed(change.apply(expr), detail);
      case Untyped untyped -> untyped;
    };
  }

  /** The expressions that {@link #map} replaces. */
  default List<Expr> parts() {
    return switch (this) {
      case Typed typed -> List.of(typed.expr());
      case Untyped _ -> List.of();
    };
  }

  default Stream<Column> columns() {
    return parts().stream().flatMap(Expr::columns);
  }

  default boolean isConstant() {
    return columns().findAny().isEmpty();
  }

  default boolean is(DataType.Kind kind) {
    return this instanceof Typed(Expr expr, _) && expr.type().kind() == kind;
  }

  default String typeName() {
    return switch (this) {
      case Typed typed -> typed.expr().type().toString();
      case Untyped _ -> "unknown";
    };
  }
}
