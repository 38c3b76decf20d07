package io.stowage.cli.node;

import io.stowage.catalog.server.CatalogConfig;
import io.stowage.catalog.server.CatalogServer;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a member of the catalog. It bootstraps a new cluster if its secrets file still permits that.
 */
final class CatalogNodeRunner implements RunningNode {
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(20);

  private final CatalogServer server;
  private volatile boolean founding;

  private CatalogNodeRunner(CatalogServer server, boolean founding) {
    this.server = server;
    this.founding = founding;
  }

  static RunningNode start(NodeLaunchSpec node, ClusterSecrets secrets) throws IOException {
    ClusterBootstrapPermit permit = new ClusterBootstrapPermit(node.secrets());
    CatalogConfig config =
        new CatalogConfig(
            node.name(),
            node.machine(),
            node.listen(),
            node.advertise(),
            node.seeds(),
            node.data(),
            secrets,
            permit.isValid(Instant.now()));
    CatalogNodeRunner member =
        new CatalogNodeRunner(CatalogServer.start(config), config.founding());
    if (config.founding()) {
      Thread.startVirtualThread(() -> member.markPermitUsedOnceUp(permit));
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

  private void markPermitUsedOnceUp(ClusterBootstrapPermit permit) {
    while (!server.isUp()) {
      LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
    }
    try {
      permit.markUsed();
    } catch (IOException e) {
      System.getLogger(CatalogNodeRunner.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "cannot note beside the secrets that the cluster is founded; delete their may_found_until line by hand",
              e);
    }
    founding = false;
  }
}
