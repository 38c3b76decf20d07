package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobRecord;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.statement.StatementRows;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;

/** Builds the reply that a statement calls for from the outcome of its job. */
final class ReplyBuilder {
  private ReplyBuilder() {}

  /** If the outcome is a recorded job, that job must have ended. */
  static StatementReply of(SqlStatement statement, AttemptOutcome.Final last) {
    return switch (last) {
      case AttemptOutcome.NeedsPins _ -> throw new IllegalArgumentException("it has not run yet");
      case AttemptOutcome.Delivering(ResultRowStream rows) -> rows(statement, rows);
      case AttemptOutcome.Recorded(JobRecord job, Optional<ResultRowStream> rows) -> {
        if (job.failure().isPresent()) {
          throw job.failure().get().toException();
        }
        yield rows.map(own -> rows(statement, own)).orElseGet(() -> done(statement, job));
      }
    };
  }

  private static StatementReply rows(SqlStatement statement, ResultRowStream rows) {
    return statement instanceof SqlStatement.CopyOut
        ? new StatementReply.CopyOut(rows)
        : new StatementReply.Rows(rows);
  }

  /**
   * Results are not kept, so a repeated query gets an error. An empty result would be a wrong
   * answer.
   */
  private static StatementReply done(SqlStatement statement, JobRecord job) {
    if (statement instanceof SqlStatement.Explain) {
      StatementRows.InMemory note =
          StatementRows.plan("Job %d is done. Its plan was not kept.".formatted(job.id()));
      return new StatementReply.Rows(ResultRowStream.of(note.fields(), note.rows()));
    }
    if (statement.writes().isEmpty()
        && !(statement instanceof SqlStatement.ChangeSchema)
        && !(statement instanceof SqlStatement.Administer)
        && !statement.writesOutside()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "job %d has run this query under the same key, and results are not kept; send it under a new key"
              .formatted(job.id()));
    }
    return new StatementReply.Done(CommandTag.of(statement, job.metrics().outputRows()));
  }
}
