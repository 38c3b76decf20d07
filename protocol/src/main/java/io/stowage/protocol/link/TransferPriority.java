package io.stowage.protocol.link;

/** Which transfer goes first on a full link. Control messages go before both. */
public enum TransferPriority {
  /** Exchanges, second copies, and other copies that must not wait. */
  FOREGROUND,

  /** Copies that use only the capacity which the foreground leaves. */
  BACKGROUND
}
