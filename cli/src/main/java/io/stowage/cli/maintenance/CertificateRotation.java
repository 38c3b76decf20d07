package io.stowage.cli.maintenance;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.KeyringRpcMethods;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.security.TlsKeyring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Rotates the cluster's certificates, by taking a secrets file through the steps of {@link
 * TlsKeyring#advanced}. Nodes that are two steps apart would reject each other, so each step first
 * waits until every reachable node uses the current file. The file is the only state, so an
 * interrupted rotation continues where it stopped.
 */
public record CertificateRotation(Path secrets, List<NodeAddress> seeds, Consumer<String> report) {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CALL_DEADLINE = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Takes all the steps that are left, for nodes that all read this very file. */
  public void finish() throws IOException, InterruptedException {
    boolean more = true;
    while (more) {
      more = step();
    }
    awaitNodes();
  }

  /** Returns whether more steps must follow. */
  public boolean step() throws IOException, InterruptedException {
    awaitNodes();
    TlsKeyring keyring = ClusterSecrets.update(secrets, TlsKeyring::advanced);
    if (keyring.next().isPresent()) {
      report.accept(
          "Step 1 of 3: nodes accept a new authority. `stowage tls authority` prints both, for clients that verify.");
    } else if (keyring.previous().isPresent()) {
      report.accept("Step 2 of 3: nodes show the new authority's certificates.");
    } else {
      report.accept("Step 3 of 3: nodes refuse the old authority.");
    }
    return keyring.isRotating();
  }

  private void awaitNodes() throws InterruptedException {
    ClusterSecrets current = ClusterSecrets.read(secrets);
    String wanted = current.keyring().get().fingerprint();
    try (RpcTransport transport = new RpcTransport(current)) {
      List<NodeAddress> behind = nodes(new RemoteCatalog(transport, seeds).topology());
      long deadline = System.nanoTime() + STEP_TIMEOUT.toNanos();
      while (true) {
        behind = thoseWithout(wanted, behind, transport);
        if (behind.isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadline > 0) {
          throw new StowageException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the nodes at %s do not use %s as it is now; copy it to their machines, and try again"
                  .formatted(behind, secrets));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private List<NodeAddress> thoseWithout(
      String wanted, List<NodeAddress> nodes, RpcTransport transport) {
    Map<NodeAddress, CompletableFuture<Optional<String>>> answers = new TreeMap<>();
    for (NodeAddress node : nodes) {
      answers.put(
          node,
          KeyringRpcMethods.fingerprintOf(transport, node, CALL_DEADLINE)
              .thenApply(Optional::of)
              .exceptionally(_ -> Optional.empty()));
    }
    List<NodeAddress> behind = new ArrayList<>();
    answers.forEach(
        (node, answer) -> {
          if (answer.join().isEmpty()) {
            report.accept(
                "The node at %s does not answer. It needs the newest secrets to come back."
                    .formatted(node));
          } else if (!answer.join().get().equals(wanted)) {
            behind.add(node);
          }
        });
    return behind;
  }

  private List<NodeAddress> nodes(ClusterTopology topology) {
    return Stream.of(
            seeds.stream(),
            topology.coordinators().stream().map(coordinator -> coordinator.address()),
            topology.workers().values().stream().map(worker -> worker.spec().address()))
        .flatMap(addresses -> addresses)
        .toList();
  }
}
