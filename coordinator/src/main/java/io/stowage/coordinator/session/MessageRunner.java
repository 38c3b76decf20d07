package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs the statements of one message, in implicit transactions where {@link
 * ImplicitTransactionRule} asks for them.
 *
 * <p>If a message only writes, its client has learnt nothing until it is over. So its replies are
 * held back until it is published, and it is run again if it loses a race, as a single job would
 * be. Under a key it is not, since the lost race is then the outcome of that key.
 */
record MessageRunner<E extends Exception>(
    ClientSession session,
    TransactionBlock transaction,
    SessionSettings settings,
    MessageResponder<E> responder) {
  private static final int MOST_TRIES = 16;

  /**
   * After an exception, the caller must have the session {@linkplain ClientSession#settle settle}
   * it.
   */
  void run(List<SqlStatement> statements) throws E {
    List<SqlStatement> rest = statements;
    while (!rest.isEmpty()) {
      List<SqlStatement> own = ImplicitTransactionRule.firstTransaction(rest);
      boolean isFresh = !transaction.isOpen();
      begin(own);
      if (isFresh
          && transaction.isImplicit()
          && !transaction.hasKey()
          && !session.expectsKey()
          && own.stream().allMatch(MessageRunner::isOnlyAcknowledged)) {
        runUntilPublished(own);
      } else {
        runOneByOne(own);
      }
      rest = rest.subList(own.size(), rest.size());
    }
    session.endMessage();
  }

  /** A key that {@code set_config} sets cannot be seen ahead, and names the rest all the same. */
  private void runOneByOne(List<SqlStatement> statements) throws E {
    Optional<String> known = settings.key();
    for (int next = 0; next < statements.size(); next++) {
      if (!transaction.isOpen()
          && settings.hasKey()
          && !settings.key().equals(known)
          && ImplicitTransactionRule.appliesTo(statements.subList(next, statements.size()), true)) {
        transaction.beginImplicitly();
      }
      known = settings.key();
      responder.runAndReply(statements.get(next));
    }
  }

  private void runUntilPublished(List<SqlStatement> statements) throws E {
    List<CommandTag> tags = new ArrayList<>();
    Optional<StowageException> failure = tryToPublish(statements, tags);
    for (int tries = 1;
        tries < MOST_TRIES
            && failure.filter(e -> e.state() == SqlState.SERIALIZATION_FAILURE).isPresent();
        tries++) {
      tags.clear();
      transaction.beginImplicitly();
      failure = tryToPublish(statements, tags);
    }
    // As in PostgreSQL, a COMMIT that fails does so in place of the last statement.
    int acknowledged = Math.min(tags.size(), statements.size() - (failure.isPresent() ? 1 : 0));
    for (CommandTag tag : tags.subList(0, acknowledged)) {
      responder.acknowledge(tag);
    }
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  private Optional<StowageException> tryToPublish(
      List<SqlStatement> statements, List<CommandTag> tags) {
    try {
      for (SqlStatement statement : statements) {
        tags.add(((StatementReply.Done) session.execute(statement, List.of())).tag());
      }
      session.endMessage();
      return Optional.empty();
    } catch (StowageException e) {
      return Optional.of(e);
    }
  }

  private void begin(List<SqlStatement> statements) {
    session.beginMessage();
    statements.stream()
        .takeWhile(
            statement ->
                !(statement instanceof SqlStatement.Begin || KeyedBatch.isEndedBy(statement)))
        .filter(ImplicitTransactionRule::mayWrite)
        .findFirst()
        .ifPresent(write -> session.expect(write, () -> statements));
    if (statements.size() == 1) {
      session.expectQuery(statements.getFirst(), () -> true);
    }
    if (ImplicitTransactionRule.appliesTo(statements, session.expectsKey())) {
      transaction.beginImplicitly();
    }
    // A repeat must be known for one at its first write, even if its key is set after that.
    ImplicitTransactionRule.firstKeyOf(statements).ifPresent(transaction::expectKey);
  }

  /** Whether the whole reply is a command tag. */
  private static boolean isOnlyAcknowledged(SqlStatement statement) {
    return statement instanceof SqlStatement.SetSetting
        || (!statement.changes().isEmpty()
            && !(statement instanceof SqlStatement.Explain
                || statement instanceof SqlStatement.CopyIn
                || statement instanceof SqlStatement.CreateTableFrom));
  }
}
