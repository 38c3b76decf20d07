package io.stowage.protocol.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Encodes an RPC request or response as bytes, and decodes it. */
public record RpcMessageCodec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  /** For messages that the callers encode themselves. */
  public static final RpcMessageCodec<byte[]> BYTES =
      new RpcMessageCodec<>(bytes -> bytes, bytes -> bytes);

  /** A protobuf message. Its fields of bytes are not copied out of what arrived. */
  public static <M extends MessageLite> RpcMessageCodec<M> of(Parser<M> parser) {
    return new RpcMessageCodec<>(
        MessageLite::toByteArray, bytes -> parse(parser, ByteBuffer.wrap(bytes)));
  }

  byte[] encode(T value) {
    byte[] bytes = encoder.apply(value);
    if (bytes.length > RpcTransport.MAX_MESSAGE_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes is too large to send between nodes".formatted(bytes.length));
    }
    return bytes;
  }

  /** Parses the remaining bytes, without copying the fields of bytes out of them. */
  public static <M> M parse(Parser<M> parser, ByteBuffer bytes) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (IOException e) {
      throw new StowageException(SqlState.PROTOCOL_VIOLATION, "a message cannot be parsed", e);
    }
  }
}
