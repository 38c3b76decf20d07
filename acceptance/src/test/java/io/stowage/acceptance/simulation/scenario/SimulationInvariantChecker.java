package io.stowage.acceptance.simulation.scenario;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.stowage.acceptance.simulation.catalog.SimulatedCatalogGroup;
import io.stowage.acceptance.simulation.machine.SimulatedDisk;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.WorkerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks each decision of the catalog, and each deletion of a file, against what is really on the
 * simulated disks.
 */
final class SimulationInvariantChecker implements SimulatedCatalogGroup.CommandObserver {
  private final SimulationEventLoop simulation;
  private final SimulatedCluster cluster;
  private final SecondLayoutObserver layouts;

  /** By job: the attempt that was begun last, and the attempt that was published. */
  private final Map<Long, Long> begun = new HashMap<>();

  private final Map<Long, Long> published = new HashMap<>();
  private final Map<String, Long> jobOfKey = new HashMap<>();

  /** By job, the files that it may still read or publish. */
  private final Map<Long, List<DataFile>> pinned = new HashMap<>();

  private List<DataFile> backedUp = List.of();

  /** The kept versions as of the last command. */
  private Supplier<List<TableManifest>> kept = List::of;

  SimulationInvariantChecker(SimulationEventLoop simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.layouts = new SecondLayoutObserver(simulation, cluster.catalog);
    cluster.catalog.observe(this);
    cluster.hosts.forEach(host -> host.disk().onDelete(name -> deleting(host, name)));
  }

  @Override
  public void applied(CatalogCommand<?> command, Object reply) {
    simulation.note(() -> CatalogCommandSummary.of(command, reply));
    kept = Suppliers.memoize(() -> keptManifests().toList());
    checkNoFallback(command);
    switch (command) {
      case JobCatalogCommand.Submit submit when reply instanceof SubmitReply.Recorded recorded -> {
        checkKey(recorded.job());
        recorded
            .beginReply()
            .ifPresent(
                beginReply ->
                    began(recorded.job().id(), submit.readWriteSet().orElseThrow(), beginReply));
      }
      case JobCatalogCommand.RunSchemaCommand run -> ran(run, (SubmitReply) reply);
      case JobCatalogCommand.NewJobBatch(List<JobCatalogCommand.NewJob> arrivals) -> {
        for (int i = 0; i < arrivals.size(); i++) {
          JobCatalogCommand.NewJob newJob = arrivals.get(i);
          ((Optional<?>) ((List<?>) reply).get(i)).ifPresent(own -> applied(newJob, own));
        }
      }
      case JobCatalogCommand.Begin begin ->
          began(begin.job(), begin.readWriteSet(), (BeginReply) reply);
      case JobCatalogCommand.Commit commit when reply instanceof CommitReply.Published _ ->
          published(commit);
      case JobCatalogCommand.Commit commit -> {
        simulation.count("commit answered with " + reply.getClass().getSimpleName());
        if (reply instanceof CommitReply.Conflict) {
          layouts.conflicted(commit.change());
        }
      }
      case JobCatalogCommand.Finish finish -> layouts.finished(finish.job());
      case ReplicaCatalogCommand.PinBackup _ when reply.equals(1) ->
          backedUp = tableManifests().flatMap(TableManifest::allFiles).toList();
      case JobCatalogCommand.TakeOver _ ->
          ((List<?>) reply).forEach(job -> tookOver((JobRecord) job));
      case ReplicaCatalogCommand.AddReplicas _, MembershipCatalogCommand.ReportInventory _ ->
          currentFiles().forEach(this::checkHolders);
      default -> {}
    }
  }

  /**
   * Describes something that has not yet healed after the faults have ended, if there is anything.
   */
  Optional<String> remainingProblem() {
    List<JobRecord> unfinished =
        cluster.catalog.peek(
            new CatalogQuery.ListJobs(
                JobFilter.inStates(JobState.QUEUED, JobState.RUNNING),
                false,
                true,
                CatalogQuery.MAX_PAGE));
    if (!unfinished.isEmpty()) {
      return Optional.of("a job never ended: " + unfinished.getFirst());
    }
    if (!cluster.catalog.allMembersVote()) {
      return Optional.of("a catalog member never rejoined");
    }
    if (!cluster.coordinators.stream()
        .map(cluster::coordinator)
        .allMatch(SimulatedCluster.CoordinatorProcess::isUp)) {
      return Optional.of("a coordinator never came back");
    }
    ClusterTopology topology = cluster.catalog.peek(new CatalogQuery.ReadTopology(0)).orElseThrow();
    List<DataFile> files = currentFiles();
    return Stream.concat(
            cluster.hosts.stream()
                .flatMap(host -> remainingProblem(host, topology, files).stream()),
            currentManifests()
                .flatMap(
                    manifest ->
                        Stream.concat(
                            missingReplicas(manifest, topology),
                            missingDeletionVectors(manifest, topology))))
        .findFirst();
  }

