package io.stowage.coordinator.session;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.DeclaredTypes;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.KeyContext;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.bind.ParameterValue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Tells a transaction from another that is sent under the same key, by its writes. */
final class TransactionFingerprint {
  private final Hasher statements = Hashing.sha256().newHasher();
  private final Hasher statementsByValues = Hashing.sha256().newHasher();
  private final Hasher context = Hashing.sha256().newHasher();
  private final Set<KeyContext> contexts = new HashSet<>();
  private Optional<SubmissionFingerprint> onlyWrite = Optional.empty();
  private DeclaredTypes declared = DeclaredTypes.NONE;
  private int searchPaths;
  private boolean isEmpty = true;

  boolean isEmpty() {
    return isEmpty;
  }

  /** A write counts even if it fails, since a repeat does not find out whether it would. */
  void add(StatementRequest write) {
    SubmissionFingerprint own = JobSubmissionCodec.fingerprint(write, Optional.empty());
    statements.putUnencodedChars(own.statement() + own.data().orElse(""));
    statementsByValues.putUnencodedChars(
        own.statement() + own.dataByValues().or(own::data).orElse(""));
    context.putUnencodedChars(own.context().orElse("") + ";");
    write.context().ifPresent(contexts::add);
    searchPaths = 31 * searchPaths + own.searchPaths();
    declared = declared.followedBy(write.parameters());
    // A write to a temporary table is tied to its session only if it is sent by itself.
    boolean isTemporary = write.statement().changes().stream().allMatch(ObjectNames::isTemporary);
    onlyWrite = Optional.of(own).filter(_ -> isEmpty && !isTemporary);
    isEmpty = false;
  }

  /** The same reply. If it asks for the rows of the latest write, they are added as they pass. */
  StatementReply addingInput(StatementRequest write, StatementReply reply) {
    if (!(reply instanceof StatementReply.CopyIn(int columns, CopyInSink sink))) {
      return reply;
    }
    Hasher rows = Hashing.sha256().newHasher();
    return new StatementReply.CopyIn(
        columns,
        new CopyInSink() {
          @Override
          public void write(ByteBuffer bytes) {
            rows.putBytes(bytes.duplicate());
            sink.write(bytes);
          }

          @Override
          public CommandTag finish() {
            HashCode digest = rows.hash();
            context.putBytes(digest.asBytes());
            onlyWrite =
                onlyWrite.map(_ -> JobSubmissionCodec.fingerprint(write, Optional.of(digest)));
            return sink.finish();
          }

          @Override
          public void close() {
            sink.close();
          }
        });
  }

  /**
   * Runs the COMMIT, after which nothing can be added.
   *
   * <p>A transaction with one write counts as that write, since a driver may put a BEGIN before one
   * sending and not before the next. But its key may have been used as a transaction's, by a
   * sending that failed before it was known to have no more writes, so that is tried next.
   */
  void commit(JobSettings settings, Consumer<StatementRequest> job) {
    List<ParameterValue> digest =
        List.of(new ParameterValue.Untyped(Optional.of(statementsByValues.hash().toString())));
    KeyContext whole =
        KeyContext.of(
            JobSubmissionCodec.digestOf(context.hash().toString()),
            statements.hash().toString(),
            declared,
            searchPaths,
            contexts);
    Function<Optional<SubmissionFingerprint>, StatementRequest> commitAs =
        write ->
            new StatementRequest(
                settings,
                SessionWorkspaces.COMMIT,
                digest,
                Duration.ZERO,
                Optional.empty(),
                Optional.empty(),
                Optional.of(whole),
                write,
                Optional.empty());
    try {
      job.accept(commitAs.apply(onlyWrite));
    } catch (StowageException e) {
      if (!SubmissionFingerprint.isMismatch(e) || onlyWrite.isEmpty()) {
        throw e;
      }
      try {
        job.accept(commitAs.apply(Optional.empty()));
      } catch (StowageException second) {
        // Only the first comparison says how the write differs.
        throw SubmissionFingerprint.isMismatch(second) ? e : second;
      }
    }
  }
}
