package io.stowage.acceptance.simulation.scenario;

import com.google.common.hash.Hashing;
import io.stowage.acceptance.simulation.catalog.Group;
import io.stowage.acceptance.simulation.machine.Disk;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Intent;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.reply.Beginning;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.WorkerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks each decision of the catalog, and each deletion of a file, against what is really on the
 * simulated disks.
 */
final class Auditor implements Group.Observer {
  private final World world;
  private final Cluster cluster;

  /** By job: the attempt that was begun last, and the attempt that was published. */
  private final Map<Long, Long> begun = new HashMap<>();

  private final Map<Long, Long> published = new HashMap<>();
  private final Map<String, Long> jobOfKey = new HashMap<>();

  /** By job, the files that it may still read or publish. */
  private final Map<Long, List<DataFile>> pinned = new HashMap<>();

  Auditor(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
    cluster.catalog.observe(this);
    cluster.hosts.forEach(host -> host.disk().onDelete(name -> deleting(host, name)));
  }

  @Override
  public void applied(Command<?> command, Object reply) {
    world.note(() -> Summary.of(command, reply));
    checkNoFallback(command);
    switch (command) {
      case JobCommand.Submit submit when reply instanceof Admission.Recorded recorded -> {
        checkKey(recorded.job());
        recorded
            .beginning()
            .ifPresent(
                beginning -> began(recorded.job().id(), submit.intent().orElseThrow(), beginning));
      }
      case JobCommand.Arrivals(List<JobCommand.Arrival> arrivals) -> {
        for (int i = 0; i < arrivals.size(); i++) {
          JobCommand.Arrival arrival = arrivals.get(i);
          ((Optional<?>) ((List<?>) reply).get(i)).ifPresent(own -> applied(arrival, own));
        }
      }
      case JobCommand.Begin begin -> began(begin.job(), begin.intent(), (Beginning) reply);
      case JobCommand.Commit commit when reply instanceof Publication.Published _ ->
          published(commit);
      case JobCommand.Commit _ ->
          world.count("commit answered with " + reply.getClass().getSimpleName());
      case JobCommand.TakeOver _ -> ((List<?>) reply).forEach(job -> tookOver((Job) job));
      case CopyCommand.AddCopies _, NodeCommand.ReportInventory _ ->
          currentFiles().forEach(this::checkHolders);
      default -> {}
    }
  }

  /**
   * Describes something that has not yet healed after the faults have ended, if there is anything.
   */
  Optional<String> unsettled() {
    List<Job> unfinished =
        cluster.catalog.peek(
            new Query.ListJobs(
                JobFilter.inStates(JobState.QUEUED, JobState.RUNNING),
                false,
                true,
                Query.MAX_PAGE));
    if (!unfinished.isEmpty()) {
      return Optional.of("a job never ended: " + unfinished.getFirst());
    }
    if (!cluster.catalog.isWhole()) {
      return Optional.of("a catalog member never rejoined");
    }
    Topology topology = cluster.catalog.peek(new Query.ReadTopology(0)).orElseThrow();
    List<DataFile> files = currentFiles();
    return Stream.concat(
            cluster.hosts.stream().flatMap(host -> unsettled(host, topology, files).stream()),
            files.stream()
                .filter(file -> topology.liveMachines(file.holders()).size() < Copyset.COPIES)
                .map(file -> "a file never got its third copy: " + file.id() + file.holders()))
        .findFirst();
  }

