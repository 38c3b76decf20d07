package io.stowage.gateway.wire;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Splits the bytes from a client into the messages of PostgreSQL's protocol. */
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

  /**
   * Reads an authentication message. Its size limit is small, since the sender is not yet known.
   */
  public Message credentials() throws IOException {
    if (in.readUnsignedByte() != Message.PASSWORD) {
      throw Message.violation("it did not answer the request for a password");
    }
    return read(Message.PASSWORD, length(MAX_LOGIN_BYTES));
  }

  /** The start of a message, whose body must be read or skipped next. */
  record Header(char type, int length) {}

  /** COPY data may be of any length, and comes out as several messages if it is long. */
  Header nextHeader() throws IOException {
    if (copyBytesLeft == 0) {
      char type = (char) in.readUnsignedByte();
      if (type != Message.COPY_DATA) {
        return new Header(type, length(MAX_BYTES));
      }
      copyBytesLeft = length(Integer.MAX_VALUE);
    }
    int piece = Math.min(copyBytesLeft, COPY_PIECE_BYTES);
    copyBytesLeft -= piece;
    return new Header(Message.COPY_DATA, piece);
  }

  Message read(Header header) throws IOException {
    return read(header.type(), header.length());
  }

  void skip(Header header) throws IOException {
    in.skipNBytes(header.length());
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
    byte[] body = new byte[length];
    in.readFully(body);
    return new Message(type, body);
  }
}
