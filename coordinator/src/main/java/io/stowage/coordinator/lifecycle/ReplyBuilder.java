package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.KeptRowStream;
import io.stowage.coordinator.request.RepeatedReply;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;
import java.util.function.Supplier;

/** Builds the reply that a statement calls for from the outcome of its job. */
final class ReplyBuilder {
  private ReplyBuilder() {}

  /** If the outcome is a recorded job, that job must have ended. */
  static StatementReply of(SqlStatement statement, AttemptOutcome.Final last) {
    return switch (last) {
      case AttemptOutcome.NeedsPins _ -> throw new IllegalArgumentException("it has not run yet");
      case AttemptOutcome.Delivering(Supplier<ResultRowStream> rows) ->
          KeptRowStream.replyTo(statement, rows.get());
      case AttemptOutcome.Recorded(JobRecord job, Optional<ResultRowStream> rows) -> {
        if (job.failure().isPresent()) {
          throw job.failure().get().toException();
        }
        yield rows.map(own -> KeptRowStream.replyTo(statement, own))
            .orElseGet(() -> RepeatedReply.of(statement, job.id(), job.metrics().outputRows()));
      }
    };
  }

  /** The reply to a statement whose key has succeeded before, by itself or as a transaction. */
  static StatementReply ofRepeat(StatementRequest request, KeyHolder first) {
    SqlStatement statement = request.statement();
    if (RepeatedReply.isQuery(statement) && !first.replies().results().isEmpty()) {
      return KeptRowStream.replyTo(statement, first.replies().results().getFirst());
    }
    return RepeatedReply.of(statement, first.job().id(), RepeatedReply.rowCountOf(first, 0));
  }
}
