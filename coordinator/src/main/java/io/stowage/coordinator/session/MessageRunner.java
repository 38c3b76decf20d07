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
 * be.
 */
record MessageRunner<E extends Exception>(
    ClientSession session,
    TransactionBlock transaction,
    SessionSettings settings,
    MessageResponder<E> responder) {
  private static final int MOST_TRIES = 16;

  void run(List<SqlStatement> statements) throws E {
    try {
      if (statements.stream().allMatch(MessageRunner::isOnlyAcknowledged)
          && beginsTransaction(statements)) {
        runUntilPublished(statements);
      } else {
        runInTurn(statements);
      }
    } finally {
      if (transaction.isImplicit()) {
        transaction.rollBack();
      }
    }
  }

  private void runInTurn(List<SqlStatement> statements) throws E {
    for (int i = 0; i < statements.size(); i++) {
      if (i == 0 || ImplicitTransactionRule.endsTransaction(statements.get(i - 1))) {
        beginsTransaction(statements.subList(i, statements.size()));
      }
      responder.runAndReply(statements.get(i));
    }
    if (transaction.isImplicit()) {
      session.commit();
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
      session.commit();
      return Optional.empty();
    } catch (StowageException e) {
      return Optional.of(e);
    }
  }

  /** Begins an implicit transaction if the statements up to the next COMMIT need one. */
  private boolean beginsTransaction(List<SqlStatement> statements) {
    if (!settings.hasKey() && ImplicitTransactionRule.appliesTo(statements)) {
      transaction.beginImplicitly();
    }
    return transaction.isImplicit();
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