  private Optional<String> remainingProblem(
      SimulatedCluster.WorkerHost host, ClusterTopology topology, List<DataFile> files) {
    if (cluster.worker(host).isPresent() != topology.serves(host.id())) {
      return Optional.of("the catalog is wrong about whether a worker is up: " + host.id());
    }
    if (!topology.serves(host.id())) {
      return Optional.empty();
    }
    List<DataFile> own = files.stream().filter(file -> file.holders().contains(host.id())).toList();
    List<String> names =
        own.stream().map(SimulationInvariantChecker::nameOf).sorted().distinct().toList();
    if (!names.equals(host.disk().names())) {
      return Optional.of(
          "a disk has garbage, or lacks a file: %s has %s in place of %s"
              .formatted(host.id(), host.disk().names(), names));
    }
    if (topology.worker(host.id()).orElseThrow().leaving() && !own.isEmpty()) {
      return Optional.of("a drained worker was never emptied: " + host.id() + names);
    }
    return own.stream()
        .filter(
            file ->
                Hashing.crc32c().hashBytes(host.disk().read(nameOf(file))).asInt()
                    != file.checksum())
        .map(file -> "a damaged copy was never replaced: " + file.id() + " on " + host.id())
        .findFirst();
  }

  /** A table's own files must have three replicas, and those of its second layouts two. */
  private static Stream<String> missingReplicas(TableManifest manifest, ClusterTopology topology) {
    Set<DataFile> own =
        manifest.files().stream().flatMap(DataFile::storedFiles).collect(Collectors.toSet());
    return manifest
        .allFiles()
        .filter(
            file ->
                topology.liveMachines(file.holders()).size()
                    < (own.contains(file) ? Copyset.COPIES : Copyset.SAFE_COPIES))
        .map(file -> "a file never got all its replicas: " + file.id() + file.holders());
  }

  private static Stream<String> missingDeletionVectors(
      TableManifest manifest, ClusterTopology topology) {
    return manifest.files().stream()
        .filter(
            file ->
                !file.readers()
                    .containsAll(file.holders().stream().filter(topology::serves).toList()))
        .map(file -> "a holder of a file never got its deletion vector: " + file);
  }

  /** Every file of the tables and of the latest backup must be on the disks of two machines. */
  void checkAnyMachineMayBeLost() {
    for (DataFile file : Stream.concat(currentFiles().stream(), backedUp.stream()).toList()) {
      simulation.check(
          machines(disk -> disk.has(nameOf(file))) >= Copyset.SAFE_COPIES,
          "the loss of one machine would lose a file",
          file.id());
    }
  }

  private void checkNoFallback(CatalogCommand<?> command) {
    JobMetrics metrics =
        switch (command) {
          case JobCatalogCommand.Commit commit -> commit.metrics();
          case JobCatalogCommand.Finish finish -> finish.metrics();
          case JobCatalogCommand.Abort abort -> abort.metrics();
          default -> JobMetrics.NONE;
        };
    simulation.check(
        metrics.fallback().isEmpty(), "a job fell back to the naive plan", metrics.fallback());
  }

  private void ran(JobCatalogCommand.RunSchemaCommand command, SubmitReply reply) {
    if (reply instanceof SubmitReply.Recorded recorded) {
      checkKey(recorded.job());
    }
    if (command.schemaCommand() instanceof SchemaCommand.CommitTransaction) {
      simulation.count(
          reply instanceof SubmitReply.Recorded recorded
              ? "transaction's commit " + recorded.job().state()
              : "transaction's commit answered with " + reply.getClass().getSimpleName());
    }
  }

  private void checkKey(JobRecord job) {
    job.submission()
        .key()
        .map(key -> jobOfKey.merge(key, job.id(), (first, next) -> isRefused(first) ? next : first))
        .ifPresent(
            first ->
                simulation.check(first == job.id() || isRefused(job.id()), "a key ran twice", job));
  }

  private void began(long job, JobReadWriteSet readWriteSet, BeginReply beginReply) {
    if (beginReply instanceof BeginReply.Begun unlisted) {
      BeginReply.Begun attempt = withAllFiles(unlisted);
      for (TableVersionAssumption assumed : readWriteSet.assumptions()) {
        TableManifest input = Objects.requireNonNull(attempt.inputs().get(assumed.table()));
        simulation.check(
            input.table().layoutVersion() == assumed.layoutVersion(),
            "a plan began on another layout than it relies on",
            assumed);
      }
      layouts.began(job, readWriteSet, attempt);
      begun.merge(job, attempt.attempt(), Math::max);
      pinned.put(job, attempt.inputs().values().stream().flatMap(TableManifest::allFiles).toList());
    } else if (beginReply instanceof BeginReply.Stale) {
      simulation.count("plan stale");
    }
  }

