package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;
import java.util.function.Function;

/** Keeps the reply to a message's only statement, for a client that fetches it later. */
final class ReplyKeepingResponder implements MessageResponder<RuntimeException> {
  private final Function<SqlStatement, StatementReply> execute;
  private Optional<StatementReply> reply = Optional.empty();

  ReplyKeepingResponder(Function<SqlStatement, StatementReply> execute) {
    this.execute = execute;
  }

  StatementReply reply() {
    return reply.orElseThrow();
  }

  @Override
  public void runAndReply(SqlStatement statement) {
    reply = Optional.of(execute.apply(statement));
  }

  @Override
  public void acknowledge(CommandTag tag) {
    reply = Optional.of(new StatementReply.Done(tag));
  }
}
