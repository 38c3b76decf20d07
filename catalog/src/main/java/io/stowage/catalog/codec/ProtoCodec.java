package io.stowage.catalog.codec;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.protocol.rpc.RpcMessageCodec;
import io.stowage.protocol.version.VersionedMessageCodec;
import java.util.List;

/**
 * Converts a Java type to the bytes of a protobuf message and back, without building the message.
 * The two are matched by name when the codec is made, which fails if either has something that the
 * other lacks. Only field numbers are stored or sent, so a name can be changed in both places at
 * any time.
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
  private final ProtoMessageBinding binding;

  public ProtoCodec(Class<T> type, M prototype) {
    this.type = type;
    this.prototype = prototype;
    binding = ProtoMessageBinder.bind(TypeToken.of(type), prototype);
  }

  public Class<T> type() {
    return type;
  }

  public M toMessage(T value) {
    return VersionedMessageCodec.parseExactly(
        UnsafeByteOperations.unsafeWrap(encode(value)), prototype);
  }

  public T fromMessage(M message) {
    return decode(message.toByteArray());
  }

  public byte[] encode(T value) {
    return EncodedMessage.writtenBy(out -> binding.writer().accept(value, out)).bytes().get();
  }

  /** Each value after its length. */
  public byte[] encodeAll(List<T> values) {
    ProtoValueBinding.Writer delimited = binding.nested().writer();
    return EncodedMessage.writtenBy(out -> values.forEach(value -> delimited.write(value, out)))
        .bytes()
        .get();
  }

  /** Refuses bytes that hold anything which this release does not know. */
  public T decode(byte[] bytes) {
    return type.cast(binding.decode(bytes));
  }

  public RpcMessageCodec<T> form() {
    return new RpcMessageCodec<>(this::encode, this::decode);
  }
}
