package io.stowage.cli.node;

import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A started node, of any role. */
interface RunningNode extends AutoCloseable {
  boolean isUp();

  /** Listens for HTTP until the process ends. */
  default void serveHttp(NodeAddress address, BooleanSupplier health, Supplier<String> metrics) {
    HealthCheckEndpoint.serve(address, health, metrics);
  }

  /** Adds the metrics that only this role has. */
  default void addMetrics(PrometheusMetrics metrics) {}

  /** Completes if the node meets an error that it cannot recover from. */
  default CompletableFuture<StowageException> fatalError() {
    return new CompletableFuture<>();
  }

  @Override
  void close();
}
