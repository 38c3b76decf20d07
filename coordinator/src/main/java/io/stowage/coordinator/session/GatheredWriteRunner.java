package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.GatheredWrite;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs executions of one write as one private job, and records each as a write of its own. So a key
 * stands for the same work, and keeps the same replies, however its executions were grouped.
 *
 * <p>A job that fails has changed nothing, and is tried again with half of them. Only an execution
 * that runs by itself gives its client an error, which is therefore the first, and the usual one.
 */
record GatheredWriteRunner(
    TransactionWorkspace workspace,
    TransactionFingerprint fingerprint,
    TransactionSending sending) {
  /** Returns the reply to the first execution. */
  StatementReply run(StatementRequest request) {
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
          return run.write(
              first,
              fingerprint.addWrite(first, run),
              () -> {
                throw e;
              });
        }
        return write.rowCounts().isEmpty()
            ? run.write(first, fingerprint.addWrite(first, run), () -> reply)
            : record(request, write, run);
      }
    }
    return sending.write(first, fingerprint.addWrite(first, sending));
  }

  private StatementReply record(StatementRequest request, GatheredWrite write, TransactionRun run) {
    List<StatementReply> replies = new ArrayList<>();
    for (long rows : write.rowCounts()) {
      StatementRequest own =
          request.executing(write.executions().get(replies.size()), Optional.empty());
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
