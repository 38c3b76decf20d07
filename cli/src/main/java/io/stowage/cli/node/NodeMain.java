package io.stowage.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.error.StowageException;
import io.stowage.protocol.disk.OwnerOnlyFiles;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.logging.LogManager;

/**
 * The entry point of a node's process. Each role is started by a class of its own, because only
 * that role's jars are on the class path.
 */
public final class NodeMain {
  private static final String LOGGING =
      """
      handlers = java.util.logging.ConsoleHandler
      java.util.logging.ConsoleHandler.formatter = io.stowage.cli.node.NodeLogFormatter
      org.apache.ratis.level = SEVERE
      """;

  private NodeMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    LogManager.getLogManager().readConfiguration(new ByteArrayInputStream(LOGGING.getBytes(UTF_8)));
    CarrierThreadWatchdog.start();
    FullHeapWatchdog.start();
    NodeLaunchSpec node = NodeLaunchSpec.fromArguments(List.of(args));
    closeToOthers(node.folders());
    try {
      RunningNode service = start(node, ClusterSecrets.watch(node.secrets()));
      PortGuard guard = PortGuard.start(node);
      BooleanSupplier health =
          () -> {
            boolean up = service.isUp();
            // Once `stowage up` has seen it up, it guards the ports of a new coordinator too.
            var _ = guard.hold();
            return up;
          };
      node.http()
          .ifPresent(
              address ->
                  service.serveHttp(
                      address, health, () -> PrometheusMetrics.of(service, node.folders())));
      Runtime.getRuntime().addShutdownHook(new Thread(service::close));
      System.getLogger(NodeMain.class.getName())
          .log(
              System.Logger.Level.INFO,
              "%s %s, %s, listens on %s"
                  .formatted(node.role(), node.name(), SoftwareRelease.CURRENT, node.listen()));
      throw service.fatalError().join();
    } catch (StowageException e) {
      System.err.println("stowage node: " + e.getMessage());
      System.exit(1);
    }
  }

  private static void closeToOthers(List<Path> folders) {
    for (Path folder : folders) {
      try {
        var _ = OwnerOnlyFiles.folder(folder);
      } catch (IOException _) {
        // The node cannot lock that folder either, and then says so.
      }
    }
  }

  private static RunningNode start(NodeLaunchSpec node, ClusterSecrets secrets)
      throws IOException, InterruptedException {
    return switch (node.role()) {
      case CATALOG -> CatalogNodeRunner.start(node, secrets);
      case COORDINATOR -> CoordinatorNodeRunner.start(node, secrets);
      case WORKER -> WorkerNodeRunner.start(node, secrets);
    };
  }
}
