package io.stowage.catalog.codec;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.WireFormat;
import io.stowage.catalog.codec.RepliesProto.Reply;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.SessionQuery;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The catalog's requests and their replies as bytes. */
public final class CatalogRequestCodec {
  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final ProtoCodec<CatalogRequest, RequestsProto.CatalogRequest> REQUESTS =
      new ProtoCodec<>(CatalogRequest.class, RequestsProto.CatalogRequest.getDefaultInstance());

  private static final Map<Class<?>, ProtoMessageBinding> REPLIES =
      ProtoMessageBinder.records(CatalogRequest.class)
          .filter(request -> request != SessionQuery.class && request != SnapshotQuery.class)
          .collect(Collectors.toMap(request -> request, CatalogRequestCodec::bindReply));

  private CatalogRequestCodec() {}

  public static byte[] encode(CatalogRequest<?> request) {
    return REQUESTS.encode(request);
  }

  public static CatalogRequest<?> decode(byte[] bytes) {
    return REQUESTS.decode(bytes);
  }

  public static <R> byte[] encodeReply(CatalogRequest<R> request, R reply) {
    return sendable(EncodedMessage.writtenBy(out -> replyTo(request).writer().accept(reply, out)))
        .bytes()
        .get();
  }

  /**
   * A whole {@link CatalogReply}. Refuses one that no message can carry, before its bytes take any
   * memory.
   */
  public static <R> EncodedMessage answer(CatalogRequest<R> request, R reply, long lastNumber) {
    EncodedMessage message =
        EncodedMessage.writtenBy(
            out -> {
              out.varint(
                  ProtoWriter.tag(
                      CatalogReply.ANSWER_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED));
              var _ = replyTo(request).nested().writer().write(reply, out);
              out.varint(
                  ProtoWriter.tag(
                      CatalogReply.LAST_NUMBER_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT));
              out.varint(lastNumber);
            });
    return sendable(message);
  }

  private static EncodedMessage sendable(EncodedMessage message) {
    if (message.size() > RpcTransport.MAX_MESSAGE_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the catalog's answer is too large to send; name fewer tables and views in one statement");
    }
    return message;
  }

  @SuppressWarnings("unchecked") // The field is bound to the request's own R.
  public static <R> R decodeReply(CatalogRequest<R> request, byte[] bytes) {
    return (R) replyTo(request).decode(bytes);
  }

  private static ProtoMessageBinding replyTo(CatalogRequest<?> request) {
    return switch (request) {
      case SessionQuery<?> scoped -> replyTo(scoped.query());
      case SnapshotQuery<?> earlier -> replyTo(earlier.query());
      default -> Objects.requireNonNull(REPLIES.get(request.getClass()));
    };
  }

  private static ProtoMessageBinding bindReply(Class<?> request) {
    return ProtoMessageBinding.ofOnly(
        "Reply",
        new ProtoFieldBinding(
            TypeToken.of(request).resolveType(CatalogRequest.class.getTypeParameters()[0]),
            Reply.getDefaultInstance(),
            ProtoMessageBinder.field(Reply.getDescriptor(), request.getSimpleName())));
  }
}
