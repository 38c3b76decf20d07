package io.stowage.protocol.rpc;

/**
 * Chooses the connection that a call travels on. TCP delivers in order, so a short message that
 * shared a connection with rows would wait for every byte in the socket's buffer, and for every
 * retransmission among them.
 */
public enum TrafficClass {
  /** Short messages, such as heartbeats and tasks. Their packets ask routers for low delay. */
  CONTROL,

  /** Rows and files. */
  BULK,

  /**
   * A new connection for this call alone. A connection that has lost several packets in a row backs
   * off for seconds, so only a new one can tell a lossy link from a broken one.
   */
  SINGLE_CALL
}
