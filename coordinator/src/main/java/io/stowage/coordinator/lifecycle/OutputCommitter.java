package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.JobMetricsCollector;
import io.stowage.coordinator.statement.StatementRows;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.FutureCombinators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Commits an attempt's output. If the catalog finds files with too few live replicas, it copies
 * them again and retries the commit.
 */
record OutputCommitter(
    CoordinatorContext context,
    JobCatalogClient jobClient,
    AttemptContext attemptContext,
    JobMetricsCollector metrics,
    StatementCancellation cancellation,
    Runnable onWaitingForSystem) {
  private static final int MOST_RECOPIES = 3;
  private static final Duration COPY_TIME = Duration.ofMinutes(1);
  private static final Duration SPARE_COPY_TIME = Duration.ofSeconds(1);
  private static final Duration REPLICATION_TIME = Duration.ofSeconds(5);
  private static final Duration REWRITE_COPY_TIME = Duration.ofHours(1);
  private static final Duration FIRST_DEFERRAL = Duration.ofMillis(10);
  private static final Duration LONGEST_DEFERRAL = Duration.ofSeconds(1);
  private static final Duration DEFERRAL_TIME = Duration.ofHours(1);

  /** The pauses of a commit that waits for an older writer of its table. */
  static RetryBackoff newDeferrals() {
    return new RetryBackoff(FIRST_DEFERRAL, LONGEST_DEFERRAL, DEFERRAL_TIME);
  }

  AttemptOutcome publish(TableChange written, Optional<StatementRows.InMemory> answer) {
    context.replicaReporter().reportUnlisted(attemptContext);
    TableChange change = awaitReplicas(written);
    RetryBackoff deferrals = newDeferrals();
    Set<Long> awaited = new HashSet<>();
    int recopies = 0;
    Set<WorkerId> failedTargets = ConcurrentHashMap.newKeySet();
    var restarted =
        new RestartedHolders(attemptContext.attempt(), attemptContext.execution(), cancellation);
    while (true) {
      cancellation.check();
      Set<WorkerId> silent = silentHolders(change, recopies == 0);
      RestartedHolders.Confirmed answered =
          restarted.confirm(
              change.files().stream().map(file -> without(silent, file)).toList(),
              context.clusterView().topology());
      TableChange confirmed = change.withFiles(answered.files());
      switch (jobClient.commit(
          attemptContext.attempt(),
          confirmed,
          answered.incarnations(),
          finalMetrics(answer),
          // A receipt names one state of the target as both read and replaced.
          attemptContext.dependency().filter(_ -> !jobClient.wantsReceipt()))) {
        case CommitReply.Published(JobRecord job) -> {
          context.replicaReporter().awaitLateCopies(attemptContext, confirmed.files());
          return new AttemptOutcome.Recorded(
              job, answer.map(rows -> ResultRowStream.of(rows.fields(), rows.rows())));
        }
        case CommitReply.Fenced(JobRecord job) -> {
          return new AttemptOutcome.Recorded(job);
        }
        case CommitReply.Conflict(String reason) -> {
          return new AttemptOutcome.WriteConflict(reason);
        }
        case CommitReply.TooFewReplicas(List<FileId> files) -> {
          if (++recopies > MOST_RECOPIES) {
            throw new WorkersUnavailableException(
                SqlState.INSUFFICIENT_RESOURCES,
                "the output could not be kept on enough machines; try again when more workers are up");
          }
          change = copiedAgain(change, confirmed, Set.copyOf(files), silent, failedTargets);
        }
        case CommitReply.Deferred(long senior) -> {
          if (awaited.add(senior) && isOfSystem(senior)) {
            onWaitingForSystem.run();
          }
          if (!deferrals.pauseUnlessExhausted(cancellation)) {
            throw new StowageException(
                SqlState.SERIALIZATION_FAILURE,
                "job %d is still changing the same table; send this one again when it has ended"
                    .formatted(senior));
          }
        }
      }
    }
  }

  private boolean isOfSystem(long job) {
    return context
        .catalog()
        .call(new CatalogQuery.ReadJob(job))
        .filter(found -> found.submission().principal().equals(UserIdentity.SYSTEM))
        .isPresent();
  }

  private Set<WorkerId> silentHolders(TableChange change, boolean impatient) {
    return new HolderCheck(
            attemptContext.execution(), context.clusterView().topology(), cancellation)
        .silentAmongReplaceable(change.files(), impatient);
  }

  private static DataFile without(Set<WorkerId> workers, DataFile file) {
    return file.heldBy(
        file.holders().stream().filter(holder -> !workers.contains(holder)).toList());
  }

  private JobMetrics finalMetrics(Optional<StatementRows.InMemory> answer) {
    long bytes =
        answer.stream()
            .flatMap(
                rows -> RowPageCodec.encode(rows.fields(), rows.rows(), ResultRowFormat.VALUES))
            .mapToLong(page -> page.values().size())
            .sum();
    return metrics.total(metrics.total().outputRows(), bytes);
  }

  /**
   * Most outputs are published as soon as they have two replicas. A compaction or a change of
   * layout or of a type waits for all of them, because the files that it replaces have all theirs.
   * A replicated table waits a little, so that the next job finds it on every worker.
   */
  private TableChange awaitReplicas(TableChange change) {
    if (needsAllReplicas(change)) {
      return awaitAllReplicas(change, REWRITE_COPY_TIME);
    }
    boolean replicated =
        change
            .targetLayout()
            .filter(layout -> layout.partitioning() instanceof TablePartitioning.Replicated)
            .isPresent();
    return replicated ? awaitAllReplicas(change, REPLICATION_TIME) : change;
  }

  private static boolean needsAllReplicas(TableChange change) {
    return change instanceof TableChange.Compact
        || change instanceof TableChange.Rewrite
        || change instanceof TableChange.ConvertFields;
  }

  private TableChange awaitAllReplicas(TableChange change, Duration timeout) {
    Map<FileId, DataFile> copied = new HashMap<>();
    cancellation
        .await(attemptContext.execution().finishCopies(), List.of(), timeout)
        .forEach(file -> copied.put(file.id(), file));
    return change.withFiles(
        change.files().stream()
            .map(file -> file.heldBy(copied.getOrDefault(file.id(), file).holders()))
            .toList());
  }

  private TableChange copiedAgain(
      TableChange change,
      TableChange confirmed,
      Set<FileId> unsafe,
      Set<WorkerId> silent,
      Set<WorkerId> failedTargets) {
    ClusterTopology topology = context.clusterView().refresh();
    Map<FileId, List<WorkerId>> confirmedHolders =
        confirmed.files().stream().collect(Collectors.toMap(DataFile::id, DataFile::holders));
    List<CompletableFuture<DataFile>> files =
        change.files().stream()
            .map(
                file ->
                    unsafe.contains(file.id())
                        ? copy(
                                file,
                                confirmedHolders.getOrDefault(file.id(), List.of()),
                                topology,
                                silent,
                                failedTargets,
                                needsAllReplicas(change))
                            .completeOnTimeout(file, COPY_TIME.toMillis(), TimeUnit.MILLISECONDS)
                        : CompletableFuture.completedFuture(file))
            .toList();
    return change.withFiles(
        IntStream.range(0, files.size())
            .mapToObj(i -> cancellation.await(files.get(i), change.files().get(i), COPY_TIME))
            .toList());
  }

  /**
   * Brings a file back to its full number of replicas.
   *
   * @param confirmed those of its holders that the commit had listed
   * @param failedTargets the workers that have taken no copy, which are asked last. It is added to.
   * @param needsAll if not, a slow copy is left to the repair once the file is safe without it
   */
  private CompletableFuture<DataFile> copy(
      DataFile file,
      List<WorkerId> confirmed,
      ClusterTopology topology,
      Set<WorkerId> silent,
      Set<WorkerId> failedTargets,
      boolean needsAll) {
    Predicate<WorkerId> isTrusted =
        id ->
            !silent.contains(id)
                && topology.serves(id)
                && !attemptContext.execution().clusterLoad().isSilent(id);

    List<WorkerId> sound = confirmed.stream().filter(isTrusted).toList();
    WorkerId source =
        Stream.concat(sound.stream(), file.holders().stream().filter(topology::serves))
            .findFirst()
            .orElseThrow(
                () ->
                    new WorkersUnavailableException(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "every worker that had written file %s is down; try again"
                            .formatted(file.id())));
    int missing = Math.max(1, Copyset.COPIES - sound.size());
    List<WorkerId> untried =
        topology.spares(
            sound,
            missing,
            isTrusted.and(
                id ->
                    !failedTargets.contains(id)
                        && !attemptContext.execution().clusterLoad().isLagging(id)));
    List<WorkerId> targets =
        untried.isEmpty() ? topology.spares(sound, missing, isTrusted) : untried;

    Set<WorkerId> reached = ConcurrentHashMap.newKeySet();
    Function<List<WorkerId>, List<WorkerId>> withReached =
        holders ->
            Stream.concat(holders.stream(), targets.stream().filter(reached::contains))
                .distinct()
                .toList();
    CompletableFuture<Boolean> settled = new CompletableFuture<>();
    List<CompletableFuture<Void>> copies = new ArrayList<>();
    for (WorkerId target : targets) {
      copies.add(
          attemptContext
              .execution()
              .copy(file, source, target)
              .thenAccept(
                  copied -> {
                    (copied ? reached : failedTargets).add(target);
                    int machines = topology.liveMachines(withReached.apply(sound)).size();
                    if (copied && !needsAll && machines >= Copyset.SAFE_COPIES) {
                      var _ =
                          settled.completeOnTimeout(
                              true, SPARE_COPY_TIME.toMillis(), TimeUnit.MILLISECONDS);
                    }
                  }));
    }
    FutureCombinators.forward(FutureCombinators.allOf(copies).thenApply(_ -> true), settled);
    return settled.thenApply(_ -> file.heldBy(withReached.apply(file.holders())));
  }
}
