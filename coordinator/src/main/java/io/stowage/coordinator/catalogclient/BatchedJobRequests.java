package io.stowage.coordinator.catalogclient;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Batches the catalog requests of jobs that are not running here: those that are refused, far back
 * in the queue, or running at another coordinator. Overload multiplies these requests and no worker
 * waits for them, so they share a few calls a second and leave the catalog to the running jobs.
 */
public final class BatchedJobRequests implements AutoCloseable {
  /**
   * Keeps a shared log entry to a few megabytes. A job with a longer text gets an entry of its own.
   */
  private static final int MOST_SHARED_CHARS = 8 << 10;

  private static final Duration CLIENT_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final CatalogRequestBatcher<JobCatalogCommand.NewJob, Optional<SubmitReply>> arrivals;
  private final CatalogRequestBatcher<Long, Optional<JobRecord>> endings;

  public BatchedJobRequests(Catalog catalog) {
    this.catalog = catalog;
    arrivals = new CatalogRequestBatcher<>("arrivals", this::recordAll);
    endings =
        new CatalogRequestBatcher<>(
            "endings", ids -> catalog.call(new CatalogQuery.FindEndedJobs(ids)));
  }

  /**
   * Records an arrival. If the catalog rejects it within a batch, it is sent again alone to learn
   * why.
   */
  SubmitReply record(JobCatalogCommand.NewJob newJob) {
    Optional<SubmitReply> shared =
        newJob.submission().chars() <= MOST_SHARED_CHARS
            ? answerOf(arrivals.ask(newJob))
            : Optional.empty();
    return shared.orElseGet(() -> catalog.call(newJob));
  }

  private Map<JobCatalogCommand.NewJob, Optional<SubmitReply>> recordAll(
      List<JobCatalogCommand.NewJob> all) {
    List<Optional<SubmitReply>> answers = answersTo(all);
    return IntStream.range(0, all.size()).boxed().collect(Collectors.toMap(all::get, answers::get));
  }

  /** The catalog refuses a whole batch if one arrival needs a later cluster version. */
  private List<Optional<SubmitReply>> answersTo(List<JobCatalogCommand.NewJob> all) {
    try {
      return catalog.call(new JobCatalogCommand.NewJobBatch(all));
    } catch (StowageException e) {
      if (e.state() != SqlState.FEATURE_NOT_SUPPORTED && e.state() != SqlState.PROTOCOL_VIOLATION) {
        throw e;
      }
      return Collections.nCopies(all.size(), Optional.empty());
    }
  }

  /**
   * Waits for a job to end. Its outcome is unknown if its client leaves first, or the job history
   * has dropped it.
   */
  public JobRecord awaitEnd(long id, StatementCancellation cancellation) {
    CompletableFuture<Optional<JobRecord>> end = endings.ask(id);
    try {
      while (!end.isDone() && !cancellation.isClientGone()) {
        cancellation.during(() -> waitBriefly(end));
      }
      return (end.isDone() ? answerOf(end) : Optional.<JobRecord>empty())
          .orElseThrow(
              () ->
                  new CatalogUnreachableException(
                      SqlState.STATEMENT_COMPLETION_UNKNOWN,
                      "job %d was not seen to end".formatted(id)));
    } finally {
      end.cancel(false);
    }
  }

  private static boolean waitBriefly(CompletableFuture<?> answer) throws InterruptedException {
    try {
      answer.get(CLIENT_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return false;
    }
  }

  private static <A> A answerOf(CompletableFuture<A> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    arrivals.close();
    endings.close();
  }
}
