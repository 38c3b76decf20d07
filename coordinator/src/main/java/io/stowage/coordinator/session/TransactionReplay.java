package io.stowage.coordinator.session;

import com.google.common.collect.Iterables;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.KeptRowStream;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.coordinator.request.RepeatedReply;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A sending whose key has been committed. It publishes nothing: each statement gets the reply that
 * the first sending got, and COMMIT checks that they were the same statements. A query whose rows
 * were not kept reads the tables as they are now.
 */
final class TransactionReplay implements TransactionSending {
  private final RepeatCheck check;
  private final KeyHolder first;
  private final TransactionWorkspace workspace;
  private final Predicate<String> isPublished;
  private final ReplayedTemporaryWrites temporaryWrites;
  private final List<KeptResult> unread;

  /** The latest error, as one that says that the key has been committed. */
  private Optional<StowageException> lastError = Optional.empty();

  /** Whether an error of its own may have made its client leave statements out. */
  private boolean hasOwnError;

  private boolean writesOtherTable;

  private record DiscardingSink(CommandTag tag) implements CopyInSink {
    @Override
    public void write(ByteBuffer bytes) {
      bytes.position(bytes.limit());
    }

    @Override
    public CommandTag finish() {
      return tag;
    }

    @Override
    public void close() {}
  }

  TransactionReplay(
      RepeatCheck check, TransactionWorkspace workspace, Predicate<String> isPublished) {
    this.check = check;
    this.first = check.holder();
    this.workspace = workspace;
    this.isPublished = isPublished;
    this.temporaryWrites = new ReplayedTemporaryWrites(workspace);
    this.unread = new ArrayList<>(first.replies().results());
  }

  KeyHolder first() {
    return first;
  }

  @Override
  public StatementReply query(StatementRequest request) {
    String digest = KeptRowStream.digestOf(request);
    int next = Iterables.indexOf(unread, result -> result.request().equals(digest));
    return next < 0
        ? workspace.read(request)
        : KeptRowStream.replyTo(request.statement(), unread.remove(next));
  }

  @Override
  public StatementReply write(StatementRequest request, int number) {
    for (KeptReplies.RecoveredError error : first.replies().errors()) {
      if (error.writes().contains(number)) {
        throw error.failure().toException();
      }
    }
    SqlStatement statement = request.statement();
    long rows = RepeatedReply.rowCountOf(first, number);
    CommandTag tag = CommandTag.of(statement, rows);
    return writeTemporaryTables(request, number)
        .map(reply -> ForwardingCopyInSink.mappingTag(reply, _ -> tag))
        .orElseGet(
            () ->
                request.input().isPresent()
                    ? new StatementReply.CopyIn(0, new DiscardingSink(tag))
                    : RepeatedReply.of(statement, first.job().id(), rows));
  }

  /** Another session lacks the temporary tables of the first sending, and so writes its own. */
  private Optional<StatementReply> writeTemporaryTables(StatementRequest request, int number) {
    SqlStatement statement = request.statement();
    long session = request.jobSettings().scope().temporary();
    boolean isTemporary = TransactionWorkspace.isTemporary(statement);
    boolean wasTemporary =
        check.isOld() ? isTemporary : first.replies().temporaryWrites().contains(number);
    if (session != 0 && session == first.job().submission().temporaryTables()) {
      return Optional.empty();
    }
    if (!isTemporary) {
      writesOtherTable |= wasTemporary && statement.changes().stream().anyMatch(isPublished);
      return temporaryWrites.dropAmong(request);
    }
    return wasTemporary ? temporaryWrites.write(request) : Optional.empty();
  }

  /** Whether the first sending had this error too, and recovered from it. */
  boolean hadError(StowageException error) {
    JobFailure kept = TransactionRun.keptFormOf(error);
    return first.replies().errors().stream().anyMatch(own -> own.failure().equals(kept));
  }

  /** What the client is told of an error. One that the first sending did not have is no outcome. */
  StowageException explain(StowageException error, boolean isRecoverable) {
    StowageException committed =
        error.state().leavesOutcomeUnknown() ? error : KeyOutcomes.outcomeOf(first.job(), error);
    boolean isReplayed = isRecoverable && hadError(error);
    lastError = Optional.of(committed);
    hasOwnError |= !isReplayed;
    return isReplayed ? error : committed;
  }

  /** What a ROLLBACK is told, if its client has seen nothing but definite errors. */
  Optional<StowageException> errorOfRollback() {
    return lastError.filter(_ -> !hasOwnError);
  }

  @Override
  public void commit(JobSettings settings, SubmissionFingerprint fingerprint) {
    try {
      check.require(fingerprint);
    } catch (KeyMismatchException e) {
      // The rest of a message is skipped after an error, so a true repeat may lack some writes.
      throw lastError.filter(_ -> hasOwnError).orElse(e);
    }
    if (writesOtherTable) {
      throw check.mismatch(KeyMismatchException.OTHER_CONTEXT);
    }
    try {
      workspace.commit(settings.withKey(Optional.empty()), Optional.empty());
    } catch (StowageException e) {
      throw KeyOutcomes.outcomeOf(first.job(), e);
    }
  }
}
