package io.stowage.acceptance.simulation.scenario;

import com.google.common.hash.Hashing;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Checks after each command of the catalog, and before each deletion of a file, that housekeeping
 * costs no table a copy.
 */
final class CopyCountChecker {
  private final SimulationEventLoop simulation;
  private final SimulatedCluster cluster;
  private final SimulationInvariantChecker invariants;

  /** The tables' own data files, as of the last command. */
  private Map<FileId, DataFile> files = Map.of();

  CopyCountChecker(
      SimulationEventLoop simulation,
      SimulatedCluster cluster,
      SimulationInvariantChecker invariants) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.invariants = invariants;
    cluster.catalog.observe(
        (command, reply) -> {
          invariants.applied(command, reply);
          applied(command, reply);
        });
    cluster.hosts.forEach(host -> host.disk().onDelete(name -> deleting(host, name)));
  }

  /** A file that has fewer good and listed copies on running workers than it should. */
  Optional<DataFile> fileInNeedOfRepair() {
    return files.values().stream()
        .filter(
            file ->
                machines(
                        host ->
                            cluster.worker(host).isPresent()
                                && file.holders().contains(host.id())
                                && isIntact(file, host))
                    < Copyset.COPIES)
        .findFirst();
  }

  private void applied(CatalogCommand<?> command, Object reply) {
    Map<FileId, DataFile> before = files;
    files = new TreeMap<>();
    invariants
        .tableManifests()
        .flatMap(table -> table.files().stream())
        .forEach(file -> files.put(file.id(), file));
    if (command instanceof JobCatalogCommand.Commit commit
        && reply instanceof CommitReply.Published(JobRecord job)) {
      before.values().stream()
          .filter(file -> !files.containsKey(file.id()))
          .forEach(file -> replaced(file, commit.change(), job));
    } else if (command instanceof ReplicaCatalogCommand.DropSurplusReplicas) {
      for (DataFile file : files.values()) {
        simulation.check(
            listedMachines(file)
                >= Math.min(listedMachines(before.getOrDefault(file.id(), file)), machinesUp()),
            "a copy was given up that was no surplus",
            file);
      }
    }
  }

  private void replaced(DataFile old, TableChange change, JobRecord job) {
    if (change instanceof TableChange.Compact
        || change instanceof TableChange.Rewrite
        || change instanceof TableChange.ConvertFields) {
      simulation.count("copies compared after " + change.getClass().getSimpleName());
      // A user's change of layout does not wait for absent machines.
      long needed =
          change instanceof TableChange.Compact
                  || job.submission().principal().equals(UserIdentity.SYSTEM)
              ? listedMachines(old)
              : Math.min(listedMachines(old), machinesUp());
      for (DataFile file : change.files()) {
        simulation.check(
            machines(host -> host.disk().wasEverSafe(SimulationInvariantChecker.nameOf(file)))
                >= needed,
            "a rewrite left rows with fewer copies",
            file);
      }
    }
  }

  /** The machine that may lose data could have lost its copy just now, so it counts as good. */
  private void deleting(SimulatedCluster.WorkerHost deleter, String name) {
    for (DataFile file : files.values()) {
      if (SimulationInvariantChecker.nameOf(file).equals(name) && isIntact(file, deleter)) {
        simulation.count("good copy deleted");
        simulation.check(
            machines(
                    host ->
                        !host.equals(deleter)
                            && (cluster.mayLoseData(host) || isIntact(file, host)))
                >= Copyset.SAFE_COPIES,
            "a good copy was deleted while too few others were good",
            name + " on " + deleter.id());
      }
    }
  }

  private static boolean isIntact(DataFile file, SimulatedCluster.WorkerHost host) {
    String name = SimulationInvariantChecker.nameOf(file);
    return host.disk().has(name)
        && Hashing.crc32c().hashBytes(host.disk().read(name)).asInt() == file.checksum();
  }

  private long listedMachines(DataFile file) {
    return Math.min(Copyset.COPIES, machines(host -> file.holders().contains(host.id())));
  }

  private long machinesUp() {
    return cluster.catalog.peek(new CatalogQuery.ReadTopology(0)).orElseThrow().up().stream()
        .map(worker -> worker.spec().machine())
        .distinct()
        .count();
  }

  private long machines(Predicate<SimulatedCluster.WorkerHost> counts) {
    return cluster.hosts.stream()
        .filter(counts)
        .map(SimulatedCluster.WorkerHost::machine)
        .distinct()
        .count();
  }
}
