package io.stowage.gateway.wire;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/**
 * Cuts what a client sends into messages. Memory follows the bytes that come, not the lengths
 * claimed.
 */
public final class MessageReader {
  private static final int MAX_LOGIN_BYTES = 10_000;
  private static final int MAX_BYTES = 16 << 20;
  private static final int COPY_PIECE_BYTES = 64 << 10;

  private final DataInputStream in;
  private int copyBytesLeft;

  public MessageReader(InputStream in) {
    this.in = new DataInputStream(new BufferedInputStream(in, 16 << 10));
  }

  /** A startup, a cancellation or a request for encryption. */
  public Message opening() throws IOException {
    return read(Message.UNTYPED, length(MAX_LOGIN_BYTES));
  }

  /** A step of a login, whose sender is not yet trusted with much memory. */
  public Message credentials() throws IOException {
    if (in.readUnsignedByte() != Message.PASSWORD) {
      throw Message.violation("it did not answer the request for a password");
    }
    return read(Message.PASSWORD, length(MAX_LOGIN_BYTES));
  }

  /** The next message. COPY data may be of any length, and comes out as several if it is long. */
  Message next() throws IOException {
    if (copyBytesLeft == 0) {
      char type = (char) in.readUnsignedByte();
      if (type != Message.COPY_DATA) {
        return read(type, length(MAX_BYTES));
      }
      copyBytesLeft = length(Integer.MAX_VALUE);
    }
    int piece = Math.min(copyBytesLeft, COPY_PIECE_BYTES);
    copyBytesLeft -= piece;
    return read(Message.COPY_DATA, piece);
  }

  private int length(int limit) throws IOException {
    int length = in.readInt();
    if (length < Integer.BYTES || length > limit) {
      throw Message.violation(
          "a message claims %d bytes, and the most is %d"
              .formatted(Integer.toUnsignedLong(length), limit));
    }
    return length - Integer.BYTES;
  }

  private Message read(char type, int length) throws IOException {
    if (length <= COPY_PIECE_BYTES) {
      byte[] body = new byte[length];
      in.readFully(body);
      return new Message(type, body);
    }
    byte[] body = in.readNBytes(length);
    if (body.length < length) {
      throw new EOFException("the client left in the middle of a message");
    }
    return new Message(type, body);
  }
}
