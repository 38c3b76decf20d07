package io.stowage.catalog.server;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.disk.CatalogMemberFolder;
import io.stowage.catalog.paging.BytePager;
import io.stowage.catalog.raft.RaftReplica;
import io.stowage.catalog.rejoin.RaftTermEpochs;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A running member of the catalog. After a failed write it stops Ratis, waits until the disk takes
 * writes again, and rejoins as after a restart. If its log holds something that this release does
 * not know, it stops for good.
 */
public final class CatalogServer implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(CatalogServer.class.getName());
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(200);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration LONGEST_CANDIDACY = Duration.ofSeconds(10);
  private static final String LOADING = "loading its log";

  private final CatalogConfig config;
  private final CatalogMemberFolder folder;
  private final RpcTransport transport;
  private final QuorumClock clock;
  private final CatalogClientService clients;
  private final Thread memberThread =
      Thread.ofPlatform().name("catalog-member").unstarted(this::runUntilClosed);
  private volatile @Nullable CatalogMemberRuntime member;
  private volatile String whyStopped = LOADING;
  private volatile boolean closed;
  private final CompletableFuture<StowageException> fatalError = new CompletableFuture<>();

  /**
   * Whether this member may found a new cluster. It is cleared at the first vote, so that emptying
   * a running member's folder cannot found one.
   */
  private boolean founding;

  /** The size of the snapshot that this member was being sent when it failed, or 0. */
  private long offeredSnapshotBytes;

  private CatalogServer(CatalogConfig config, CatalogMemberFolder folder) {
    this.config = config;
    this.folder = folder;
    founding = config.founding();
    transport = new RpcTransport(config.secrets());
    clock = new QuorumClock(config.group(), transport);
    clients =
        new CatalogClientService(config, transport, clock, this::runningMember, () -> whyStopped);
  }

  /**
   * Returns once the member listens. It joins the others in the background, on a thread that keeps
   * the process alive.
   */
  public static CatalogServer start(CatalogConfig config) {
    try {
      CatalogServer server = new CatalogServer(config, config.openFolder());
      server.listen();
      return server;
    } catch (IOException e) {
      throw new StowageException(
          SqlState.IO_ERROR, "cannot use the folder %s: %s".formatted(config.data(), e), e);
    }
  }

  /**
   * Restores a backup into one member's empty folder. Empty the other members' folders too, and
   * start all members as founding. The restored catalog collects no garbage until it is told to.
   */
  public static void restore(Path backup, CatalogConfig config) {
    try (CatalogMemberFolder folder = config.openFolder()) {
      if (Files.exists(folder.raft())) {
        throw new StowageException(
            SqlState.IO_ERROR,
            "%s already holds a catalog; move it away before restoring".formatted(config.data()));
      }
      var _ = BytePager.startIn(config.data());
      long now = System.currentTimeMillis();
      // Otherwise a disk from before the restore could pass for the best log.
      folder.promise(RaftTermEpochs.beyondAllBefore(Instant.ofEpochMilli(now)));
      RaftReplica.seed(
          config.group(), folder.raft(), CatalogImageFile.read(backup).restoredAt(now), now);
    } catch (IOException e) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "cannot restore %s into %s: %s".formatted(backup, config.data(), e),
          e);
    }
  }

  /** Whether this member has caught up, knows a leader, and reaches a majority. */
  public boolean isUp() {
    return clients.isUp();
  }

  /** Completes if the member has stopped for good, with what its operator must know. */
  public CompletableFuture<StowageException> fatalError() {
    return fatalError.copy();
  }

  @Override
  public void close() {
    closed = true;
    memberThread.interrupt();
    Uninterruptibles.joinUninterruptibly(memberThread);
    transport.close();
    try {
      folder.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void listen() {
    try {
      transport.serve(
          config.listen(),
          clients.service(),
          new RaftPeerService(clock, this::runningMember).service());
    } catch (StowageException e) {
      close();
      throw e;
    }
    memberThread.start();
  }

  private Optional<CatalogMemberRuntime> runningMember() {
    return Optional.ofNullable(member).filter(incarnation -> incarnation.replica().isAlive());
  }

  private void runUntilClosed() {
    try {
      while (!closed && !fatalError.isDone()) {
        try {
          runMember();
        } catch (IOException | RuntimeException e) {
          noteFailure(e);
        }
        if (!closed) {
          Thread.sleep(RESTART_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // Only close interrupts, and it is waiting for this thread to end.
    }
  }

  private void noteFailure(Throwable failure) {
    if (failure instanceof StowageException unknown
        && unknown.state() == SqlState.PROTOCOL_VIOLATION) {
      whyStopped =
          "this catalog member has stopped, and has left its folder as it is: "
              + unknown.getMessage();
      fatalError.complete(new StowageException(unknown.state(), whyStopped, unknown));
      return;
    }
    String why = "stopped until it can start again: " + Throwables.getRootCause(failure);
    if (!closed && !why.equals(whyStopped)) {
      LOGGER.log(System.Logger.Level.ERROR, "this catalog member has " + why, failure);
    }
    whyStopped = why;
  }

  private void runMember() throws IOException, InterruptedException {
    // Rejoining costs the others an election, so it is not tried on a disk that will fail again.
    folder.requireWritable(offeredSnapshotBytes);
    folder.reopen();
    if (!whyStopped.equals(LOADING)) {
      // The first report may have been lost, if the process's own log is on the same disk.
      LOGGER.log(System.Logger.Level.WARNING, "this catalog member had " + whyStopped);
      whyStopped = LOADING;
    }
    try (CatalogMemberRuntime incarnation = load()) {
      member = incarnation;
      incarnation.rejoin();
      founding &= !incarnation.status().votes();
      watch(incarnation.replica());
      offeredSnapshotBytes = incarnation.replica().offeredSnapshotBytes();
      incarnation.replica().failure().ifPresent(this::noteFailure);
    } finally {
      member = null;
    }
  }

  /** Returns when the replica has stopped. */
  private void watch(RaftReplica replica) throws IOException, InterruptedException {
    var fitness = new LeaderFitnessCheck();
    int roundsAsCandidate = 0;
    while (!closed && replica.isAlive()) {
      roundsAsCandidate = replica.isCandidate() ? roundsAsCandidate + 1 : 0;
      if (roundsAsCandidate > LONGEST_CANDIDACY.dividedBy(WATCH_INTERVAL)) {
        replica.standDown();
      }
      clock.refresh();
      replica.checkFiles();
      deleteUpgradeBackupOnceFinalized(replica);
      Optional<String> unfit = fitness.observe(clock.takeWasAsked(), replica.firstUnsyncedEntry());
      if (unfit.isPresent() && replica.yieldLeadership()) {
        LOGGER.log(System.Logger.Level.WARNING, "this member gives up leading: " + unfit.get());
      }
      Thread.sleep(WATCH_INTERVAL);
    }
  }

  private void deleteUpgradeBackupOnceFinalized(RaftReplica replica) throws IOException {
    if (folder.upgradeBackup().exists() && replica.appliedState().isUpgradeFinalized()) {
      folder.upgradeBackup().delete();
    }
  }

  private CatalogMemberRuntime load() throws IOException {
    try {
      return new CatalogMemberRuntime(config.group(), folder, transport, clock, founding);
    } catch (StowageException e) {
      if (e.state() != SqlState.DATA_CORRUPTED || closed) {
        throw e;
      }
      if (config.seeds().size() == 1) {
        throw new StowageException(
            e.state(),
            e.getMessage()
                + "; going on would forget confirmed writes, so bring back a good copy of the folder, or see `stowage catalog restore`");
      }
      LOGGER.log(
          System.Logger.Level.ERROR,
          "setting a damaged log aside, to catch up from the other members",
          e);
      folder.moveDamagedLogAside();
      return new CatalogMemberRuntime(config.group(), folder, transport, clock, false);
    }
  }
}
