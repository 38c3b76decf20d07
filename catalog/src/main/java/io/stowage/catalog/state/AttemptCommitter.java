package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.audit.AuditRecorder;
import io.stowage.catalog.audit.LostAuditFiles;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.night.NightRecorder;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.MaterializedViewInputs;
import io.stowage.catalog.schema.NamespaceEditor;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.schema.TableHistory;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.CommitConflictDetector;
import io.stowage.catalog.table.ReplacementCopies;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Applies Commit: checks an attempt's change, publishes it and ends the job. */
final class AttemptCommitter {
  private final CatalogSequence sequence;
  private final NodeRegistry nodes;
  private final ObjectDirectory directory;
  private final TableMetadataStore tables;
  private final JobRecordStore jobStore;
  private final AccessControl accessControl;
  private final WorkspaceRegistry workspaces;
  private final AuditRecorder audit;
  private final JobEnder ender;
  private final UserQuotaChecker quotas;
  private final NightRecorder nights;

  AttemptCommitter(CatalogStores stores, JobEnder ender) {
    sequence = stores.sequence();
    nodes = stores.nodes();
    directory = stores.directory();
    tables = stores.tables();
    jobStore = stores.jobStore();
    accessControl = stores.accessControl();
    workspaces = stores.workspaces();
    audit = stores.audit();
    this.ender = ender;
    quotas = stores.quotas();
    nights = stores.nights();
  }

