package io.stowage.coordinator.session;

import com.google.common.collect.Range;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Carries a key over the parts into which a driver cuts one batch under autocommit. Each part is a
 * transaction of its own, so each gets a key of its own, and a batch that is sent again goes on
 * where it was interrupted.
 *
 * <pre>
 * SET job_key = 'k'
 * Bind, Execute, ... (255 times), Sync      "k"
 * Bind, Execute, ... (45 times), Sync       "k (batch part 2)"
 * SELECT ...                                no key, and the batch is over
 * </pre>
 *
 * <p>The protocol does not say where a batch ends, so it goes on only where a driver is known to
 * cut one:
 *
 * <ul>
 *   <li>After a part of just the length at which its own driver cuts: pgJDBC, psycopg2 or psqlODBC.
 *       Either all statements of such a batch have parameters, or none.
 *   <li>After an INSERT of just 100 rows, with one that starts alike, which is how psycopg2's
 *       execute_values sends pages.
 *   <li>On a connection of psqlODBC, which sends each row by itself, with the same prepared write
 *       until that is deallocated.
 * </ul>
 */
final class KeyedBatch {
  /** pgJDBC cuts at 255 statements, of which a few may be settings. */
  private static final Range<Integer> JDBC_PART_STATEMENTS = Range.closed(250, 256);

  /** The default of psycopg2 and psqlODBC, in rows or in statements. */
  private static final int PAGE_ROWS = 100;

  /** psqlODBC asks this when it connects, and no other driver does. */
  private static final String ODBC_GREETING =
      "select oid, typbasetype from pg_type where typname = 'lo'";

  /**
   * What is kept of a write to recognize the next.
   *
   * @param text a digest of its text, if it has parameters
   * @param pageStart a digest of its words before VALUES, if it inserts a whole page of rows
   */
  private record Shape(Optional<String> text, Optional<String> pageStart) {
    static Shape of(SqlStatement write) {
      return new Shape(textOf(write), insertStart(write, rows -> rows == PAGE_ROWS));
    }
  }

  /** The statements before one Sync, or those of one message. */
  private record Part(String batch, int number, int statements, Shape last) {
    String key() {
      return number == 1 ? batch : partOf(batch, "batch part " + number);
    }
  }

  private final SessionSettings settings;
  private final KeyOutcomes outcomes;
  private Optional<Part> previous = Optional.empty();
  private Optional<Part> current = Optional.empty();
  private boolean sendsRowByRow;
  private boolean mayBeJdbc;

  KeyedBatch(SessionSettings settings, KeyOutcomes outcomes) {
    this.settings = settings;
    this.outcomes = outcomes;
  }

  /** The key of a part of what was sent under another. It is no longer than a key may be. */
  static String partOf(String key, String part) {
    String suffix = " (%s)".formatted(part);
    return (key.length() + suffix.length() <= JobSubmission.MAX_KEY_CHARS
            ? key
            : JobSubmissionCodec.digestOf(key))
        + suffix;
  }

  /**
   * For a write outside a transaction, before it can fail. Sets its key if it continues the batch.
   */
  void expect(SqlStatement write) {
    if (current.isPresent()) {
      return;
    }
    if (settings.hasKey()) {
      current = settings.key().map(key -> new Part(key, 1, 0, Shape.of(write)));
    } else if (previous.filter(part -> continues(part, write)).isPresent()) {
      Part before = previous.get();
      if (before.number() == 1) {
        requireKeyedParts(before.batch());
      }
      var next = new Part(before.batch(), before.number() + 1, 0, Shape.of(write));
      settings.set(SettingDefinition.JOB_KEY.name(), next.key(), false);
      current = Optional.of(next);
    }
  }

  private boolean continues(Part part, SqlStatement write) {
    Shape last = part.last();
    Optional<String> text = textOf(write);
    // psycopg2 puts the values into the text.
    boolean isPage = part.statements() == PAGE_ROWS && (sendsRowByRow || last.text().isEmpty());
    if (isPage || (mayBeJdbc && JDBC_PART_STATEMENTS.contains(part.statements()))) {
      return last.text().isPresent() == text.isPresent();
    }
    return last.text().isPresent()
        ? sendsRowByRow && last.text().equals(text)
        : last.pageStart().isPresent()
            && last.pageStart().equals(insertStart(write, rows -> rows <= PAGE_ROWS));
  }

  /** pgJDBC always sets DateStyle when it logs in, and a connection pooler passes that on. */
  void noteSetting(String name) {
    mayBeJdbc |= name.equalsIgnoreCase("DateStyle");
  }

  /** For the first statement of each message, which may show what the client's driver is. */
  void noteMessage(SqlStatement first) {
    sendsRowByRow |= first.text().startsWith(ODBC_GREETING);
  }

  /** For each job outside BEGIN and COMMIT, with the key that names it. */
  void noteJob(SqlStatement statement, String key) {
    Optional<Part> part = current.filter(own -> own.key().equals(key));
    current =
        Optional.of(
            new Part(
                part.map(Part::batch).orElse(key),
                part.map(Part::number).orElse(1),
                part.map(Part::statements).orElse(0) + 1,
                Shape.of(statement)));
  }

  /** A part that has only been prepared does not count, and leaves no key of its own behind. */
  void endPart() {
    current.ifPresent(
        part -> {
          if (!settings.key().equals(Optional.of(part.key()))) {
            previous = Optional.of(part);
          } else if (part.number() > 1) {
            var _ = settings.takeKey();
          }
        });
    current = Optional.empty();
  }

  /** For DEALLOCATE, by which psqlODBC closes a statement. */
  void endRowByRow() {
    previous = previous.filter(part -> part.statements() > 1 || part.last().text().isEmpty());
  }

  void end() {
    endPart();
    previous = Optional.empty();
  }

  /** Earlier releases ran all parts but the first without a key. */
  private void requireKeyedParts(String batch) {
    Optional<RepeatCheck> old =
        outcomes
            .holderOf(batch)
            .map(holder -> new RepeatCheck(batch, holder))
            .filter(RepeatCheck::isOld);
    if (old.isPresent()) {
      throw old.get().inDoubt();
    }
  }

  /** Empty unless the statement is an INSERT of VALUES whose number of rows passes the test. */
  private static Optional<String> insertStart(SqlStatement statement, IntPredicate rowCount) {
    if (!(plain(statement) instanceof SqlStatement.Insert
        || (statement instanceof SqlStatement.ChangeRows change
            && change.body().tokens().getFirst().is("insert")))) {
      return Optional.empty();
    }
    TokenCursor tokens = TokenCursor.of(statement.text());
    List<SqlToken> start = tokens.takeUntil(token -> token.is("values") || token.is("select"));
    int rows = 0;
    for (boolean more = tokens.accept("values"); more && rows <= PAGE_ROWS; rows++) {
      var _ = tokens.takeBalancedUntil(Set.of(",", "on"));
      more = tokens.accept(",");
    }
    return rows > 0 && rowCount.test(rows)
        ? Optional.of(
            JobSubmissionCodec.digestOf(start.stream().map(SqlToken::value).toList().toString()))
        : Optional.empty();
  }

  private static SqlStatement plain(SqlStatement statement) {
    return statement instanceof SqlStatement.WriteToIceberg iceberg ? iceberg.write() : statement;
  }

  private static Optional<String> textOf(SqlStatement statement) {
    return plain(statement) instanceof SqlStatement.Planned planned && planned.parameters() > 0
        ? Optional.of(JobSubmissionCodec.digestOf(statement.text()))
        : Optional.empty();
  }
}
