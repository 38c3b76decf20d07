package io.stowage.catalog.codec;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.protocol.rpc.RpcMessageCodec;
import io.stowage.protocol.version.VersionedMessageCodec;

/**
 * Converts a Java type to a protobuf message and back. The two are matched by name when the codec
 * is made, which fails if either has something that the other lacks. Only field numbers are stored
 * or sent, so a name can be changed in both places at any time.
 *
 * <pre>
 * record Submit(Submission submission,      message Submit { Submission submission = 1;
 *               Optional&lt;String&gt; jobKey)                    optional string job_key = 2; }
 * sealed interface Arrival                  message Arrival { oneof kind {
 *     permits Submit, Refuse                    Submit submit = 1; Refuse refuse = 2; } }
 * </pre>
 *
 * <p>A list or a set is a repeated field, and a map is a map. Where one of these or an optional is
 * nested in another, the inner one is a message with a single field. A field that was not written
 * reads as zero, or as empty. {@link BuiltInProtoBindings} lists the types that have hand-written
 * conversions.
 */
public final class ProtoCodec<T, M extends Message> {
  private final Class<T> type;
  private final M prototype;
  private final ProtoValueBinding binding;

  public ProtoCodec(Class<T> type, M prototype) {
    this.type = type;
    this.prototype = prototype;
    binding = ProtoMessageBindings.of(TypeToken.of(type), prototype);
  }

  public Class<T> type() {
    return type;
  }

  @SuppressWarnings("unchecked") // The binding builds from the prototype.
  public M toMessage(T value) {
    return (M) binding.toProto().apply(value);
  }

  public T fromMessage(M message) {
    return type.cast(binding.fromProto().apply(message));
  }

  public byte[] encode(T value) {
    return toMessage(value).toByteArray();
  }

  /** Refuses bytes that hold anything which this release does not know. */
  public T decode(byte[] bytes) {
    return fromMessage(
        VersionedMessageCodec.parseExactly(UnsafeByteOperations.unsafeWrap(bytes), prototype));
  }

  public RpcMessageCodec<T> form() {
    return new RpcMessageCodec<>(this::encode, this::decode);
  }
}
