package io.stowage.coordinator.job;

import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.Publication;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.reply.Pages;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.coordinator.work.Answer;
import io.stowage.coordinator.work.Site;
import io.stowage.coordinator.work.Tally;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.RowForm;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Commits an attempt's output. If the catalog finds files with too few live replicas, it copies
 * them again and retries the commit.
 */
record Publishing(Office office, Docket docket, Site site, Tally tally, Cancellation cancellation) {
  private static final int MOST_RECOPIES = 3;
  private static final Duration COPY_TIME = Duration.ofMinutes(1);
  private static final Duration REPLICATION_TIME = Duration.ofSeconds(5);
  private static final Duration FIRST_DEFERRAL = Duration.ofMillis(10);
  private static final Duration LONGEST_DEFERRAL = Duration.ofSeconds(1);
  private static final Duration DEFERRAL_TIME = Duration.ofHours(1);

  Step publish(Change written, Optional<Answer.AtHand> answer) {
    boolean replicated =
        written
            .targetLayout()
            .filter(layout -> layout.spread() instanceof Spread.Replicated)
            .isPresent();
    Change change = replicated ? everywhere(written) : written;
    Backoff deferrals = new Backoff(FIRST_DEFERRAL, LONGEST_DEFERRAL, DEFERRAL_TIME);
    int recopies = 0;
    while (true) {
      cancellation.check();
      switch (docket.commit(site.attempt(), change, figures(answer))) {
        case Publication.Published(Job job) -> {
          office.reports().awaitLateCopies(site, change.files());
          return new Step.Settled(
              job, answer.map(rows -> RowStream.of(rows.fields(), rows.rows())));
        }
        case Publication.Fenced(Job job) -> {
          return new Step.Settled(job);
        }
        case Publication.Conflict(String reason) -> {
          return new Step.Overtaken(reason);
        }
        case Publication.ShortOfCopies(List<FileId> files) -> {
          if (++recopies > MOST_RECOPIES) {
            throw new Unavailable(
                SqlState.INSUFFICIENT_RESOURCES,
                "the output could not be kept on two machines; try again when more workers are up");
          }
          change = copiedAgain(change, Set.copyOf(files));
        }
        case Publication.Deferred(long senior) -> {
          if (!deferrals.pause(cancellation)) {
            throw new StowageException(
                SqlState.SERIALIZATION_FAILURE,
                "job %d is still changing the same table; send this one again when it has ended"
                    .formatted(senior));
          }
        }
      }
    }
  }

  private Figures figures(Optional<Answer.AtHand> answer) {
    long bytes =
        answer.stream()
            .flatMap(rows -> Pages.encode(rows.fields(), rows.rows(), RowForm.VALUES))
            .mapToLong(page -> page.values().size())
            .sum();
    return tally.figures(tally.figures().outputRows(), bytes);
  }

  /** Waits a little for every worker's copy, so that the next job finds the table in place. */
  private Change everywhere(Change change) {
    Map<FileId, DataFile> copied = new HashMap<>();
    await(site.execution().finishCopies(), List.of(), REPLICATION_TIME)
        .forEach(file -> copied.put(file.id(), file));
    return change.withFiles(
        change.files().stream().map(file -> copied.getOrDefault(file.id(), file)).toList());
  }

  private Change copiedAgain(Change change, Set<FileId> unsafe) {
    Topology topology = office.standing().refresh();
    List<CompletableFuture<DataFile>> files =
        change.files().stream()
            .map(
                file ->
                    unsafe.contains(file.id())
                        ? copy(file, topology)
                            .completeOnTimeout(file, COPY_TIME.toMillis(), TimeUnit.MILLISECONDS)
                        : CompletableFuture.completedFuture(file))
            .toList();
    return change.withFiles(
        IntStream.range(0, files.size())
            .mapToObj(i -> await(files.get(i), change.files().get(i), COPY_TIME))
            .toList());
  }

  /**
   * Brings a file back to its full number of replicas. The catalog accepts a replica only from a
   * worker whose incarnation is older than the attempt.
   */
  private CompletableFuture<DataFile> copy(DataFile file, Topology topology) {
    Predicate<WorkerId> vouches =
        id ->
            topology
                .worker(id)
                .filter(worker -> worker.serves() && worker.incarnation() < site.attempt())
                .isPresent();
    List<WorkerId> sound = file.holders().stream().filter(vouches).toList();
    WorkerId source =
        Stream.concat(sound.stream(), file.holders().stream().filter(topology::serves))
            .findFirst()
            .orElseThrow(
                () ->
                    new Unavailable(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "every worker that had written file %s is down; try again"
                            .formatted(file.id())));
    List<WorkerId> targets =
        topology.spares(sound, topology.workers().size()).stream()
            .filter(vouches)
            .limit(Math.max(1, Copyset.COPIES - sound.size()))
            .toList();
    CompletableFuture<DataFile> result = CompletableFuture.completedFuture(file);
    for (WorkerId target : targets) {
      result =
          result.thenCombine(
              site.execution().copy(file, source, target),
              (held, copied) ->
                  copied
                      ? held.heldBy(
                          Stream.concat(held.holders().stream(), Stream.of(target)).toList())
                      : held);
    }
    return result;
  }

  private <T> T await(CompletableFuture<T> future, T otherwise, Duration patience) {
    return cancellation.during(
        () -> {
          try {
            return future.get(patience.toMillis(), TimeUnit.MILLISECONDS);
          } catch (ExecutionException | TimeoutException _) {
            return otherwise;
          }
        });
  }
}
