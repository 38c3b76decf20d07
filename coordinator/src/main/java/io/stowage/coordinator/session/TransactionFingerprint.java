package io.stowage.coordinator.session;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.DeclaredTypes;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.KeyContext;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Tells a transaction from another that is sent under the same key: by its writes, or by its
 * queries if it writes nothing. One such statement counts as that statement by itself, since a
 * driver may put a BEGIN before one sending and not before the next.
 */
final class TransactionFingerprint {
  private final Statements writes = new Statements();
  private final Statements queries = new Statements();
  private final Map<String, String> parameterTypes = new HashMap<>();
  private boolean isNeeded = true;

  private static final class Statements {
    final Hasher texts = Hashing.sha256().newHasher();
    final Hasher contexts = Hashing.sha256().newHasher();
    DeclaredTypes declared = DeclaredTypes.NONE;
    Optional<SubmissionFingerprint> only = Optional.empty();
    int count;
  }

  /** Says that no key will name the transaction, so that its statements need not be hashed. */
  void onlyCount() {
    isNeeded = false;
  }

  boolean isEmpty() {
    return writes.count + queries.count == 0;
  }

  /** How many writes it has had, those that failed included. */
  int writes() {
    return writes.count;
  }

  void addQuery(StatementRequest query) {
    add(queries, query);
  }

  /** Returns the number of the write, from 0. */
  int addWrite(StatementRequest write, TransactionSending sending) {
    add(writes, write);
    // A write to a temporary table is tied to its session if it is sent by itself.
    writes.only = writes.only.filter(_ -> !sending.startsWithTemporary(write));
    return writes.count - 1;
  }

  /** The same reply. If it asks for the rows of the latest write, they are added as they pass. */
  StatementReply addingInput(StatementRequest write, StatementReply reply) {
    if (!(reply instanceof StatementReply.CopyIn(int columns, CopyInSink sink))) {
      return reply;
    }
    Hasher rows = Hashing.sha256().newHasher();
    return new StatementReply.CopyIn(
        columns,
        new ForwardingCopyInSink(
            sink,
            rows::putBytes,
            () -> {
              HashCode digest = rows.hash();
              writes.contexts.putBytes(digest.asBytes());
              writes.only =
                  writes.only.map(_ -> JobSubmissionCodec.fingerprint(write, Optional.of(digest)));
              return sink.finish();
            }));
  }

  /** Nothing can be added after this. */
  SubmissionFingerprint finish() {
    Statements all = writes.count > 0 ? writes : queries;
    return SubmissionFingerprint.of(
        all.only
            .map(SubmissionFingerprint::statement)
            .orElseGet(() -> JobSubmissionCodec.digestOf(SessionWorkspaces.COMMIT.text())),
        all.only.isPresent()
            ? all.only.get().data()
            : Optional.of(
                JobSubmissionCodec.digestOfWords(all.texts.hash().toString(), Optional.empty())),
        all.only.isPresent()
            ? all.only.get().context()
            : Optional.of(JobSubmissionCodec.digestOf(all.contexts.hash().toString())),
        all.declared.positions(),
        all.declared.types(),
        parameterTypes);
  }

  private void add(Statements all, StatementRequest request) {
    if (!isNeeded) {
      all.count++;
      return;
    }
    SubmissionFingerprint own = JobSubmissionCodec.fingerprint(request, Optional.empty());
    all.texts.putUnencodedChars(own.statement() + own.data().orElse(""));
    all.contexts.putUnencodedChars(own.context().orElse("") + ";");
    all.declared = all.declared.followedBy(request.parameters());
    all.only = Optional.of(own).filter(_ -> all.count == 0);
    all.count++;
    KeyContext.addTypes(parameterTypes, own.parameterTypes());
  }
}
