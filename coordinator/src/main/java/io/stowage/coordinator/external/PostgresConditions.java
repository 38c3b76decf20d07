package io.stowage.coordinator.external;

import com.google.common.base.CharMatcher;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Writes the simple conditions of a scan in PostgreSQL's SQL. The scan still applies them all, so
 * one may let more rows pass there, but never fewer.
 */
final class PostgresConditions {
  private static final Map<ScalarFunction, String> OPERATORS =
      Map.of(
          ScalarFunction.EQUAL,
          "=",
          ScalarFunction.NOT_EQUAL,
          "<>",
          ScalarFunction.LESS,
          "<",
          ScalarFunction.LESS_OR_EQUAL,
          "<=",
          ScalarFunction.GREATER,
          ">",
          ScalarFunction.GREATER_OR_EQUAL,
          ">=",
          ScalarFunction.IN,
          "IN");

  private static final Set<DataType.Kind> ORDERED_ALIKE =
      EnumSet.of(
          DataType.Kind.BOOLEAN,
          DataType.Kind.SMALLINT,
          DataType.Kind.INTEGER,
          DataType.Kind.BIGINT,
          DataType.Kind.DECIMAL,
          DataType.Kind.DATE,
          DataType.Kind.TIME,
          DataType.Kind.TIMESTAMP,
          DataType.Kind.TIMESTAMPTZ,
          DataType.Kind.UUID);

  private PostgresConditions() {}

  /**
   * {@code fields} gives the field at a position, unless it is read as another type than it has.
   */
  static List<String> of(Scan scan, IntFunction<Optional<Field>> fields) {
    List<String> conditions = new ArrayList<>();
    for (Expr conjunct : scan.filter().conjuncts()) {
      if (conjunct instanceof FunctionCall call && call.argument(0) instanceof Column column) {
        fields
            .apply(scan.fields().get(scan.columns().indexOf(column)))
            .flatMap(
                field ->
                    testOf(call, field.type())
                        .map(test -> SqlIdentifiers.quote(field.name()) + " " + test))
            .ifPresent(conditions::add);
      }
    }
    return conditions;
  }

  private static Optional<String> testOf(FunctionCall call, DataType type) {
    if (call.function() == ScalarFunction.IS_NULL
        || call.function() == ScalarFunction.IS_NOT_NULL) {
      return Optional.of(call.function().name().replace('_', ' '));
    }
    List<Expr> others = call.arguments().subList(1, call.arguments().size());
    // Texts are ordered by the source's collation, and a CHAR(n) has its spaces there.
    boolean isTextEquality =
        (call.function() == ScalarFunction.EQUAL || call.function() == ScalarFunction.IN)
            && (type.equals(DataType.TEXT)
                || (type instanceof CharacterType text && !text.padded()));
    if (!OPERATORS.containsKey(call.function())
        || !(isTextEquality || ORDERED_ALIKE.contains(type.kind()))) {
      return Optional.empty();
    }
    List<String> constants =
        others.stream().flatMap(other -> constantOf(other, type).stream()).toList();
    return constants.size() < others.size()
        ? Optional.empty()
        : Optional.of(
            "%s (%s)".formatted(OPERATORS.get(call.function()), String.join(", ", constants)));
  }

  /** Only ASCII is certain to be in the source's encoding. */
  private static Optional<String> constantOf(Expr expr, DataType column) {
    if (!(expr instanceof Literal(Value value, DataType type))
        || value instanceof Value.Null
        || !(type.kind() == column.kind() || (type.isInteger() && column.isInteger()))) {
      return Optional.empty();
    }
    String text = SqlTimeZone.UTC.apply(() -> ValueTextFormat.format(type, value));
    return Optional.of(type.isInteger() ? text : SqlIdentifiers.literal(text))
        .filter(CharMatcher.ascii()::matchesAllOf);
  }
}
