package io.stowage.gateway.wire;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.pgtype.ClientText;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A message from a client, read field by field. One that ends too soon is a protocol violation. */
public final class FrontendMessage {
  public static final char QUERY = 'Q';
  public static final char PARSE = 'P';
  public static final char BIND = 'B';
  public static final char DESCRIBE = 'D';
  public static final char EXECUTE = 'E';
  public static final char CLOSE = 'C';
  public static final char FLUSH = 'H';
  public static final char SYNC = 'S';
  public static final char COPY_DATA = 'd';
  public static final char COPY_DONE = 'c';
  public static final char COPY_FAIL = 'f';
  public static final char PASSWORD = 'p';
  public static final char TERMINATE = 'X';

  /** The messages that open a connection have no type. */
  static final char UNTYPED = 0;

  private final char type;
  private final ByteBuffer body;
  private final @Nullable StowageException refusal;

  FrontendMessage(char type, byte[] body) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
    this.refusal = null;
  }

  /** A message that there was no room for. Reading any field throws the refusal. */
  FrontendMessage(char type, StowageException refusal) {
    this.type = type;
    this.body = ByteBuffer.allocate(0);
    this.refusal = refusal;
  }

  public static StowageException violation(String what) {
    return new StowageException(
        SqlState.PROTOCOL_VIOLATION, "the client broke the protocol: " + what);
  }

  /** The same message, to be read independently of this one. */
  public FrontendMessage fromStart() {
    return refusal == null ? new FrontendMessage(type, body.array()) : this;
  }

  public char type() {
    return type;
  }

  public char letter() {
    return (char) Byte.toUnsignedInt(bytes(1).get());
  }

  public int int16() {
    return bytes(Short.BYTES).getChar();
  }

  public int int32() {
    return bytes(Integer.BYTES).getInt();
  }

  /** A string that ends with a NUL. */
  public String string() {
    int length = 0;
    while (length < body.remaining() && body.get(body.position() + length) != 0) {
      length++;
    }
    return ClientText.decode(bytes(length + 1).limit(length));
  }

  /** A length, and then that many bytes; nothing for NULL. */
  public Optional<ByteBuffer> value() {
    int length = int32();
    return length == -1 ? Optional.empty() : Optional.of(bytes(length));
  }

  /** A count, and then that many elements. */
  public <T> List<T> list(Supplier<T> element) {
    return IntStream.range(0, int16()).mapToObj(_ -> element.get()).toList();
  }

  public ByteBuffer rest() {
    return bytes(body.remaining());
  }

  public int size() {
    return body.capacity();
  }

  private ByteBuffer bytes(int length) {
    if (refusal != null) {
      throw refusal;
    }
    if (length < 0 || length > body.remaining()) {
      throw violation("a message ends before its fields do");
    }
    ByteBuffer bytes = body.slice(body.position(), length);
    body.position(body.position() + length);
    return bytes;
  }
}
