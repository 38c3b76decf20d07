package io.stowage.cli.backup;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.RestoreCatalogCommand;
import io.stowage.catalog.server.LocationEncryption;
import io.stowage.catalog.state.BackedUpCluster;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.BackupTransferApi.BackupFile;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.security.CredentialKey;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Restores a backup into a new, running cluster of any size. Two workers fetch each file, and then
 * one command of the catalog makes all users and tables appear. If it breaks off, running it again
 * fetches only what is missing.
 */
public record ClusterRestore(
    RemoteCatalog catalog, RpcTransport transport, BackupFolder folder, Consumer<String> progress) {
  private static final int PART_BYTES = 1 << 20;
  private static final int MOST_ROUNDS = 4;
  private static final int MOST_LOOKS_AT_JOBS = 5;
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(3);

  /** Without a name, it takes the latest. */
  public void run(Optional<String> wanted, CredentialKey key)
      throws IOException, InterruptedException {
    Optional<String> latest = folder.names().reversed().stream().findFirst();
    String name =
        wanted
            .or(() -> latest)
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.UNDEFINED_FILE,
                        "there is no backup under " + folder.location().url()));
    BackedUpCluster stored = folder.read(name);
    BackupFileListing copies = folder.files();
    List<DataFile> missing =
        stored.files().stream().filter(file -> copies.fullCopiesOf(file).isEmpty()).toList();
    if (!missing.isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_FILE,
          "backup %s lacks %,d files, such as %s"
              .formatted(
                  name, missing.size(), copies.urlAfter(Optional.empty(), missing.getFirst())));
    }
    long restore = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    var beginning = stored.beginning(restore, folder.location().url() + " " + name);
    catalog.call(beginning);
    awaitJobsUpTo(beginning.lastJob());
    requireNoUserUpTo(beginning.lastJob());
    Predicate<Location> usable = new LocationEncryption(key)::canDecrypt;
    stage(restore, download(stored, copies, usable));
    List<String> own = BackupFolder.locations(catalog).map(each -> each.location().name()).toList();
    catalog.call(
        new RestoreCatalogCommand.FinishRestore(
            restore, Optional.of(folder.location().url()), latest));
    progress.accept("Restored %,d tables from backup %s.".formatted(stored.tables(), name));
    stored.locations().stream()
        .filter(location -> own.contains(location.name()))
        .forEach(
            location ->
                progress.accept(
                    "This cluster has its own %s, so the backup's was left out, with its grants."
                        .formatted(location)));
    stored.locations().stream()
        .filter(location -> !own.contains(location.name()))
        .filter(usable.negate())
        .forEach(
            location ->
                progress.accept(
                    "The credentials of %s were encrypted with other secrets, so it was left out."
                        .formatted(location)));
  }

  /** The backup's jobs will take these ids, and no job gets one once the restore has begun. */
  private void awaitJobsUpTo(long lastJob) throws InterruptedException {
    JobFilter inTheWay =
        JobFilter.inStates(JobState.QUEUED, JobState.RUNNING)
            .withIdsIn(new JobFilter.Range(0, lastJob));
    var query = new CatalogQuery.ListJobs(inTheWay, false, false, CatalogQuery.MAX_PAGE);
    for (int looks = 1; ; looks++) {
      Optional<JobRecord> job = catalog.call(query).stream().filter(inTheWay::accepts).findFirst();
      if (job.isEmpty()) {
        return;
      }
      if (looks == MOST_LOOKS_AT_JOBS) {
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "job %d has not ended, and the backup has a job with its id; wait for it or cancel it, and restore again"
                .formatted(job.get().id()));
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  /** Jobs and their keys know a user only by the id of the job that created it. */
  private void requireNoUserUpTo(long lastJob) {
    for (CatalogUser user : catalog.call(new CatalogQuery.ListUsers())) {
      if (user.since() > 0 && user.since() <= lastJob) {
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "user \"%s\" was created before the restore, and could pass for one of the backup's; drop that user, or create it anew now, and restore again"
                .formatted(user.name()));
      }
    }
  }

  /**
   * A worker that has restarted meanwhile may have lost its disk, and so is asked again. One that
   * fails twice gets a stand-in, as long as two machines are left.
   */
  private BackedUpCluster download(
      BackedUpCluster stored, BackupFileListing copies, Predicate<Location> usable)
      throws InterruptedException {
    Multiset<WorkerId> failedRounds = HashMultiset.create();
    for (int round = 1; ; round++) {
      ClusterTopology topology = catalog.topology();
      if (topology.liveMachines(topology.placement().members()).size() < Copyset.SAFE_COPIES) {
        throw new StowageException(
            SqlState.INSUFFICIENT_RESOURCES,
            "a restore needs workers on two machines; start more and run it again");
      }
      BackedUpCluster moved = stored.movedTo(topology, avoided(topology, failedRounds), usable);
      Map<WorkerId, List<DataFile>> byWorker = new HashMap<>();
      moved
          .files()
          .forEach(
              file ->
                  file.holders()
                      .forEach(
                          holder ->
                              byWorker.computeIfAbsent(holder, _ -> new ArrayList<>()).add(file)));
      int turn = round - 1;
      WorkerTransfers.Failures failures =
          new WorkerTransfers(transport, progress)
              .run(
                  topology,
                  byWorker,
                  (worker, some) ->
                      worker.download(
                          folder.location(),
                          some.stream().map(file -> copyOf(file, copies, turn)).toList()));
      failedRounds.addAll(failures.workers());
      Optional<StowageException> failure = failures.byFile().values().stream().findFirst();
      if (failure.isEmpty() && catalog.topology().up().containsAll(topology.up())) {
        return moved;
      }
      if (round == MOST_ROUNDS) {
        throw failure.orElseGet(
            () ->
                new StowageException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "workers keep restarting; run the restore again"));
      }
      Thread.sleep(BETWEEN_ROUNDS.multipliedBy(round));
    }
  }

  private static Set<WorkerId> avoided(ClusterTopology topology, Multiset<WorkerId> failedRounds) {
    Set<WorkerId> failing =
        Set.copyOf(
            Sets.filter(failedRounds.elementSet(), worker -> failedRounds.count(worker) > 1));
    List<WorkerId> others = List.copyOf(Sets.difference(topology.placement().members(), failing));
    return topology.liveMachines(others).size() < Copyset.SAFE_COPIES ? Set.of() : failing;
  }

  /** If the folder has several copies of a file, each round tries another. */
  private static BackupFile copyOf(DataFile file, BackupFileListing copies, int turn) {
    List<String> urls = copies.fullCopiesOf(file);
    return new BackupFile(file, urls.get(turn % urls.size()));
  }

  private void stage(long restore, BackedUpCluster moved) throws IOException {
    try (ScratchFile file = ScratchFile.create()) {
      try (OutputStream out = Files.newOutputStream(file.path())) {
        moved.image().writeTo(out);
      }
      try (InputStream in = Files.newInputStream(file.path())) {
        long part = 0;
        for (byte[] bytes = in.readNBytes(PART_BYTES);
            bytes.length > 0;
            bytes = in.readNBytes(PART_BYTES)) {
          catalog.call(
              new RestoreCatalogCommand.StageRestore(restore, part++, ByteString.copyFrom(bytes)));
        }
      }
    }
  }
}
