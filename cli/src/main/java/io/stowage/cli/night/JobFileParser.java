package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Turns the text of a file into jobs. Jobs share no session, so the statements that share a
 * temporary table become one transaction. Any other whose meaning needs a session, but for a SET,
 * is refused here, before anything has run.
 */
public final class JobFileParser {
  private static final String JOB_KEY = "job_key";
  private static final Set<String> FOR_ONE_TRANSACTION = Set.of("local", "transaction");

  private final String file;
  private final String path;
  private final List<ScriptJob> jobs = new ArrayList<>();
  private final List<SqlStatement> settings = new ArrayList<>();

  /** The statements of the job that is being read, which may be a transaction. */
  private final List<SqlStatement> pending = new ArrayList<>();

  private Optional<String> key = Optional.empty();
  private int line = 1;
  private int firstLineOfJob;

  private JobFileParser(String file, String path) {
    this.file = file;
    this.path = path;
  }

  /**
   * The jobs in a file's text.
   *
   * @param file as the user named it
   * @param path see {@link JobFile#path}
   */
  public static List<ScriptJob> parse(String file, String path, String text) {
    try {
      return new JobFileParser(file, path).jobsIn(text);
    } catch (StowageException e) {
      throw new StowageException(e.state(), file + ": " + e.getMessage(), e);
    }
  }

  /** Whether it is a SET or RESET that outlasts its transaction. */
  static boolean changesSession(SqlStatement statement) {
    return isSetting(statement)
        && !TokenCursor.of(statement.text()).peek(1).isOneOf(FOR_ONE_TRANSACTION);
  }

  private static boolean isSetting(SqlStatement statement) {
    return !(statement instanceof SqlStatement.Planned)
        && TokenCursor.of(statement.text()).peek().isOneOf(Set.of("set", "reset"));
  }

  private List<ScriptJob> jobsIn(String text) {
    TokenCursor tokens = TokenCursor.of(text);
    int counted = 0;
    List<SqlStatement> statements =
        StatementParser.parseLazily(new TokenCursor(tokens.all().toList())).stream()
            .filter(it -> !(it instanceof SqlStatement.Empty))
            .gather(
                Gatherers.mapConcurrent(
                    Runtime.getRuntime().availableProcessors(),
                    statement -> {
                      StatementParser.check(statement);
                      return statement;
                    }))
            .toList();
    var temporary = new TemporaryTableSpans(statements);
    for (int at = 0; at < statements.size(); at++) {
      while (tokens.peek().is(";")) {
        tokens.take();
      }
      List<SqlToken> own = tokens.takeUntil(token -> token.is(";"));
      int start = own.getFirst().start();
      line += (int) text.substring(counted, start).chars().filter(c -> c == '\n').count();
      counted = start;
      for (SqlStatement sent : temporary.sentFor(at)) {
        requireSupport(sent, own);
        add(sent);
      }
    }
    if (inTransaction()) {
      line = firstLineOfJob;
      throw refusal("this BEGIN has no COMMIT");
    }
    return jobs;
  }

  private void add(SqlStatement statement) {
    if (statement instanceof SqlStatement.SetSetting set && set.name().equals(JOB_KEY)) {
      key = Optional.of(set.value()).filter(value -> !value.isEmpty());
    } else if (statement instanceof SqlStatement.ResetSetting reset
        && reset.name().equals(Optional.of(JOB_KEY))) {
      key = Optional.empty();
    } else if (inTransaction()) {
      pending.add(statement);
      if (statement instanceof SqlStatement.Commit) {
        endJob();
      }
    } else if (changesSession(statement)) {
      settings.add(statement);
      key = key.filter(_ -> !resetsAll(statement));
    } else if (!hasNoEffect(statement)) {
      firstLineOfJob = line;
      pending.add(statement);
      if (!(statement instanceof SqlStatement.Begin)) {
        endJob();
      }
    }
  }

  private boolean inTransaction() {
    return !pending.isEmpty();
  }

  private void endJob() {
    jobs.add(
        new ScriptJob(
            file,
            path,
            firstLineOfJob,
            wordsOf(pending),
            List.copyOf(pending),
            List.copyOf(settings),
            key));
    pending.stream().filter(JobFileParser::changesSession).forEach(settings::add);
    pending.clear();
    key = Optional.empty();
  }

  static String wordsOf(List<SqlStatement> statements) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (SqlStatement statement : statements) {
      for (SqlToken token : TokenCursor.of(statement.text()).takeUntil(_ -> false)) {
        hasher.putString(token.kind().name(), UTF_8);
        hasher.putInt(token.value().length()).putString(token.value(), UTF_8);
      }
    }
    return hasher.hash().toString();
  }

  /** Outside a transaction, as in PostgreSQL. */
  static boolean hasNoEffect(SqlStatement statement) {
    return isSetting(statement)
        || statement instanceof SqlStatement.Commit
        || statement instanceof SqlStatement.ShowSetting
        || (statement instanceof SqlStatement.OnConnection on
            && (on.command() instanceof ConnectionCommand.Ignored
                || on.command() instanceof ConnectionCommand.OnlyChecked));
  }

  private static boolean resetsAll(SqlStatement statement) {
    return statement instanceof SqlStatement.ResetSetting reset && reset.name().isEmpty();
  }

  private void requireSupport(SqlStatement statement, List<SqlToken> tokens) {
    if (statement instanceof SqlStatement.CopyIn
        || statement instanceof SqlStatement.CreateTableFrom
        || statement instanceof SqlStatement.CopyOut) {
      throw refusal("a night can COPY only to a URL; use that, or read_csv");
    }
    if (statement instanceof SqlStatement.SetSetting set
        && set.name().equals("search_path")
        && set.value().startsWith(ObjectNames.TEMPORARY_SCHEMA)) {
      throw refusal("a night cannot put pg_temp first in its search path; write CREATE TEMP TABLE");
    }
    for (int i = 1; i < tokens.size(); i++) {
      if (tokens.get(i).is("(") && tokens.get(i - 1).value().equals("set_config")) {
        throw refusal("a night cannot call set_config; use SET");
      }
    }
    if (inTransaction() && StatementEffect.withoutExplain(statement).writesOutside()) {
      throw refusal(
          "a write outside the cluster cannot be part of a transaction, or come between the statements that use a temporary table");
    }
    if (inTransaction() && resetsAll(statement)) {
      throw refusal("RESET ALL would take the key from its transaction; put it before the BEGIN");
    }
    if (!isSupported(statement)) {
      throw refusal("a night cannot run this statement; use `stowage sql` for it");
    }
  }

  private boolean isSupported(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Planned _, SqlStatement.Explain _, SqlStatement.Begin _ -> true;
      case SqlStatement.Administer _ ->
          TokenCursor.of(statement.text()).peek().isOneOf(Set.of("grant", "revoke"));
      case SqlStatement.Savepoint savepoint ->
          inTransaction() && savepoint.action() != SqlStatement.Savepoint.Action.ROLL_BACK_TO;
      default -> statement.writes().isPresent() || hasNoEffect(statement);
    };
  }

  private StowageException refusal(String reason) {
    return new StowageException(
        SqlState.FEATURE_NOT_SUPPORTED, "%s (line %d)".formatted(reason, line));
  }
}
