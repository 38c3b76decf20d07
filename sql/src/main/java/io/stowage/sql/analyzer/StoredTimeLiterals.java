package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ParsedExpression;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes out what the dates and times in a table's SQL mean now. PostgreSQL stores their values, so
 * in {@code CHECK (at >= '2025-01-01')} the string stays a TIMESTAMP if the column gets another
 * type, and a TIMESTAMPTZ in a DEFAULT is the same instant for all sessions.
 */
public record StoredTimeLiterals(BindingEnvironment environment) {
  public Field settledDefault(Field field) {
    return field
        .rules()
        .computedDefault()
        .map(sql -> settled(sql, NameScope.outermost().in(ClauseContext.plain("VALUES")), false))
        .map(sql -> field.withRules(field.rules().withComputedDefault(sql)))
        .orElse(field);
  }

  /**
   * A constraint of a table with these fields, whose condition no longer depends on their types.
   */
  TableConstraint settledCondition(TableConstraint constraint, List<Field> fields) {
    if (constraint.condition().isEmpty()) {
      return constraint;
    }
    String written =
        StoredExpressionBinder.textOf(constraint, constraint.condition().get(), fields);
    String sql =
        SqlTimeZone.ofSetting(constraint.timeZone())
            .apply(() -> settled(written, scopeOf(constraint, fields), true));
    return withCondition(constraint, sql, fields);
  }

  static NameScope scopeOf(TableConstraint constraint, List<Field> fields) {
    List<Column> row =
        IntStream.range(0, fields.size())
            .mapToObj(i -> new Column(i, fields.get(i).name(), fields.get(i).type()))
            .toList();
    return StoredExpressionBinder.scopeOf(constraint, fields, row);
  }

  static TableConstraint withCondition(TableConstraint constraint, String sql, List<Field> fields) {
    return constraint.withCondition(
        parse(sql)
            .withPlaceholders(
                constraint.fields().stream().map(field -> fields.get(field).name()).toList()));
  }

  /** Binds a text only to have the types of its strings noted. */
  void bind(String sql, NameScope scope, UntypedReadings readings) {
    var noting =
        new BindingEnvironment(
            environment.tables(), List.of(), environment.now(), environment.user(), readings);
    var _ =
        new ExpressionBinder(new StatementBindingContext(noting, NameResolution.PUBLIC), scope)
            .bind(parse(sql).tree());
  }

  private String settled(String sql, NameScope scope, boolean addsCasts) {
    var readings = new UntypedReadings(true);
    bind(sql, scope, readings);
    StringBuilder settled = new StringBuilder(sql);
    for (SqlToken token : parse(sql).tokens().reversed()) {
      readings
          .timeTypeOf(token)
          .ifPresent(
              type ->
                  settled.replace(
                      token.start(),
                      token.end(),
                      "'"
                          + textOf(token, type).replace("'", "''")
                          + "'"
                          + (addsCasts && !sql.startsWith("::", token.end()) ? "::" + type : "")));
    }
    return settled.toString();
  }

  private static String textOf(SqlToken string, PgType type) {
    DataType held = type.isArray() ? new ArrayType(DataType.TIMESTAMPTZ) : DataType.TIMESTAMPTZ;
    return UntypedReadings.isInstant(type)
        ? ValueTextFormat.format(held, ValueTextFormat.parse(held, string.value()))
        : string.value();
  }

  static ParsedExpression parse(String sql) {
    return ParsedExpression.parse(TokenCursor.of(sql).takeUntil(_ -> false));
  }
}
