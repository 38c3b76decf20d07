package io.stowage.catalog.replay;

import com.google.protobuf.ByteString;
import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.NameMeaning;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Job keys as the logs of cluster versions 4 and 5 used them. The catalog compared the sendings of
 * a key, and they raced until COMMIT. One that was overtaken kept only its temporary tables.
 */
public record VersionFiveKeys(WorkspaceRegistry workspaces, Jobs jobs) {
  /** What this needs of the catalog's jobs. */
  public interface Jobs {
    Optional<KeyHolder> holderOf(UserIdentity user, String key, CatalogTime now);

    /** Shows the transaction's writes as rolled back, but for those to temporary tables. */
    void discardLastingWrites(long transaction);
  }

  /** Whether a release before cluster version 6 sent this, under a key. */
  public static boolean appliesTo(JobSubmission submission) {
    return submission.key().isPresent() && !submission.fingerprint().isCurrent();
  }

  /** Throws if the key's job is not repeated by this submission. */
  public Optional<KeyHolder> holderOf(JobSubmission later, CatalogTime now) {
    Optional<KeyHolder> holder = jobs.holderOf(later.principal(), later.key().orElseThrow(), now);
    holder.ifPresent(first -> requireRepeat(first, later));
    return holder;
  }

  public boolean watch(JobCatalogCommand.WatchKey command, CatalogTime now) {
    ByteString key = IdempotencyKeyStore.digest(command.user().since(), command.key());
    boolean isOpen = workspaces.claimKey(command.transaction(), key);
    if (isOpen
        && jobs.holderOf(command.user(), command.key(), now)
            .filter(holder -> holder.job().state() == JobState.DONE)
            .isPresent()) {
      overtake(command.transaction());
    }
    return isOpen;
  }

  public void noteDone(JobSubmission job) {
    Optional<Long> own = job.transaction();
    if (appliesTo(job)) {
      workspaces.claimantsOf(IdempotencyKeyStore.digest(job).orElseThrow()).stream()
          .filter(transaction -> !own.equals(Optional.of(transaction)))
          .forEach(this::overtake);
    }
    own.filter(workspaces::isOvertaken).ifPresent(this::overtake);
  }

  private void overtake(long transaction) {
    workspaces.overtake(transaction);
    jobs.discardLastingWrites(transaction);
  }

  private void requireRepeat(KeyHolder holder, JobSubmission submission) {
    SubmissionFingerprint first = holder.sent();
    SubmissionFingerprint later = submission.fingerprint();
    boolean bothHaveContext = first.context().isPresent() && later.context().isPresent();
    boolean hasSameData =
        first.data().isEmpty()
            || first.data().equals(later.data())
            || (!bothHaveContext
                && first
                    .dataByValues()
                    .or(first::data)
                    .equals(later.dataByValues().or(later::data)));
    boolean hasSameTypes =
        first.declaredPositions() != later.declaredPositions()
            || first.declaredTypes() == later.declaredTypes();
    boolean hasSameContext =
        first.context().equals(later.context())
            && (!(first.viewReadsPath() || later.viewReadsPath())
                || first.searchPaths() == later.searchPaths())
            && (holder.job().failure().isPresent() || meansSameObjects(holder, submission));
    if (!(first.statement().equals(later.statement())
        && hasSameData
        && hasSameTypes
        && (!bothHaveContext || hasSameContext))) {
      throw new StowageException(SqlState.INVALID_PARAMETER_VALUE, "the key has another job");
    }
  }

  private boolean meansSameObjects(KeyHolder holder, JobSubmission submission) {
    List<NameMeaning> first = holder.sent().names();
    List<NameMeaning> later = submission.fingerprint().names();
    JobSubmission earlier = holder.job().submission();
    // A job that has left the history has no coordinator, and counted as one of this session.
    boolean isSameSession =
        earlier.coordinator().name().isEmpty()
            || earlier.temporaryTables() == submission.temporaryTables();
    Predicate<String> exists =
        workspaces.namespaceOf(new SessionScope(submission.temporaryTables(), 0))::has;
    return first.equals(later)
        || Stream.concat(first.stream(), later.stream())
            .noneMatch(
                name ->
                    name.use() == NameMeaning.Use.TOO_MANY
                        || isDisplaced(
                            among(name, first), among(name, later), isSameSession, exists));
  }

  private static NameMeaning among(NameMeaning name, List<NameMeaning> others) {
    return others.stream()
        .filter(
            other ->
                other.path() == name.path()
                    && other.name().equals(name.name())
                    && other.use() == name.use())
        .findFirst()
        .orElseGet(
            () -> new NameMeaning(name.path(), name.name(), name.use(), ObjectNames.PUBLIC_SCHEMA));
  }

  private static boolean isDisplaced(
      NameMeaning then, NameMeaning now, boolean isSameSession, Predicate<String> exists) {
    boolean isOutOfSight = ObjectNames.isTemporary(then.object()) && !isSameSession;
    boolean stands = isOutOfSight ? then.use() != NameMeaning.Use.READ : exists.test(then.object());
    return !then.equals(now)
        && stands
        && (then.use() == NameMeaning.Use.CREATE || exists.test(now.object()));
  }
}
