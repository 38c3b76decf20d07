package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.GatheredWrite;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Runs executions of one write as one private job, or has them {@linkplain HeldRows held}, and
 * records each as a write of its own. So a key stands for the same work, and keeps the same
 * replies, however its executions were grouped.
 *
 * <p>A job that fails has changed nothing, and is tried again with half of them. Only an execution
 * that runs by itself gives its client an error, which is therefore the first, and the usual one.
 */
record GatheredWriteRunner(
    TransactionWorkspace workspace,
    TransactionFingerprint fingerprint,
    TransactionSending sending,
    HeldRows held) {
  /** Returns the reply to the first execution, which may be the only one. */
  StatementReply run(StatementRequest request) {
    if (!(sending instanceof TransactionRun run)) {
      return runAsJob(request);
    }
    Optional<Long> rowsEach;
    try {
      rowsEach = held.tryToHold(request);
    } catch (StowageException e) {
      return fail(request, run, e);
    }
    if (rowsEach.isEmpty()) {
      return held.runAsJob(request, () -> runAsJob(request));
    }
    List<Long> counts = Collections.nCopies(request.executions().size(), rowsEach.get());
    request.gathered().ifPresent(write -> write.report(counts));
    return workspace.changes().runPrivately(() -> record(request, counts, run));
  }

  private StatementReply runAsJob(StatementRequest request) {
    if (request.gathered().isEmpty()) {
      return sending.write(request, fingerprint.addWrite(request, sending));
    }
    GatheredWrite write = request.gathered().orElseThrow();
    StatementRequest first = request.executing(request.parameters(), Optional.empty());
    // A key keeps a checksum of a temporary table after each write.
    if (sending instanceof TransactionRun run
        && !(request.jobSettings().key().isPresent()
            && TransactionWorkspace.isTemporary(request.statement()))) {
      for (; write.executions().size() > 1; write.halve()) {
        StatementReply reply;
        try {
          reply = workspace.write(request);
        } catch (StowageException e) {
          if (mayBeOfAnyExecution(e.state())) {
            continue;
          }
          return fail(request, run, e);
        }
        return write.rowCounts().isEmpty()
            ? run.write(first, fingerprint.addWrite(first, run), () -> reply)
            : record(request, write.rowCounts(), run);
      }
    }
    return sending.write(first, fingerprint.addWrite(first, sending));
  }

  /** Makes the error that of the first execution. */
  private StatementReply fail(StatementRequest request, TransactionRun run, StowageException e) {
    StatementRequest first = request.executing(request.parameters(), Optional.empty());
    return run.write(
        first,
        fingerprint.addWrite(first, run),
        () -> {
          throw e;
        });
  }

  private StatementReply record(StatementRequest request, List<Long> counts, TransactionRun run) {
    List<List<ParameterValue>> executions = request.executions();
    List<StatementReply> replies = new ArrayList<>();
    for (long rows : counts) {
      StatementRequest own = request.executing(executions.get(replies.size()), Optional.empty());
      replies.add(
          run.write(
              own,
              fingerprint.addWrite(own, run),
              () -> new StatementReply.Done(CommandTag.of(own.statement(), rows))));
    }
    return replies.getFirst();
  }

  /** Otherwise it is a cancellation, a conflict or a fault, which a smaller job should not hide. */
  private static boolean mayBeOfAnyExecution(SqlState state) {
    return state.code().matches("(0A|21|22|23|42|44|54)...");
  }
}
