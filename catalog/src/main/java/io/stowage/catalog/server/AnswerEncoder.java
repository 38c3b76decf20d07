package io.stowage.catalog.server;

import io.stowage.catalog.codec.EncodedMessage;
import io.stowage.catalog.request.LargeRequestGate;
import io.stowage.protocol.rpc.RpcDelivery;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Limits the bytes of a member's answers, from before they are encoded until they are sent. */
final class AnswerEncoder {
  private static final int LEAST_ROOM_BYTES = 24 << 20;

  /** Well below what a connection may have queued. */
  private static final int MOST_ROOM_BYTES = 192 << 20;

  private final LargeRequestGate gate;
  private final Duration patience;

  AnswerEncoder(long heapBytes, Duration patience) {
    gate = new LargeRequestGate(Math.clamp(heapBytes / 16, LEAST_ROOM_BYTES, MOST_ROOM_BYTES));
    this.patience = patience;
  }

  /**
   * Empty if there was no room in time. An answer takes memory even before it is encoded, so one
   * that has to wait is dropped, and made again in its turn. Every request may be repeated.
   */
  Optional<byte[]> encode(Supplier<EncodedMessage> answer, RpcDelivery delivery) {
    EncodedMessage message = answer.get();
    int bytes = (int) message.size();
    if (!gate.enter(bytes, Duration.ZERO)) {
      message = null;
      if (!gate.enter(bytes, patience)) {
        return Optional.empty();
      }
    }
    try {
      return Optional.of((message == null ? answer.get() : message).bytes().get());
    } finally {
      if (gate.charged(bytes) > 0) {
        delivery.whenEnded(() -> gate.leave(bytes));
      }
    }
  }
}
