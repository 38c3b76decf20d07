package io.stowage.worker.exchange;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Portion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A lane that has been opened: what it holds, and the way to the blocks that are still to come. */
record Delivery(WorkerId holder, Portion portion, Rest rest) {
  /** Gets the lane's blocks from {@code from} up to {@code to}. */
  @FunctionalInterface
  interface Rest {
    CompletableFuture<List<ByteBuffer>> fetch(int from, int to);
  }
}
