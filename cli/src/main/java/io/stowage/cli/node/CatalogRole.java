package io.stowage.cli.node;

import io.stowage.catalog.server.CatalogConfig;
import io.stowage.catalog.server.CatalogServer;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a member of the catalog. It bootstraps a new cluster if its secrets file still permits that.
 */
final class CatalogRole implements Service {
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(20);

  private final CatalogServer server;
  private volatile boolean founding;

  private CatalogRole(CatalogServer server, boolean founding) {
    this.server = server;
    this.founding = founding;
  }

  static Service start(NodeSpec node, Secrets secrets) throws IOException {
    Founding right = new Founding(node.secrets());
    CatalogConfig config =
        new CatalogConfig(
            node.name(),
            node.machine(),
            node.listen(),
            node.advertise(),
            node.seeds(),
            node.data(),
            secrets,
            right.isOpen(Instant.now()));
    CatalogRole member = new CatalogRole(CatalogServer.start(config), config.founding());
    if (config.founding()) {
      Thread.startVirtualThread(() -> member.spendOnceUp(right));
    }
    return member;
  }

  @Override
  public boolean isUp() {
    return !founding && server.isUp();
  }

  @Override
  public CompletableFuture<StowageException> fatalError() {
    return server.fatalError();
  }

  @Override
  public void close() {
    server.close();
  }

  private void spendOnceUp(Founding right) {
    while (!server.isUp()) {
      LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
    }
    try {
      right.spend();
    } catch (IOException e) {
      System.getLogger(CatalogRole.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "cannot note beside the secrets that the cluster is founded; delete their may_found_until line by hand",
              e);
    }
    founding = false;
  }
}
