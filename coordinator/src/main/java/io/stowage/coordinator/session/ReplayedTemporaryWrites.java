package io.stowage.coordinator.session;

import io.stowage.catalog.job.KeptReplies;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.MissedWritePlaceholder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Runs a replayed transaction's writes to temporary tables. One that can no longer run, or would
 * not give the rows that it gave the first sending, leaves a {@link MissedWritePlaceholder}.
 */
record ReplayedTemporaryWrites(TransactionWorkspace workspace, KeyOutcomes outcomes) {
  /**
   * Empty if it has left a placeholder. The first sending noted its {@code sources} before it read
   * them, and these are compared afterwards, so no change between the two reads is missed.
   */
  Optional<StatementReply> write(
      StatementRequest sent,
      String sources,
      OptionalLong firstRows,
      Optional<KeptReplies.TemporaryOutcome> outcome) {
    StatementRequest request =
        outcome
            .map(it -> sent.startedAt(Instant.EPOCH.plus(it.nowMicros(), ChronoUnit.MICROS)))
            .orElse(sent);
    String checksum = outcome.map(KeptReplies.TemporaryOutcome::checksum).orElse("");
    Optional<StatementReply> reply = write(request);
    if (reply.isEmpty()) {
      return reply;
    }
    if (checksum.isEmpty() && isAsFirst(request, reply.get(), sources, firstRows)) {
      return reply;
    }
    Runnable verify =
        () -> {
          if (checksum.isEmpty()
              || !new TemporaryTableChecksum(workspace, outcomes).matches(request, checksum)) {
            leavePlaceholder(request);
          }
        };
    if (reply.get() instanceof StatementReply.Rows(ResultRowStream plan)) {
      plan.close();
      verify.run();
      return Optional.empty();
    }
    return Optional.of(
        ForwardingCopyInSink.mappingTag(
            reply.get(),
            tag -> {
              verify.run();
              return tag;
            }));
  }

  private boolean isAsFirst(
      StatementRequest request, StatementReply reply, String sources, OptionalLong firstRows) {
    boolean onlyAdds =
        request.statement() instanceof SqlStatement.CreateTableAs
            || request.statement() instanceof SqlStatement.Insert;
    if (onlyAdds && firstRows.isPresent() && reply instanceof StatementReply.Done(CommandTag tag)) {
      long rows = tag.rows().orElse(0);
      if (rows == 0 || rows != firstRows.getAsLong()) {
        return rows == firstRows.getAsLong();
      }
    }
    return outcomes.publishedSourcesOf(request).equals(sources);
  }

  private Optional<StatementReply> write(StatementRequest request) {
    try {
      return Optional.of(outcomes.onceAdmitted(() -> workspace.write(request)));
    } catch (StowageException e) {
      if (e.state().leavesOutcomeUnknown()) {
        throw e;
      }
      if (e.state() != SqlState.DUPLICATE_TABLE) {
        leavePlaceholder(request);
      }
      // An interruption is not the first sending's doing, and must not pass for a filled table.
      if (e.state().code().matches("(53|57|58|XX)...")) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** A DROP of published objects still drops the temporary ones that it names beside them. */
  Optional<StatementReply> dropAmong(StatementRequest request) {
    if (request.statement() instanceof SqlStatement.ChangeSchema change
        && (change.command() instanceof SchemaCommand.PurgeTables purge
                ? purge.asDrop()
                : change.command())
            instanceof SchemaCommand.DropObjects drop) {
      List<String> own = drop.names().stream().filter(ObjectNames::isTemporary).toList();
      var rest = new SchemaCommand.DropObjects(drop.kind(), own, true, drop.cascade());
      if (!own.isEmpty()) {
        return write(inPlaceOf(request, new SqlStatement.ChangeSchema(change.text(), rest)));
      }
    }
    return Optional.empty();
  }

  /** Leaves one under the temporary name that a statement would have written, had it run. */
  private void leavePlaceholder(StatementRequest missed) {
    Optional<SqlStatement> creation =
        switch (missed.statement()) {
          case SqlStatement.ChangeSchema(String _, SchemaCommand.RenameObject rename) ->
              Optional.of(
                  MissedWritePlaceholder.creation(
                      rename.newName(), rename.kind() == ObjectKind.VIEW));
          case SqlStatement.ChangeSchema(String _, SchemaCommand.CloneTable clone) ->
              Optional.of(MissedWritePlaceholder.creation(clone.name(), false));
          case SqlStatement.ChangeSchema _, SqlStatement.DropTable _ -> Optional.empty();
          case SqlStatement other ->
              other
                  .writes()
                  .map(
                      name ->
                          MissedWritePlaceholder.creation(
                              name, other instanceof SqlStatement.CreateView));
        };
    try {
      creation.ifPresent(statement -> workspace.write(inPlaceOf(missed, statement)));
    } catch (StowageException e) {
      // An object of the other kind has the name, so the statement could not have changed it.
      if (e.state() != SqlState.WRONG_OBJECT_TYPE) {
        throw e;
      }
    }
  }

  private static StatementRequest inPlaceOf(StatementRequest request, SqlStatement statement) {
    return new StatementRequest(request.jobSettings(), statement, List.of(), Duration.ZERO);
  }
}