  /** No simulated table has more than a page of them. */
  private BeginReply.Begun withAllFiles(BeginReply.Begun reply) {
    Map<String, TableManifest> inputs = new TreeMap<>(reply.inputs());
    reply
        .unlisted()
        .forEach(
            (table, files) ->
                cluster
                    .catalog
                    .peek(new CatalogQuery.ReadNextManifestPage(files.first()))
                    .ifPresent(page -> inputs.put(table, page.manifest())));
    return new BeginReply.Begun(
        reply.attempt(),
        inputs,
        reply.target(),
        reply.topologyVersion(),
        reply.maxTempBytes(),
        Map.of());
  }

  private void tookOver(JobRecord job) {
    if (job.attempt().filter(attempt -> !attempt.owner().equals(job.owner())).isPresent()
        && begun.remove(job.id()) != null) {
      simulation.count("running job taken over");
    }
  }

  private void published(JobCatalogCommand.Commit commit) {
    if (published.put(commit.job(), commit.attempt()) == null) {
      simulation.count("job published");
      layouts.published(commit.job(), commit.change());
    }
    simulation.check(
        Objects.equals(begun.get(commit.job()), commit.attempt()),
        "a stale attempt published",
        commit.attempt());
    for (DataFile file : commit.change().files()) {
      simulation.check(
          machines(disk -> disk.wasEverSafe(nameOf(file))) >= Copyset.SAFE_COPIES,
          "a file was published before two machines had synced it",
          file.id());
    }
  }

  /**
   * Checks a deletion. A worker may not delete a replica that the catalog lists, nor the last
   * replica of a file that a table or a running job needs.
   */
  private void deleting(SimulatedCluster.WorkerHost host, String name) {
    for (DataFile file : currentFiles()) {
      if (nameOf(file).equals(name)) {
        simulation.count("surplus or damaged copy deleted");
        simulation.check(
            !file.holders().contains(host.id()),
            "a listed copy was deleted",
            name + " on " + host.id());
      }
    }
    pinned.keySet().removeIf(job -> job(job).liveAttempt().isEmpty());
    boolean last = machines(disk -> !disk.equals(host.disk()) && disk.has(name)) == 0;
    simulation.check(
        !last
            || Stream.concat(
                    currentFiles().stream(), pinned.values().stream().flatMap(List::stream))
                .noneMatch(file -> nameOf(file).equals(name)),
        "the last copy of a needed file was deleted",
        name);
  }

  /**
   * Only the one machine whose disks may lose data can lack a file that the catalog lists for it.
   */
  private void checkHolders(DataFile file) {
    for (WorkerId holder : file.holders()) {
      SimulatedCluster.WorkerHost host = cluster.host(holder);
      simulation.check(
          cluster.mayLoseData(host) || host.disk().has(nameOf(file)),
          "the catalog counts a copy that does not exist",
          file.id() + " on " + holder);
    }
  }

  private long machines(Predicate<SimulatedDisk> holds) {
    return cluster.hosts.stream()
        .filter(host -> holds.test(host.disk()))
        .map(SimulatedCluster.WorkerHost::machine)
        .distinct()
        .count();
  }

  private List<DataFile> currentFiles() {
    return currentManifests().flatMap(TableManifest::allFiles).distinct().toList();
  }

  /** The versions that the history lists are held to all the same rules as the tables. */
  private Stream<TableManifest> currentManifests() {
    return Stream.concat(tableManifests(), kept.get().stream());
  }

  private Stream<TableManifest> keptManifests() {
    return cluster
        .catalog
        .peek(
            new CatalogQuery.ListTableHistory(
                UserIdentity.ADMIN, Optional.empty(), Optional.empty()))
        .entries()
        .stream()
        .filter(entry -> entry.ending().isPresent())
        .map(
            entry ->
                cluster
                    .catalog
                    .peek(new CatalogQuery.ReadKeptManifest(entry.serial()))
                    .orElseThrow());
  }

  Stream<TableManifest> tableManifests() {
    return cluster.catalog.peek(new CatalogQuery.ListTables("", CatalogQuery.MAX_PAGE)).stream()
        .flatMap(
            summary ->
                cluster
                    .catalog
                    .peek(new CatalogQuery.ReadManifest(summary.table().name()))
                    .stream());
  }

  private boolean isRefused(long job) {
    return job(job).state() == JobState.REFUSED;
  }

  private JobRecord job(long id) {
    return cluster.catalog.peek(new CatalogQuery.ReadJob(id)).orElseThrow();
  }

  static String nameOf(DataFile file) {
    return file.id() + ".parquet";
  }
}
