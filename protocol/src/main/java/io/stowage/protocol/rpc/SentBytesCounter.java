package io.stowage.protocol.rpc;

import java.util.concurrent.atomic.LongAdder;

/** Counts the bytes that this process has sent to other nodes, before encryption. */
public final class SentBytesCounter {
  private static final LongAdder BYTES = new LongAdder();

  private SentBytesCounter() {}

  public static long total() {
    return BYTES.sum();
  }

  static void add(long bytes) {
    BYTES.add(bytes);
  }
}
