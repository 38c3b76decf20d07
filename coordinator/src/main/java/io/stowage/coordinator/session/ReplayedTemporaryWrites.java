package io.stowage.coordinator.session;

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
import java.util.List;
import java.util.Optional;

/**
 * Runs a replayed transaction's writes to temporary tables, on the tables as they are now. One that
 * can no longer run, because the first sending dropped its source, leaves a {@link
 * MissedWritePlaceholder}.
 */
record ReplayedTemporaryWrites(TransactionWorkspace workspace) {
  /** Empty if the write could not run. */
  Optional<StatementReply> write(StatementRequest request) {
    try {
      return Optional.of(workspace.write(request));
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
