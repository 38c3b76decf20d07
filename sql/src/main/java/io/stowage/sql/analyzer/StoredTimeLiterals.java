package io.stowage.sql.analyzer;

import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ParsedExpression;
import io.stowage.sql.pgtype.PgType;
import java.util.List;

/**
 * Writes out what the times in a DEFAULT mean now. PostgreSQL stores their values, so a TIMESTAMPTZ
 * is the same instant for all sessions.
 */
public record StoredTimeLiterals(BindingEnvironment environment) {
  public Field settledDefault(Field field) {
    return field
        .rules()
        .computedDefault()
        .map(sql -> settled(sql, NameScope.outermost().in(ClauseContext.plain("VALUES"))))
        .map(sql -> field.withRules(field.rules().withComputedDefault(sql)))
        .orElse(field);
  }

  /** A binder that notes the types that strings are read as. */
  static ExpressionBinder noting(
      BindingEnvironment environment, NameScope scope, UntypedReadings readings) {
    var noting =
        new BindingEnvironment(
            environment.tables(), List.of(), environment.now(), environment.user(), readings);
    return new ExpressionBinder(new StatementBindingContext(noting, NameResolution.PUBLIC), scope);
  }

  private String settled(String sql, NameScope scope) {
    var readings = new UntypedReadings(true);
    var _ = noting(environment, scope, readings).bind(parse(sql).tree());
    StringBuilder settled = new StringBuilder(sql);
    for (SqlToken token : parse(sql).tokens().reversed()) {
      readings
          .timeTypeOf(token)
          .ifPresent(
              type ->
                  settled.replace(
                      token.start(),
                      token.end(),
                      "'" + textOf(token, type).replace("'", "''") + "'"));
    }
    return settled.toString();
  }

  private static String textOf(SqlToken string, PgType type) {
    DataType held = type.isArray() ? new ArrayType(DataType.TIMESTAMPTZ) : DataType.TIMESTAMPTZ;
    return UntypedReadings.isInstant(type)
        ? ValueTextFormat.format(held, ValueTextFormat.parse(held, string.value()))
        : string.value();
  }

  private static ParsedExpression parse(String sql) {
    return ParsedExpression.parse(TokenCursor.of(sql).takeUntil(_ -> false));
  }
}
