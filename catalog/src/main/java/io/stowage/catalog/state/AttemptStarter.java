package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.audit.AuditRecorder;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.UnlistedFiles;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.NamespaceReader;
import io.stowage.catalog.schema.PastTableReader;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.ManifestPager;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Applies Begin: verifies what a plan assumes, pins its inputs and fences the job's older attempt.
 */
final class AttemptStarter {
  private final CatalogSequence sequence;
  private final NodeRegistry nodes;
  private final ObjectDirectory directory;
  private final TableMetadataStore tables;
  private final JobRecordStore jobStore;
  private final AccessControl accessControl;
  private final WorkspaceRegistry workspaces;
  private final AuditRecorder audit;
  private final AttemptRegistry attempts;

  AttemptStarter(CatalogStores stores, AttemptRegistry attempts) {
    sequence = stores.sequence();
    nodes = stores.nodes();
    directory = stores.directory();
    tables = stores.tables();
    jobStore = stores.jobStore();
    accessControl = stores.accessControl();
    workspaces = stores.workspaces();
    audit = stores.audit();
    this.attempts = attempts;
  }

  BeginReply begin(JobCatalogCommand.Begin command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    Optional<JobAttempt> live = job.liveAttempt();
    if (job.ended()
        || !job.owner().equals(command.owner())
        || live.filter(attempt -> attempt.turn() > command.turn()).isPresent()) {
      return new BeginReply.Superseded(job);
    }
    if (live.isPresent() && live.get().turn() == command.turn()) {
      return begun(job, live.get(), command.readWriteSet());
    }
    var _ = accessControl.requireUser(job.submission().principal());
    JobReadWriteSet readWriteSet = command.readWriteSet();
    Namespace names = workspaces.namespaceOf(job.submission());
    List<String> stale = staleObjects(readWriteSet, names, job.submission().principal());
    if (!stale.isEmpty()) {
      return new BeginReply.Stale(stale);
    }
    Optional<JobRecord> rewriter =
        readWriteSet.target().flatMap(table -> holderOf(table, names, now));
    if (rewriter.isPresent()) {
      return new BeginReply.Deferred(rewriter.get().id());
    }
    names.requireReserveToChange(readWriteSet.target().stream().toList());
    Optional<String> target = readWriteSet.target().map(names::scopedNameForChange);
    if (target.isPresent()) {
      nodes.fixPlacement();
    }
    List<JobAttempt.PinnedInput> inputs =
        readWriteSet.assumptions().stream()
            .map(TableVersionAssumption::table)
            .distinct()
            .map(name -> inputFor(name, names, job.submission().principal()))
            .toList();
    JobAttempt attempt =
        new JobAttempt(
            sequence.next(),
            command.owner(),
            command.turn(),
            now.millis(),
            target,
            inputs,
            readWriteSet.purpose());
    attempts.open(attempt);
    live.ifPresent(attempts::close);
    JobRecord running =
        job.throughViews(viewOwners(readWriteSet, names, job), readWriteSet.filtersHiddenRows())
            .running(attempt);
    jobStore.update(new ReceiptWriter(names).begun(running, readWriteSet));
    audit.noteBegun(running, readWriteSet, names, now);
    return begun(job, attempt, readWriteSet);
  }

  /** If one of them loses a role, the job's open result ends. */
  private List<String> viewOwners(JobReadWriteSet plan, Namespace names, JobRecord job) {
    if (plan.views().isEmpty() || nodes.clusterVersion() < SoftwareRelease.ROLES_VERSION) {
      return List.of();
    }
    return plan.views().keySet().stream()
        .filter(view -> !view.endsWith(ObjectNames.FUNCTION_MARK))
        .map(view -> accessControl.ownerOf(names.keyOf(view)))
        .filter(owner -> !owner.equals(job.submission().user()))
        .distinct()
        .sorted()
        .toList();
  }

