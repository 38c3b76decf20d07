package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ComputedPastPoints;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Parses CLONE, UNDROP, and the forms of ALTER TABLE that concern a table's history. */
record HistoryStatementParser(TokenCursor tokens, String text) {
  private static final Duration LONGEST_RETENTION = Duration.ofDays(36_500);

  /** What follows CREATE TABLE name CLONE. */
  SqlStatement cloneInto(String table, SqlStatement.IfExists ifExists) {
    List<SqlToken> source = TargetNameParser.parts(tokens);
    if (tokens.atEnd() && CanonicalTableName.of(source).equals(Privilege.AUDIT)) {
      throw source.getFirst().unsupported("a clone of the audit", "use CREATE TABLE ... AS");
    }
    return statement(
        new SchemaCommand.CloneTable(
            table,
            tokens.atEnd()
                ? CanonicalTableName.of(source)
                : ComputedPastPoints.last(tokens).ofWritten(source).toString(),
            ifExists == SqlStatement.IfExists.REPLACE,
            ifExists == SqlStatement.IfExists.SKIP));
  }

  SqlStatement undrop() {
    return statement(new SchemaCommand.UndropTable(formerName()));
  }

  SqlStatement purge() {
    return statement(new SchemaCommand.PurgeDropped(formerName()));
  }

  private String formerName() {
    tokens.expect("table");
    return TargetNameParser.created(tokens, false, NameResolution::replaced);
  }

  /** What follows ALTER TABLE name, if it is one of these. */
  Optional<SqlStatement> alter(String table, boolean ifExists) {
    if (tokens.accept("restore")) {
      return Optional.of(
          statement(
              new SchemaCommand.RestoreTable(
                  table, ComputedPastPoints.last(tokens).of(table).toString(), ifExists)));
    }
    if (!tokens.accept("set", "retention")) {
      return Optional.empty();
    }
    return Optional.of(
        table.equals(Privilege.AUDIT)
            ? auditRetention()
            : statement(new SchemaCommand.SetRetention(table, retentionMillis(), ifExists)));
  }

  private SqlStatement auditRetention() {
    SqlToken written = tokens.peek();
    OptionalLong millis = retentionMillis();
    if (millis.isPresent() && millis.getAsLong() < Duration.ofDays(1).toMillis()) {
      throw written.error(SqlState.INVALID_PARAMETER_VALUE, "the audit is kept for at least a day");
    }
    return new SqlStatement.Administer(
        text, new AccessCommand.SetAuditRetention(millis), Optional.empty());
  }

  private OptionalLong retentionMillis() {
    if (tokens.accept("default")) {
      return OptionalLong.empty();
    }
    SqlToken written = tokens.take(SqlToken.Kind.STRING, "an interval in quotes, or DEFAULT");
    Interval interval =
        written.locateErrors(
            () -> Interval.of(ValueTextFormat.parse(DataType.INTERVAL, written.value())));
    // A month counts as the longest, so that nothing ends before the calendar says.
    Duration retention =
        Duration.ofDays(31L * interval.months() + interval.days())
            .plus(interval.micros(), ChronoUnit.MICROS);
    if (retention.isNegative() || retention.compareTo(LONGEST_RETENTION) > 0) {
      throw written.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "a retention must be from 0 to %,d days".formatted(LONGEST_RETENTION.toDays()));
    }
    return OptionalLong.of(retention.toMillis());
  }

  private SqlStatement statement(SchemaCommand command) {
    return new SqlStatement.ChangeSchema(text, command);
  }
}
