package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;

/**
 * Writes the casts into a constraint's condition that it needs when its columns change their types.
 * PostgreSQL stores a condition with the types of its constants and with its implicit casts, so
 * {@code CHECK (share <> '0.1')} goes on excluding a REAL once the column is DOUBLE PRECISION.
 *
 * @param before the table's fields
 * @param after the same with their new types
 */
public record RetypedConditions(
    BindingEnvironment environment, List<Field> before, List<Field> after) {
  public TableConstraint of(TableConstraint constraint) {
    TableConstraint settled =
        new StoredTimeLiterals(environment).settledCondition(constraint, before);
    if (settled.condition().isEmpty()
        || settled.fields().stream()
            .allMatch(i -> before.get(i).type().equals(after.get(i).type()))) {
      return settled;
    }
    String sql = withCastColumns(settled);
    return StoredTimeLiterals.withCondition(
        settled,
        SqlTimeZone.ofSetting(settled.timeZone()).apply(() -> withCastStrings(settled, sql)),
        before);
  }

  /** A VARCHAR is always used as a TEXT, and a whole number beside a fraction as a fraction. */
  private String withCastColumns(TableConstraint constraint) {
    String condition = constraint.condition().orElseThrow();
    boolean divides =
        StoredTimeLiterals.parse(StoredExpressionBinder.textOf(constraint, condition, before))
            .tokens()
            .stream()
            .anyMatch(token -> token.is("/"));
    if (divides && constraint.fields().stream().filter(this::becomesWhole).count() > 1) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "\"%s\" divides, and several of its columns would become integers; drop it, and add it again afterwards"
              .formatted(constraint.name()));
    }
    return constraint.sql(
        condition,
        field -> {
          String name = SqlIdentifiers.quote(before.get(field).name());
          DataType old = before.get(field).type();
          DataType next = after.get(field).type();
          if (isVarchar(old) && !isVarchar(next) && !next.equals(DataType.TEXT)) {
            return "CAST(%s AS text)".formatted(name);
          }
          return divides && becomesWhole(field)
              ? "CAST(%s AS %s)"
                  .formatted(name, PgType.of(old).is(PgBaseType.NUMERIC) ? "numeric" : "float8")
              : name;
        });
  }

  private static boolean isVarchar(DataType type) {
    return type.unmodified().equals(CharacterType.VARCHAR);
  }

  private boolean becomesWhole(int field) {
    DataType old = before.get(field).type();
    return (old.isFloatingPoint() || PgType.of(old).is(PgBaseType.NUMERIC))
        && after.get(field).type().isInteger();
  }

  private String withCastStrings(TableConstraint constraint, String sql) {
    var literals = new StoredTimeLiterals(environment);
    var old = new UntypedReadings(true);
    var next = new UntypedReadings(true);
    literals.bind(sql, StoredTimeLiterals.scopeOf(constraint, before), old);
    try {
      literals.bind(sql, StoredTimeLiterals.scopeOf(constraint, after), next);
    } catch (StowageException _) {
      // A string may be no value of the new type. If the casts do not help, ALTER TABLE fails
      // later.
    }
    StringBuilder cast = new StringBuilder(sql);
    for (SqlToken token : StoredTimeLiterals.parse(sql).tokens().reversed()) {
      Optional<PgType> type = old.typeOf(token);
      if (type.isPresent()
          && !type.equals(next.typeOf(token))
          && !sql.startsWith("::", token.end())) {
        cast.insert(
            token.end(),
            "::" + type.get().base().internalName() + (type.get().isArray() ? "[]" : ""));
      }
    }
    return cast.toString();
  }
}
