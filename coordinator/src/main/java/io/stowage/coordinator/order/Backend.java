package io.stowage.coordinator.order;

import io.stowage.coordinator.reply.Reply;
import io.stowage.model.access.Principal;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.sql.bind.Description;
import io.stowage.sql.statement.Statement;
import java.util.List;
import java.util.Optional;

/**
 * Executes the statements of sessions, except those that concern only the session itself, such as
 * SET.
 */
public interface Backend {
  Description describe(Principal user, Statement statement, List<Optional<DataType>> declared);

  Reply execute(Order order, Cancellation cancellation);

  /** Whether a job that came just now would probably wait long, or be refused. */
  boolean isCrowded();

  /** Records as a failed job a text that never got as far as being executed. */
  void recordFailure(Terms terms, String text, StowageException failure);
}
