package io.stowage.coordinator.job;

import io.stowage.catalog.job.Job;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.reply.Tag;
import io.stowage.coordinator.work.Answer;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.Statement;
import java.util.Optional;

/** Builds the reply that a statement calls for from the outcome of its job. */
final class Replies {
  private Replies() {}

  /** If the outcome is a recorded job, that job must have ended. */
  static Reply of(Statement statement, Step.Last last) {
    return switch (last) {
      case Step.Delivering(RowStream rows) -> rows(statement, rows);
      case Step.Settled(Job job, Optional<RowStream> rows) -> {
        if (job.failure().isPresent()) {
          throw job.failure().get().toException();
        }
        yield rows.map(own -> rows(statement, own)).orElseGet(() -> done(statement, job));
      }
    };
  }

  private static Reply rows(Statement statement, RowStream rows) {
    return statement instanceof Statement.CopyOut ? new Reply.CopyOut(rows) : new Reply.Rows(rows);
  }

  /**
   * Results are not kept, so a repeated query gets an error. An empty result would be a wrong
   * answer.
   */
  private static Reply done(Statement statement, Job job) {
    if (statement instanceof Statement.Explain) {
      Answer.AtHand note =
          Answer.plan("Job %d is done. Its plan was not kept.".formatted(job.id()));
      return new Reply.Rows(RowStream.of(note.fields(), note.rows()));
    }
    if (statement.writes().isEmpty() && !(statement instanceof Statement.Administer)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "job %d has run this query under the same key, and results are not kept; send it under a new key"
              .formatted(job.id()));
    }
    return new Reply.Done(Tag.of(statement, job.figures().outputRows()));
  }
}
