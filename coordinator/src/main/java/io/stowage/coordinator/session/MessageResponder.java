package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.sql.statement.SqlStatement;

/** Sends a client the replies to the statements of one message. */
public interface MessageResponder<E extends Exception> {
  /** Runs a statement by way of {@link ClientSession#execute}, and sends all of its reply. */
  void runAndReply(SqlStatement statement) throws E;

  /** Sends the reply to a statement that the session has run by itself. */
  void acknowledge(CommandTag tag) throws E;
}
