package io.stowage.coordinator.session;

import io.stowage.model.error.StowageException;
import java.util.function.LongConsumer;

/** Charges the memory of a session's settings, savepoints and held rows to its connection. */
final class SessionStateCharge {
  private final SessionSettings settings;
  private final TransactionBlock transaction;
  private LongConsumer account = _ -> {};

  SessionStateCharge(SessionSettings settings, TransactionBlock transaction) {
    this.settings = settings;
    this.transaction = transaction;
  }

  void chargeTo(LongConsumer other) {
    account = other;
    settings.beforeGrowing(this::requireRoom);
  }

  long bytes() {
    return settings.bytes() + transaction.bytes();
  }

  /** Charges what has grown already, if as much again is free for its user's other sessions. */
  boolean hasRoom() {
    try {
      requireRoom(bytes());
      return true;
    } catch (StowageException _) {
      return false;
    }
  }

  void requireRoom(long growth) {
    account.accept(bytes() + growth);
  }
}
