package io.stowage.cli.night;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One statement of a script that {@code stowage run} submits.
 *
 * @param origin its file, and its number there
 * @param settings the SETs that come before it in that file
 * @param key the job key that the file gives it, if any
 */
public record ScriptJob(
    String origin, SqlStatement statement, List<String> settings, Optional<String> key) {
  private static final String JOB_KEY = "job_key";

  /** The jobs in a file's text. Each is atomic by itself, so BEGIN and COMMIT mean nothing here. */
  public static List<ScriptJob> allIn(String file, String text) {
    List<ScriptJob> jobs = new ArrayList<>();
    List<String> settings = new ArrayList<>();
    Optional<String> key = Optional.empty();
    for (SqlStatement statement : parse(file, text)) {
      if (statement instanceof SqlStatement.SetSetting set && set.name().equals(JOB_KEY)) {
        key = Optional.of(set.value());
      } else if (statement instanceof SqlStatement.SetSetting
          || statement instanceof SqlStatement.ResetSetting) {
        settings.add(statement.text());
      } else if (statement instanceof SqlStatement.CopyIn
          || statement instanceof SqlStatement.CreateTableFrom
          || statement instanceof SqlStatement.CopyOut
          || statement instanceof SqlStatement.Rollback) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            file
                + ": a night cannot COPY or ROLLBACK, but for COPY to a URL; use that, or read_csv");
      } else if (statement.changes().stream().anyMatch(ObjectNames::isTemporary)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            file
                + ": a night's jobs share no session, and so no temporary tables; use ordinary ones");
      } else if (statement instanceof SqlStatement.Administer) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            file
                + ": a night cannot change users or rights, or cancel; use `stowage sql` for that");
      } else if (statement instanceof SqlStatement.Planned
          || statement instanceof SqlStatement.Explain
          || statement.writes().isPresent()) {
        jobs.add(
            new ScriptJob(file + " #" + (jobs.size() + 1), statement, List.copyOf(settings), key));
        key = Optional.empty();
      }
    }
    return jobs;
  }

  /** What to call it in a line of progress. */
  public String title() {
    return statement.writes().map(table -> table + " (" + origin + ")").orElse(origin);
  }

  private static List<SqlStatement> parse(String file, String text) {
    try {
      return StatementParser.parse(text);
    } catch (StowageException e) {
      throw new StowageException(e.state(), file + ": " + e.getMessage(), e);
    }
  }
}
