package io.stowage.sql.lexer;

import io.stowage.model.access.Privilege;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * FOR TIMESTAMP AS OF or FOR VERSION AS OF. A time without a zone is in the current one.
 *
 * <p>The point decides the table's columns, and so is part of its name. Unless it is a constant,
 * the session computes it when it resolves the statement's names. Until then it names no version.
 *
 * @param point its last token only marks the end
 */
public record AsOfClause(boolean byVersion, List<SqlToken> point) {

  /** No version has this number, and no name can spell a higher one. */
  public static final long NO_VERSION = 999_999_999_999_999_999L;

  private static final Pattern MAY_HAVE_ONE = Pattern.compile("(?i)\\bof\\b");

  /** A quick test, which never misses one. */
  public static boolean mayBeIn(String text) {
    return MAY_HAVE_ONE.matcher(text).find();
  }

  /** Takes all the tokens that are left. */
  public static AsOfClause parse(TokenCursor tokens) {
    tokens.expect("for");
    boolean byVersion = tokens.peek().is("version");
    tokens.expect(byVersion ? "version" : "timestamp", "as", "of");
    if (tokens.atEnd()) {
      throw tokens.peek().syntaxError(byVersion ? "a version" : "a time");
    }
    return new AsOfClause(byVersion, tokens.takeUntil(_ -> false));
  }

  /** Without a schema, the name means what the search path had at this point. */
  public PastTableName ofWritten(List<SqlToken> name) {
    return of(
        CanonicalTableName.of(name, (resolution, local) -> resolution.existingAsOf(of(local))));
  }

  public PastTableName of(String table) {
    if (table.equals(Privilege.AUDIT)) {
      // A version would have only the rows that had been archived.
      throw point.getFirst().unsupported("AS OF for the audit", "filter it by recorded_at");
    }
    return constant()
        .or(() -> Optional.ofNullable(point.getFirst().resolution().pastPoints().get(words())))
        .map(value -> new PastTableName(table, byVersion && value != PastTableName.LATEST, value))
        .orElseGet(() -> new PastTableName(table, true, NO_VERSION));
  }

  /** Equal for two clauses only if they mean the same. */
  public String words() {
    return point.stream()
        .limit(point.size() - 1L)
        .map(SqlToken::toString)
        .collect(Collectors.joining(" ", byVersion ? "version " : "timestamp ", ""));
  }

  /** Empty if the point must be computed. */
  public Optional<Long> constant() {
    SqlToken first = point.getFirst();
    if (point.size() > 2
        || first.kind() != (byVersion ? SqlToken.Kind.NUMBER : SqlToken.Kind.STRING)) {
      return Optional.empty();
    }
    if (byVersion) {
      return Optional.of(first.value())
          .filter(text -> text.matches("\\d{1,18}"))
          .map(Long::valueOf);
    }
    var micros =
        (Value.Whole)
            first.locateErrors(() -> ValueTextFormat.parse(DataType.TIMESTAMPTZ, first.value()));
    return Optional.of(micros.value());
  }
}
