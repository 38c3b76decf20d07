package io.stowage.gateway.wire;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Splits the bytes from a client into the messages of PostgreSQL's protocol. */
public final class FrontendMessageReader {
  private static final int MAX_LOGIN_BYTES = 10_000;
  static final int MAX_BYTES = 16 << 20;

  /**
   * A longer message is skipped up to this length, since its client reads nothing until it is sent.
   */
  private static final int MAX_SKIPPED_BYTES = (1 << 30) - 1;

  private static final int COPY_PIECE_BYTES = 64 << 10;

  private final DataInputStream in;
  private int copyBytesLeft;

  public FrontendMessageReader(InputStream in) {
    this.in = new DataInputStream(new BufferedInputStream(in, 16 << 10));
  }

  /** A startup, a cancellation or a request for encryption. */
  public FrontendMessage opening() throws IOException {
    return read(FrontendMessage.UNTYPED, length(MAX_LOGIN_BYTES));
  }

  /**
   * Reads an authentication message. Its size limit is small, since the sender is not yet known.
   */
  public FrontendMessage credentials() throws IOException {
    if (in.readUnsignedByte() != FrontendMessage.PASSWORD) {
      throw FrontendMessage.violation("it did not answer the request for a password");
    }
    return read(FrontendMessage.PASSWORD, length(MAX_LOGIN_BYTES));
  }

  /** The start of a message, whose body must be read or skipped next. */
  record Header(char type, int length) {}

  /** COPY data may be of any length, and comes out as several messages if it is long. */
  Header nextHeader() throws IOException {
    if (copyBytesLeft == 0) {
      char type = (char) in.readUnsignedByte();
      if (type != FrontendMessage.COPY_DATA) {
        boolean mayBeLong =
            type == FrontendMessage.QUERY
                || type == FrontendMessage.PARSE
                || type == FrontendMessage.BIND;
        return new Header(type, length(mayBeLong ? MAX_SKIPPED_BYTES : MAX_BYTES));
      }
      copyBytesLeft = length(Integer.MAX_VALUE);
    }
    int piece = Math.min(copyBytesLeft, COPY_PIECE_BYTES);
    copyBytesLeft -= piece;
    return new Header(FrontendMessage.COPY_DATA, piece);
  }

  FrontendMessage read(Header header) throws IOException {
    return read(header.type(), header.length());
  }

  void skip(Header header) throws IOException {
    in.skipNBytes(header.length());
  }

  private int length(int limit) throws IOException {
    int length = in.readInt();
    if (length < Integer.BYTES || length > limit) {
      throw FrontendMessage.violation(
          "a message claims %d bytes, and the most is %d"
              .formatted(Integer.toUnsignedLong(length), limit));
    }
    return length - Integer.BYTES;
  }

  private FrontendMessage read(char type, int length) throws IOException {
    byte[] body = new byte[length];
    in.readFully(body);
    return new FrontendMessage(type, body);
  }
}
