package io.stowage.coordinator.session;

import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Parses a session's texts, within the coordinator's limits on memory and on the length of names.
 */
final class SessionParser {
  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final CancellableWork cancellable;

  /**
   * How long the latest text took to parse. The first statement that runs after it counts this as
   * planning time.
   */
  private Duration parsing = Duration.ZERO;

  SessionParser(
      UserIdentity user,
      StatementExecutor executor,
      SessionSettings settings,
      CancellableWork cancellable) {
    this.user = user;
    this.executor = executor;
    this.settings = settings;
    this.cancellable = cancellable;
  }

  List<SqlStatement> parse(String text) {
    reserveMemoryFor(text);
    long start = System.nanoTime();
    TokenCursor tokens = TokenCursor.of(text);
    requireExisting(NameLengthLimit.longNamesIn(tokens));
    List<SqlStatement> statements =
        settings.timeZone().apply(() -> StatementParser.parseLazily(tokens));
    if (!(isOneWrite(statements) && executor.isCrowded() && !PasswordHashing.mayBeIn(text))) {
      statements.forEach(StatementParser::check);
    }
    parsing = Duration.ofNanos(System.nanoTime() - start);
    return statements;
  }

  Duration takeParsingTime() {
    Duration taken = parsing;
    parsing = Duration.ZERO;
    return taken;
  }

  /**
   * Whether a text is one write, after any SETs. Under overload such a text is not fully parsed
   * before admission, since parsing is most of the cost of a refusal. If its query turns out to be
   * invalid, only settings have been changed by the time its job fails.
   */
  private static boolean isOneWrite(List<SqlStatement> statements) {
    return statements.getLast().writes().isPresent()
        && statements.subList(0, statements.size() - 1).stream()
            .allMatch(SqlStatement.SetSetting.class::isInstance);
  }

  private void requireExisting(Set<String> longNames) {
    if (longNames.isEmpty()) {
      return;
    }
    Optional<StowageException> refusal =
        cancellable.call(
            cancellation ->
                executor.withListing(
                    settings.forJob(user),
                    cancellation,
                    listing -> NameLengthLimit.refusalOf(longNames, listing)));
    if (refusal.isPresent()) {
      throw refusal.get();
    }
  }

  /** A long text may have to wait for others. A short one has too few words to be charged. */
  private void reserveMemoryFor(String text) {
    if (PlanningMemory.isCharged(PlanningMemory.ofTokens(text.length()))) {
      long bytes = PlanningMemory.ofTokens(TokenCursor.countTokens(text));
      cancellable.run(_ -> PlanningMemory.holdAtLeast(bytes));
    }
  }
}
