package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;

/**
 * One message on an RPC connection.
 *
 * @param call the caller's number for the call that this is about
 * @param subject the method of a request, or the SQL state of a failure
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record RpcFrame(Kind kind, long call, String subject, byte[] body) {
  /** How often a call's progress is reported. It is well below the shortest deadline. */
  static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

  private static final byte[] EMPTY = {};

  /** A kind travels as its position in {@link #ALL}, which may only grow at its end. */
  enum Kind {
    /** The first frame in each direction. The body is the sender's release. */
    HELLO,
    REQUEST,
    RESPONSE,
    /** Instead of an answer. The body is the message. */
    FAILURE,
    /** The caller has given up. */
    CANCEL,
    /** Sent by a client that is waiting and has heard nothing. The server sends it back. */
    PING,
    /**
     * Sent by a server while a call's bytes are moving. The call's number is in the body, so that
     * damage to its kind cannot turn a response into one of these.
     */
    PROGRESS,
    /**
     * Sent by a server just before an answer that it has held for long. The body has the call's
     * number, as in PROGRESS, and the nanoseconds.
     */
    HELD;

    static final List<Kind> ALL =
        List.of(HELLO, REQUEST, RESPONSE, FAILURE, CANCEL, PING, PROGRESS, HELD);
  }

  static RpcFrame of(Kind kind, long call) {
    return new RpcFrame(kind, call, "", EMPTY);
  }

  static RpcFrame progress(long call) {
    return new RpcFrame(
        Kind.PROGRESS, 0, "", ByteBuffer.allocate(Long.BYTES).putLong(call).array());
  }

  static RpcFrame held(long call, long nanos) {
    return new RpcFrame(
        Kind.HELD, 0, "", ByteBuffer.allocate(2 * Long.BYTES).putLong(call).putLong(nanos).array());
  }

  static RpcFrame failure(long call, StowageException failure) {
    byte[] message = String.valueOf(failure.getMessage()).getBytes(StandardCharsets.UTF_8);
    return new RpcFrame(Kind.FAILURE, call, failure.state().code(), message);
  }

  StowageException asFailure() {
    return new StowageException(SqlState.ofCode(subject), new String(body, StandardCharsets.UTF_8));
  }
}