  private Optional<String> unsettled(Cluster.Host host, Topology topology, List<DataFile> files) {
    if (cluster.worker(host).isPresent() != topology.serves(host.id())) {
      return Optional.of("the catalog is wrong about whether a worker is up: " + host.id());
    }
    if (!topology.serves(host.id())) {
      return Optional.empty();
    }
    List<DataFile> own = files.stream().filter(file -> file.holders().contains(host.id())).toList();
    List<String> names = own.stream().map(Auditor::nameOf).sorted().toList();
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

  private void checkNoFallback(Command<?> command) {
    Figures figures =
        switch (command) {
          case JobCommand.Commit commit -> commit.figures();
          case JobCommand.Finish finish -> finish.figures();
          case JobCommand.Abort abort -> abort.figures();
          default -> Figures.NONE;
        };
    world.check(
        figures.fallback().isEmpty(), "a job fell back to the naive plan", figures.fallback());
  }

  private void checkKey(Job job) {
    job.submission()
        .key()
        .map(key -> jobOfKey.merge(key, job.id(), (first, next) -> isRefused(first) ? next : first))
        .ifPresent(
            first -> world.check(first == job.id() || isRefused(job.id()), "a key ran twice", job));
  }

  private void began(long job, Intent intent, Beginning beginning) {
    if (beginning instanceof Beginning.Begun attempt) {
      for (Assumption assumed : intent.assumptions()) {
        Manifest input = Objects.requireNonNull(attempt.inputs().get(assumed.table()));
        world.check(
            input.table().layoutVersion() == assumed.layoutVersion(),
            "a plan began on another layout than it relies on",
            assumed);
      }
      begun.merge(job, attempt.attempt(), Math::max);
      pinned.put(
          job,
          attempt.inputs().values().stream().flatMap(input -> input.files().stream()).toList());
    } else if (beginning instanceof Beginning.Stale) {
      world.count("plan stale");
    }
  }

  private void tookOver(Job job) {
    if (job.attempt().filter(attempt -> !attempt.owner().equals(job.owner())).isPresent()
        && begun.remove(job.id()) != null) {
      world.count("running job taken over");
    }
  }

  private void published(JobCommand.Commit commit) {
    if (published.put(commit.job(), commit.attempt()) == null) {
      world.count("job published");
    }
    world.check(
        Objects.equals(begun.get(commit.job()), commit.attempt()),
        "a stale attempt published",
        commit.attempt());
    for (DataFile file : commit.change().files()) {
      world.check(
          machines(disk -> disk.wasEverSafe(nameOf(file))) >= Copyset.SAFE_COPIES,
          "a file was published before two machines had synced it",
          file.id());
    }
  }

  /**
   * Checks a deletion. A worker may not delete a replica that the catalog lists, nor the last
   * replica of a file that a table or a running job needs.
   */
  private void deleting(Cluster.Host host, String name) {
    for (DataFile file : currentFiles()) {
      if (nameOf(file).equals(name)) {
        world.count("surplus or damaged copy deleted");
        world.check(
            !file.holders().contains(host.id()),
            "a listed copy was deleted",
            name + " on " + host.id());
      }
    }
    pinned.keySet().removeIf(job -> job(job).liveAttempt().isEmpty());
    boolean last = machines(disk -> !disk.equals(host.disk()) && disk.has(name)) == 0;
    world.check(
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
      Cluster.Host host = cluster.host(holder);
      world.check(
          cluster.isUnlucky(host) || host.disk().has(nameOf(file)),
          "the catalog counts a copy that does not exist",
          file.id() + " on " + holder);
    }
  }

  private long machines(Predicate<Disk> holds) {
    return cluster.hosts.stream()
        .filter(host -> holds.test(host.disk()))
        .map(Cluster.Host::machine)
        .distinct()
        .count();
  }

  private List<DataFile> currentFiles() {
    return cluster.catalog.peek(new Query.ListTables("", Query.MAX_PAGE)).stream()
        .flatMap(
            summary ->
                cluster.catalog.peek(new Query.ReadManifest(summary.table().name())).stream())
        .flatMap(manifest -> manifest.files().stream())
        .toList();
  }

  private boolean isRefused(long job) {
    return job(job).state() == JobState.REFUSED;
  }

  private Job job(long id) {
    return cluster.catalog.peek(new Query.ReadJob(id)).orElseThrow();
  }

  private static String nameOf(DataFile file) {
    return file.id() + ".parquet";
  }
}
