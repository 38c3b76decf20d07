package io.stowage.catalog.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.version.VersionedMessageCodec;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Writes a Java value as all the fields of a message, and reads it back.
 *
 * @param reader reads to the end of its input
 */
record ProtoMessageBinding(
    String name, BiConsumer<Object, ProtoWriter> writer, ProtoValueBinding.Reader reader) {
  private static final byte[] NO_FIELDS = {};

  Object decode(byte[] bytes) {
    try {
      return reader.read(CodedInputStream.newInstance(bytes));
    } catch (IOException e) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION, "a %s cannot be parsed".formatted(name), e);
    }
  }

  /** The binding of this message as a field of another. */
  ProtoValueBinding nested() {
    return new ProtoValueBinding(
        WireFormat.WIRETYPE_LENGTH_DELIMITED,
        (value, out) -> {
          long start = out.startDelimited();
          writer.accept(value, out);
          return out.endDelimited(start);
        },
        in -> {
          int outer = in.pushLimit(in.readRawVarint32());
          Object value = reader.read(in);
          in.popLimit(outer);
          return value;
        },
        () -> decode(NO_FIELDS));
  }

  /**
   * Binds a message to a Java value that has one part for each of these fields.
   *
   * @param partOf gives a value's part at a position among the fields
   */
  static ProtoMessageBinding ofParts(
      String name,
      List<ProtoFieldBinding> all,
      BiFunction<Object, Integer, Object> partOf,
      Function<Object[], Object> fromParts) {
    ProtoFieldBinding[] fields = all.toArray(ProtoFieldBinding[]::new);
    int[] byNumber =
        IntStream.range(0, fields.length)
            .boxed()
            .sorted(Comparator.comparingInt(i -> fields[i].number()))
            .mapToInt(i -> i)
            .toArray();
    int[] numbers = Arrays.stream(byNumber).map(i -> fields[i].number()).toArray();
    return new ProtoMessageBinding(
        name,
        (value, out) -> {
          for (int i : byNumber) {
            fields[i].write(partOf.apply(value, i), out);
          }
        },
        in -> {
          Object[] parts = new Object[fields.length];
          for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            int rank = Arrays.binarySearch(numbers, WireFormat.getTagFieldNumber(tag));
            if (rank < 0) {
              throw VersionedMessageCodec.unknownFields(name);
            }
            parts[byNumber[rank]] = fields[byNumber[rank]].read(tag, in, parts[byNumber[rank]]);
          }
          for (int i = 0; i < parts.length; i++) {
            parts[i] = fields[i].finish(parts[i]);
          }
          return fromParts.apply(parts);
        });
  }

  /** Binds a message to the value of its only field. */
  static ProtoMessageBinding ofOnly(String name, ProtoFieldBinding field) {
    return ofParts(name, List.of(field), (value, _) -> value, parts -> parts[0]);
  }
}
