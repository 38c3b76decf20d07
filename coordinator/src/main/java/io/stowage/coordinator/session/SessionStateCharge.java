package io.stowage.coordinator.session;

import java.util.function.LongConsumer;

/** Charges the memory of a session's settings and savepoints to its connection. */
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
    return settings.bytes() + transaction.savepointBytes();
  }

  void requireRoom(long growth) {
    account.accept(bytes() + growth);
  }
}