  CommitReply commit(JobCatalogCommand.Commit command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    Optional<JobAttempt> named =
        job.attempt().filter(latest -> latest.number() == command.attempt());
    if (named.isPresent() && job.state() == JobState.DONE) {
      return new CommitReply.Published(job);
    }
    if (named.isEmpty() || job.liveAttempt().isEmpty()) {
      return new CommitReply.Fenced(job);
    }
    JobAttempt attempt = named.get();
    if (attempt.target().isEmpty()
        || command.change().files().stream()
            .anyMatch(file -> file.id().attempt() != attempt.number())) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "job %d commits without a target, or with the files of another attempt"
              .formatted(job.id()));
    }
    String scopedName = attempt.target().get();
    String name = StorageKeys.nameOf(scopedName);
    String target = directory.keyOf(scopedName);
    var editor =
        new NamespaceEditor(workspaces.namespaceOf(job.submission()), job.submission().principal());
    editor.names().requireOpenTransaction();
    if (job.submission().transaction().filter(workspaces::isOvertaken).isPresent()
        && !editor.names().scopedNameOf(name).equals(scopedName)) {
      return new CommitReply.Conflict("another sending of the transaction was committed");
    }
    var detector =
        new CommitConflictDetector(
            tables, attempt, target, nodes.clusterVersion(), command.dependency());
    Optional<String> conflict = detector.conflict(command.change());
    if (conflict.isPresent()) {
      return new CommitReply.Conflict(conflict.get());
    }
    if (new MaterializedViewInputs(editor.names()).haveChanged(attempt, command.change())) {
      return new CommitReply.Conflict("an input of \"%s\" was replaced or altered".formatted(name));
    }
    if (!accessControl.mayChange(job.submission().principal(), target, command.change())) {
      return new CommitReply.Conflict("the right to change table \"%s\" was lost".formatted(name));
    }
    if (command.change().isPatch() && !mayPatch(job, target)) {
      return new CommitReply.Conflict("table \"%s\" can no longer be patched".formatted(name));
    }
    if (regroupsByAppend(target, command.change())) {
      if (tables.table(target).orElseThrow().statistics().files() > 0) {
        return new CommitReply.Conflict("table \"%s\" is no longer empty".formatted(name));
      }
      if (!editor.names().mayRegroupByAppend(name)) {
        return new CommitReply.Conflict("a transaction has changed table \"%s\"".formatted(name));
      }
    }
    requireNoTransactionOver(name, job, command.change());
    Runnable updateDependents = editor.prepareFor(name, command.change());
    quotas.requireRoom(job.submission().principal().currentName(), target, command.change());
    Optional<JobRecord> awaited =
        jobStore.unfinished().stream()
            .filter(other -> mustWaitFor(other, job, attempt, now))
            .findFirst();
    if (awaited.isPresent() && attempt.hold().isPresent()) {
      throw new StowageException(
          SqlState.OBJECT_IN_USE,
          "job %d is still changing table \"%s\", so it will be split later"
              .formatted(awaited.get().id(), name));
    }
    // The awaited job may be a suspect that waits for this one to end.
    if (awaited.isPresent() && !job.crashHistory().isolated()) {
      return new CommitReply.Deferred(awaited.get().id());
    }
    TableChange change =
        name.equals(Privilege.AUDIT) && command.change() instanceof TableChange.Truncate
            ? LostAuditFiles.removalFrom(
                tables.manifest(target).orElseThrow(), nodes.topology(), nodes.emptied())
            : detector
                .rebased(command.change())
                .withFiles(
                    command.change().files().stream()
                        .map(file -> withValidReceipts(file, command))
                        .toList());
    long required = requiredMachines(job, target, change);
    List<FileId> unsafe =
        change.files().stream()
            .filter(file -> machines(file.holders()) < required)
            .map(DataFile::id)
            .toList();
    if (!unsafe.isEmpty()) {
      return new CommitReply.TooFewReplicas(unsafe);
    }
    long version = sequence.last() + 1;
    Optional<TableVersionSet> next =
        tables.nextVersions().withChange(target, attempt.number(), change, version);
    next.ifPresent(
        versions ->
            workspaces
                .memory()
                .requireRoomFor(
                    job.submission().principal().currentName(), target, change, versions));
    JobRecord receipted = new ReceiptWriter(editor.names()).committing(job, name, change);
    Runnable noteInAudit = audit.prepareForCommit(job, name, change, version, editor.names(), now);
    nights.beforeChange(receipted, name, change);
    var _ = sequence.next();
    nodes.fixPlacement();
    String key = editor.names().objects().keyForStoring(scopedName);
    TableHistory history = editor.names().objects().history();
    history.beforeChange(key);
    if (change instanceof TableChange.Drop) {
      history.beforeDrop(key);
    }
    if (change instanceof TableChange.Rewrite) {
      history.noteRewrite(key, !job.submission().principal().equals(UserIdentity.SYSTEM));
    }
    accessControl
        .editor()
        .recordChange(job.submission().principal().currentName(), key, command.change());
    Optional<Table> before = tables.table(key);
    next.ifPresentOrElse(versions -> tables.publishChange(key, versions), () -> tables.drop(key));
    if (change instanceof TableChange.Rewrite && isUnobtrusive(job)) {
      tables
          .derivedData()
          .carryStoredJoinsOver(
              before.orElseThrow(), tables.table(key).orElseThrow(), sequence::next);
    }
    updateDependents.run();
    noteInAudit.run();
    if (next.isPresent() && nodes.clusterVersion() >= SoftwareRelease.STRICT_RIGHTS_VERSION) {
      accessControl
          .bounds()
          .recordBounds(
              job.submission().principal().currentName(),
              key,
              change,
              tables.table(key).orElseThrow(),
              attempt.purpose() == JobPurpose.BORROWING_BOUNDS);
    }
    if (next.isPresent()
        && nodes.clusterVersion() >= SoftwareRelease.CATALOG_ERASURE_VERSION
        && next.get().goals().leavesErasedBounds(change, tables.table(key).orElseThrow())) {
      accessControl.bounds().hideBounds(key);
    }
    return new CommitReply.Published(
        ender.end(receipted, JobState.DONE, Optional.empty(), command.metrics(), now));
  }

  /**
   * Whether a commit is deferred for another job that writes the same table. A compaction waits for
   * any job that it could force to start again. Every job waits for an older, ordinary job that has
   * had to start again already, and for a {@code WriterHold}.
   */
  private boolean mustWaitFor(JobRecord other, JobRecord job, JobAttempt attempt, CatalogTime now) {
    return other
        .liveAttempt()
        .filter(rival -> rival.target().equals(attempt.target()))
        .filter(
            rival ->
                (attempt.purpose() == JobPurpose.COMPACTION
                        && rival.purpose() != JobPurpose.COMPACTION
                        && rival.readsTarget())
                    || goesBefore(other, job.id())
                    || (other.id() != job.id()
                        && rival.holdsCommits(now.millis())
                        && !goesBefore(job, other.id())))
        .isPresent();
  }

  /** See {@link SoftwareRelease#UNOBTRUSIVE_REWRITES_VERSION}. */
  private boolean isUnobtrusive(JobRecord job) {
    return job.submission().principal().equals(UserIdentity.SYSTEM)
        && nodes.clusterVersion() >= SoftwareRelease.UNOBTRUSIVE_REWRITES_VERSION;
  }

  private boolean goesBefore(JobRecord other, long job) {
    return other.id() < job
        && !isUnobtrusive(other)
        && other.liveAttempt().filter(it -> it.turn() > 0 && it.purpose().isForUser()).isPresent();
  }

  /**
   * A COMMIT likewise waits for such a job, if it would make that start yet again. It is as old as
   * its transaction's last write, so later jobs cannot keep it waiting. Before cluster version 5
   * those writes are not recorded, and it waits for nobody.
   */
  Optional<JobRecord> awaitedBy(TransactionCommitter committer, JobSubmission commit) {
    long lastWrite = commit.transaction().map(jobStore.privateWrites()::lastJobOf).orElse(0L);
    return jobStore.unfinished().stream()
        .filter(other -> goesBefore(other, lastWrite))
        .filter(
            other ->
                other
                    .liveAttempt()
                    .filter(JobAttempt::readsTarget)
                    .flatMap(JobAttempt::target)
                    .filter(committer::replaces)
                    .isPresent())
        .findFirst();
  }

  /**
   * A job is done only with two copies of its whole output, and a claimed name has its own checks.
   */
  private boolean mayPatch(JobRecord job, String key) {
    return accessControl
            .claims()
            .claimantAgainst(job.submission().principal().currentName(), key)
            .isEmpty()
        && tables.manifest(key).orElseThrow().files().stream()
            .allMatch(
                file ->
                    machines(
                            file.readers().stream()
                                .filter(
                                    holder ->
                                        nodes
                                            .find(holder)
                                            .filter(RegisteredWorker::serves)
                                            .isPresent())
                                .toList())
                        >= Copyset.SAFE_COPIES);
  }

  /** One that chooses range bounds alters the table in any case, and does not count. */
  private boolean regroupsByAppend(String key, TableChange change) {
    return change instanceof TableChange.Append append
        && tables
            .table(key)
            .flatMap(table -> table.layout().slices())
            .filter(before -> !before.isOpen())
            .flatMap(
                before ->
                    append.layout().slices().filter(after -> !after.group().equals(before.group())))
            .isPresent();
  }

  /** A split would fail such a transaction. The system's own can be tried again later instead. */
  private void requireNoTransactionOver(String table, JobRecord job, TableChange change) {
    // A mend must be able to tell the files that have been appended since it began.
    if (change instanceof TableChange.Compact
        && job.submission().principal().equals(UserIdentity.SYSTEM)
        && workspaces.isBeingMended(table)) {
      throw new StowageException(
          SqlState.OBJECT_IN_USE,
          "a night is mending table \"%s\", so it will be compacted later".formatted(table));
    }
    if (change instanceof TableChange.Rewrite
        && job.submission().principal().equals(UserIdentity.SYSTEM)
        && nodes.clusterVersion() >= SoftwareRelease.COMMIT_CONFLICTS_VERSION
        && workspaces.isDrafted(table)) {
      throw new StowageException(
          SqlState.OBJECT_IN_USE,
          "an open transaction has changed table \"%s\", so it will be split later"
              .formatted(table));
    }
  }

  private DataFile withValidReceipts(DataFile file, JobCatalogCommand.Commit commit) {
    return file.heldBy(
        file.holders().stream()
            .distinct()
            .filter(
                holder ->
                    nodes.find(holder).filter(worker -> isValidHolder(worker, commit)).isPresent())
            .toList());
  }

  private static boolean isValidHolder(RegisteredWorker worker, JobCatalogCommand.Commit commit) {
    return worker.serves()
        && (worker.incarnation() < commit.attempt()
            || commit.newcomers().getOrDefault(worker.id(), 0L) == worker.incarnation());
  }

  /**
   * A change that only stores the same rows anew must not leave them on fewer machines. A user's
   * change of layout does not wait for absent machines, as no other job of a user does.
   */
  private int requiredMachines(JobRecord job, String target, TableChange change) {
    var copies = new ReplacementCopies(nodes.topology());
    int needed =
        holdersOfRewrittenFiles(target, change)
            .distinct()
            .mapToInt(copies::neededFor)
            .max()
            .orElse(Copyset.SAFE_COPIES);
    return !(change instanceof TableChange.Compact)
            && !job.submission().principal().equals(UserIdentity.SYSTEM)
        ? Math.clamp(copies.possible(), Copyset.SAFE_COPIES, needed)
        : needed;
  }

  private Stream<List<WorkerId>> holdersOfRewrittenFiles(String target, TableChange change) {
    if (change instanceof TableChange.Compact compact && compact.secondLayout().isEmpty()) {
      return compact.replaced().stream().map(file -> tables.replicas().holders(file).orElseThrow());
    }
    if ((change instanceof TableChange.Rewrite || change instanceof TableChange.ConvertFields)
        && nodes.clusterVersion() >= SoftwareRelease.REWRITES_KEEP_COPIES_VERSION) {
      Set<FileId> kept =
          change instanceof TableChange.Rewrite rewrite ? Set.copyOf(rewrite.kept()) : Set.of();
      return tables.manifest(target).orElseThrow().files().stream()
          .filter(file -> !kept.contains(file.id()))
          .map(DataFile::holders);
    }
    return Stream.empty();
  }

  private long machines(List<WorkerId> holders) {
    return holders.stream().map(holder -> nodes.worker(holder).spec().machine()).distinct().count();
  }
}
