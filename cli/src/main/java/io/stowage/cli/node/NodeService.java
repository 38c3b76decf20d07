package io.stowage.cli.node;

import io.stowage.model.error.StowageException;
import java.util.concurrent.CompletableFuture;

/** A started node, of any role. */
interface NodeService extends AutoCloseable {
  boolean isUp();

  /** Completes if the node meets an error that it cannot recover from. */
  default CompletableFuture<StowageException> fatalError() {
    return new CompletableFuture<>();
  }

  @Override
  void close();
}
