package io.stowage.catalog.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.disk.ImageFile;
import io.stowage.catalog.disk.MemberFolder;
import io.stowage.catalog.raft.Replica;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A running member of the catalog. If Ratis stops, as on a full disk, the member starts it again as
 * a new life.
 */
public final class CatalogServer implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(CatalogServer.class.getName());
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(200);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);

  private final CatalogConfig config;
  private final MemberFolder folder;
  private final Transport transport;
  private final QuorumClock clock;
  private final ClientService clients;
  private final Thread lives =
      Thread.ofPlatform().name("catalog-member").unstarted(this::liveUntilClosed);
  private volatile @Nullable Member member;
  private volatile boolean closed;

  /** Ends with the first vote: a folder that is emptied under a running member founds nothing. */
  private boolean founding;

  private CatalogServer(CatalogConfig config, MemberFolder folder) {
    this.config = config;
    this.folder = folder;
    founding = config.founding();
    transport = new Transport(config.secrets());
    clock = new QuorumClock(config.group(), transport);
    clients = new ClientService(config, clock, this::living);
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
   * Lays a backup in one member's empty folder. Empty the other members' folders too, and start
   * them all as founding. The restored catalog collects no garbage until it is told to.
   */
  public static void restore(Path backup, CatalogConfig config) {
    try (MemberFolder folder = config.openFolder()) {
      if (Files.exists(folder.raft())) {
        throw new StowageException(
            SqlState.IO_ERROR,
            "%s already holds a catalog; move it away before restoring".formatted(config.data()));
      }
      long now = System.currentTimeMillis();
      Replica.seed(config.group(), folder.raft(), ImageFile.read(backup).restoredAt(now), now);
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

  @Override
  public void close() {
    closed = true;
    lives.interrupt();
    Uninterruptibles.joinUninterruptibly(lives);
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
          config.listen(), clients.service(), new PeerService(clock, this::living).service());
    } catch (StowageException e) {
      close();
      throw e;
    }
    lives.start();
  }

  private Optional<Member> living() {
    return Optional.ofNullable(member);
  }

  private void liveUntilClosed() {
    try {
      while (!closed) {
        try {
          live();
        } catch (IOException | RuntimeException e) {
          LOGGER.log(
              closed ? System.Logger.Level.DEBUG : System.Logger.Level.ERROR,
              "this catalog member failed, and will start again",
              e);
        }
        if (!closed) {
          Thread.sleep(RESTART_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // Only close interrupts, and it is waiting for this thread to end.
    }
  }

  private void live() throws IOException, InterruptedException {
    try (Member life = load()) {
      member = life;
      life.rejoin();
      founding &= !life.standing().votes();
      while (!closed && life.replica().isAlive()) {
        clock.refresh();
        Thread.sleep(WATCH_INTERVAL);
      }
    } finally {
      member = null;
    }
  }

  private Member load() throws IOException {
    try {
      return new Member(config.group(), folder, transport, clock, founding);
    } catch (StowageException e) {
      if (e.state() != SqlState.DATA_CORRUPTED || config.seeds().size() == 1 || closed) {
        throw e;
      }
      LOGGER.log(
          System.Logger.Level.ERROR,
          "setting a damaged log aside, to catch up from the other members",
          e);
      folder.setAside();
      return new Member(config.group(), folder, transport, clock, false);
    }
  }
}
