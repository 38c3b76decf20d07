package io.stowage.catalog.codec;

import com.google.protobuf.MessageLite;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A message whose size is known. A large one takes no memory until its bytes are asked for, and is
 * then encoded again.
 */
public record EncodedMessage(long size, Supplier<byte[]> bytes) {
  private static final int FIRST_CAPACITY = 1024;
  private static final int MOST_KEPT_BYTES = 256 << 10;

  public static EncodedMessage of(MessageLite message) {
    return new EncodedMessage(message.getSerializedSize(), message::toByteArray);
  }

  static EncodedMessage writtenBy(Consumer<ProtoWriter> fields) {
    var first = new ProtoWriter(FIRST_CAPACITY, MOST_KEPT_BYTES);
    fields.accept(first);
    long size = first.position();
    if (size <= MOST_KEPT_BYTES) {
      return new EncodedMessage(size, first::toBytes);
    }
    return new EncodedMessage(
        size,
        () -> {
          var exact = new ProtoWriter(Math.toIntExact(size), (int) size);
          fields.accept(exact);
          return exact.toBytes();
        });
  }
}
