package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.KeptRowStream;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;

/** A sending that does its work, and notes what its client is told for a repeat to be told too. */
final class TransactionRun implements TransactionSending {
  private static final int MOST_ERRORS = 16;
  private static final int ERROR_CHARS = 200;

  private final TransactionWorkspace workspace;
  private final List<Long> rowCounts = new ArrayList<>();
  private final Set<Integer> temporaryWrites = new TreeSet<>();
  private final Map<JobFailure, Set<Integer>> errors = new LinkedHashMap<>();
  private final List<KeptResult> results = new ArrayList<>();
  private long room = KeptResult.MOST_BYTES_PER_KEY;

  /** A later result of one of these queries would be taken for that which was too large. */
  private final Set<String> unkeptQueries = new HashSet<>();

  /** The write that has begun, and has had neither its tag nor its error. */
  private OptionalInt openWrite = OptionalInt.empty();

  /** The first write's text, while there is no other. */
  private Optional<String> onlyWrite = Optional.empty();

  TransactionRun(TransactionWorkspace workspace) {
    this.workspace = workspace;
  }

  /** The form in which an error is kept. */
  static JobFailure keptFormOf(StowageException error) {
    return JobFailure.of(error).abridgedTo(ERROR_CHARS);
  }

  @Override
  public StatementReply query(StatementRequest request) {
    openWrite = OptionalInt.empty();
    StatementReply reply = workspace.read(request);
    if (request.jobSettings().key().isEmpty()
        || unkeptQueries.contains(KeptRowStream.digestOf(request))) {
      return reply;
    }
    return switch (reply) {
      case StatementReply.Rows(ResultRowStream rows) -> keep(request, rows);
      case StatementReply.CopyOut(ResultRowStream rows) -> keep(request, rows);
      case StatementReply.CopyIn _, StatementReply.Done _ -> reply;
    };
  }

  private StatementReply keep(StatementRequest query, ResultRowStream rows) {
    var kept = KeptRowStream.inTransaction(rows.fields());
    kept.readAhead(rows, room);
    kept.resultOf(query)
        .ifPresentOrElse(
            result -> {
              results.add(result);
              room -= result.bytes();
            },
            () -> unkeptQueries.add(KeptRowStream.digestOf(query)));
    return KeptRowStream.replyTo(query.statement(), kept);
  }

  @Override
  public StatementReply write(StatementRequest request, int number) {
    onlyWrite = Optional.of(request.statement().text()).filter(_ -> number == 0);
    rowCounts.add(0L);
    if (TransactionWorkspace.isTemporary(request.statement())) {
      temporaryWrites.add(number);
    }
    openWrite = OptionalInt.of(number);
    StatementReply reply = workspace.write(request);
    if (reply instanceof StatementReply.Rows) {
      openWrite = OptionalInt.empty();
    }
    return ForwardingCopyInSink.mappingTag(
        reply,
        tag -> {
          rowCounts.set(number, tag.rows().orElse(0));
          openWrite = OptionalInt.empty();
          return tag;
        });
  }

  /** For an error from which the transaction may recover. */
  void noteError(StowageException error) {
    JobFailure kept = keptFormOf(error);
    if (errors.size() < MOST_ERRORS || errors.containsKey(kept)) {
      openWrite.ifPresent(errors.computeIfAbsent(kept, _ -> new TreeSet<>())::add);
    }
    openWrite = OptionalInt.empty();
  }

  /** What an error is recorded under. A transaction with one write counts as that write. */
  String textOfFailure() {
    return onlyWrite.orElse(SessionWorkspaces.COMMIT.text());
  }

  @Override
  public void commit(JobSettings settings, SubmissionFingerprint fingerprint) {
    workspace.commit(settings, Optional.of(fingerprint.with(replies())));
  }

  KeptReplies replies() {
    return new KeptReplies(
        rowCounts,
        temporaryWrites,
        errors.entrySet().stream()
            .map(error -> new KeptReplies.RecoveredError(error.getKey(), error.getValue()))
            .toList(),
        results);
  }
}
