package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.SourceObject;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.KeptRowStream;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** A sending that does its work, and notes what its client is told for a repeat to be told too. */
final class TransactionRun implements TransactionSending {
  private static final int MOST_ERRORS = 16;
  private static final int ERROR_CHARS = 200;

  private final TransactionWorkspace workspace;
  private final KeyOutcomes outcomes;
  private final List<Long> rowCounts = new ArrayList<>();
  private final Set<Integer> temporaryWrites = new TreeSet<>();
  private final Map<Integer, String> temporarySources = new TreeMap<>();
  private final Map<Integer, KeptReplies.TemporaryOutcome> temporaryOutcomes = new TreeMap<>();
  private final Set<String> targets = new TreeSet<>();
  private boolean hasSearched;

  /** The writes that have asked for their rows, and have had no tag. */
  private final Set<Integer> failedInputs = new TreeSet<>();

  private final QueryOccurrences queries = new QueryOccurrences();
  private final Map<JobFailure, KeptReplies.RecoveredError> errors = new LinkedHashMap<>();
  private final List<KeptResult> results = new ArrayList<>();
  private long room = KeptResult.MOST_BYTES_PER_KEY;

  /** A later result of one of these queries would be taken for that which was too large. */
  private final Set<String> unkeptQueries = new HashSet<>();

  /** The write that has begun, and has had neither its tag nor its error. */
  private OptionalInt openWrite = OptionalInt.empty();

  /** Likewise for a query. */
  private Optional<String> openQuery = Optional.empty();

  /** The first write's text, while there is no other. */
  private Optional<String> onlyWrite = Optional.empty();

  TransactionRun(TransactionWorkspace workspace, KeyOutcomes outcomes) {
    this.outcomes = outcomes;
    this.workspace = workspace;
  }

  /** The form in which an error is kept. */
  static JobFailure keptFormOf(StowageException error) {
    return JobFailure.of(error).abridgedTo(ERROR_CHARS);
  }

  /** The form in which it is kept once there is no room for more messages. */
  static JobFailure generalFormOf(StowageException error) {
    return new JobFailure(
        error.state(),
        "this statement failed when its transaction was first sent; the message was not kept");
  }

  @Override
  public StatementReply query(StatementRequest request) {
    openWrite = OptionalInt.empty();
    if (request.jobSettings().key().isEmpty()) {
      return workspace.read(request);
    }
    openQuery = Optional.of(queries.next(request));
    List<SourceObject> sources = outcomes.sourcesOf(request);
    StatementReply reply = workspace.read(request);
    StatementReply kept =
        switch (reply) {
          case StatementReply.Rows(ResultRowStream rows) -> keep(request, rows, sources);
          case StatementReply.CopyOut(ResultRowStream rows) -> keep(request, rows, sources);
          case StatementReply.CopyIn _, StatementReply.Done _ -> reply;
        };
    openQuery = Optional.empty();
    return kept;
  }

  private StatementReply keep(
      StatementRequest query, ResultRowStream rows, List<SourceObject> sources) {
    if (unkeptQueries.contains(KeptRowStream.digestOf(query))) {
      return KeptRowStream.replyTo(query.statement(), rows);
    }
    var kept = KeptRowStream.inTransaction(rows.fields(), sources);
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
    return write(
        request,
        number,
        () ->
            request.statement() instanceof SqlStatement.CopyFromFiles copy
                    && copy.ledger().isPresent()
                ? new LedgerLoad(workspace, outcomes, request, copy).run()
                : workspace.write(request));
  }

  /** Likewise, where {@code outcome} gives the reply or throws the error. */
  StatementReply write(StatementRequest request, int number, Supplier<StatementReply> outcome) {
    onlyWrite = Optional.of(request.statement().text()).filter(_ -> number == 0);
    rowCounts.add(0L);
    openWrite = OptionalInt.of(number);
    boolean isKeyed = request.jobSettings().key().isPresent();
    if (TransactionWorkspace.isTemporary(request.statement())) {
      temporaryWrites.add(number);
      String sources = isKeyed ? outcomes.publishedSourcesOf(request) : "";
      if (!sources.isEmpty()) {
        temporarySources.put(number, sources);
      }
    } else if (isKeyed) {
      hasSearched |= request.jobSettings().resolution().search().path().size() > 1;
      targets.addAll(request.statement().changes());
    }
    StatementReply reply = outcome.get();
    if (reply instanceof StatementReply.CopyIn) {
      failedInputs.add(number);
    }
    if (reply instanceof StatementReply.Rows) {
      noteTemporaryOutcome(request, number);
      openWrite = OptionalInt.empty();
    }
    return ForwardingCopyInSink.mappingTag(
        reply,
        tag -> {
          rowCounts.set(number, tag.rows().orElse(0));
          failedInputs.remove(number);
          noteTemporaryOutcome(request, number);
          openWrite = OptionalInt.empty();
          return tag;
        });
  }

  /** Later parts of a batch may run in another session, and must find the same rows there. */
  private void noteTemporaryOutcome(StatementRequest write, int number) {
    if (temporaryWrites.contains(number)
        && write.jobSettings().key().isPresent()
        && outcomes.isBatchDeclared()) {
      temporaryOutcomes.put(
          number,
          new KeptReplies.TemporaryOutcome(
              ChronoUnit.MICROS.between(Instant.EPOCH, write.now()),
              new TemporaryTableChecksum(workspace, outcomes).after(write)));
    }
  }

  /** For an error from which the transaction may recover. */
  void noteError(StowageException error) {
    JobFailure whole = keptFormOf(error);
    KeptReplies.RecoveredError kept =
        errors.computeIfAbsent(
            errors.size() < MOST_ERRORS || errors.containsKey(whole) ? whole : generalFormOf(error),
            failure -> new KeptReplies.RecoveredError(failure, new TreeSet<>(), new TreeSet<>()));
    openWrite.ifPresent(kept.writes()::add);
    openQuery.ifPresent(kept.queries()::add);
    openWrite = OptionalInt.empty();
    openQuery = Optional.empty();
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
        List.copyOf(errors.values()),
        results,
        failedInputs,
        temporarySources,
        hasSearched ? targets : Set.of(),
        temporaryOutcomes);
  }
}