  /** The job whose {@code WriterHold} keeps the session's transaction from changing a table. */
  private Optional<JobRecord> holderOf(String table, Namespace names, CatalogTime now) {
    if (names.transaction().filter(own -> !own.names().contains(table)).isEmpty()) {
      return Optional.empty();
    }
    return jobStore.unfinished().stream()
        .filter(
            other ->
                other
                    .liveAttempt()
                    .filter(it -> it.holdsTransactions(now.millis()))
                    .flatMap(JobAttempt::target)
                    .equals(Optional.of(table)))
        .findFirst();
  }

  private JobAttempt.PinnedInput inputFor(String name, Namespace names, UserIdentity user) {
    Optional<TableVersion> past = pastVersion(name, names, user);
    if (past.isPresent()) {
      tables.offerForPinning(past.get().withEmptyLayouts(List.of()));
      return new JobAttempt.PinnedInput(name, past.get().table().dataVersion(), ObjectIds.NONE);
    }
    return new JobAttempt.PinnedInput(
        names.scopedNameOf(name),
        tables.table(names.keyOf(name)).orElseThrow().dataVersion(),
        names.idOf(name));
  }

  private static Optional<TableVersion> pastVersion(
      String name, Namespace names, UserIdentity user) {
    return PastTableName.parse(name).flatMap(new PastTableReader(names.objects(), user)::find);
  }

  /** The tables and views that are not as the plan assumes, or no longer the user's to read. */
  private List<String> staleObjects(JobReadWriteSet plan, Namespace names, UserIdentity user) {
    List<String> conflicting =
        Stream.concat(
                plan.assumptions().stream().map(TableVersionAssumption::table),
                plan.target().stream())
            .filter(table -> names.conflictOver(table).isPresent())
            .toList();
    if (!conflicting.isEmpty()) {
      // Planning again reports the conflict.
      return conflicting;
    }
    NamespaceReader reader = new NamespaceReader(names);
    Stream<String> staleTables =
        plan.assumptions().stream()
            .filter(
                assumption -> {
                  if (PastTableName.isOne(assumption.table())) {
                    return pastVersion(assumption.table(), names, user)
                        .map(TableVersion::table)
                        .filter(assumption::holdsFor)
                        .isEmpty();
                  }
                  Optional<Table> table = tables.table(names.keyForReading(assumption.table()));
                  return table.filter(assumption::holdsFor).isEmpty()
                      || !(reader.mayPin(user, assumption.table(), plan)
                          || mayCheckKeys(
                              user,
                              names.keyOf(assumption.table()),
                              plan.target().map(names::keyOf)));
                })
            .map(TableVersionAssumption::table);
    return Stream.concat(staleTables, reader.staleViews(user, plan.views())).distinct().toList();
  }

  /** An INSERT reads the keys of its target, even for a user who may not read its rows. */
  private boolean mayCheckKeys(UserIdentity user, String key, Optional<String> target) {
    return target
            .filter(key::equals)
            .flatMap(tables::table)
            .filter(table -> !table.declaredKeys().isEmpty())
            .isPresent()
        && accessControl.allows(user, RequiredPrivilege.of(key, Privilege.INSERT));
  }

  private BeginReply begun(JobRecord job, JobAttempt attempt, JobReadWriteSet readWriteSet) {
    Map<String, TableManifest> inputs = new TreeMap<>();
    Map<String, UnlistedFiles> unlisted = new TreeMap<>();
    ManifestPager pager = ManifestPager.forOneReply();
    for (JobAttempt.PinnedInput input : attempt.inputs()) {
      String table = StorageKeys.nameOf(input.table());
      ManifestPager.Opening opening =
          tables.openPinned(
              input.key(),
              table,
              attempt.number(),
              layout -> readWriteSet.readsLayout(table, layout),
              pager);
      inputs.put(table, opening.manifest());
      opening.unlisted().ifPresent(files -> unlisted.put(table, files));
    }

    return new BeginReply.Begun(
        attempt.number(),
        inputs,
        attempt.target().map(directory::keyOf).flatMap(tables::table),
        nodes.version(),
        accessControl.requireLogin(job.submission().principal()).limit(UserLimit.MAX_TEMP_BYTES),
        unlisted);
  }
}
