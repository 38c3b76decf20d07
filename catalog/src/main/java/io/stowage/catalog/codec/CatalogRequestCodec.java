package io.stowage.catalog.codec;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stowage.catalog.codec.RepliesProto.Reply;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.SessionQuery;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.RpcTransport;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The catalog's requests and their replies as bytes. */
public final class CatalogRequestCodec {
  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final ProtoCodec<CatalogRequest, RequestsProto.CatalogRequest> REQUESTS =
      new ProtoCodec<>(CatalogRequest.class, RequestsProto.CatalogRequest.getDefaultInstance());

  private static final Map<Class<?>, ProtoFieldBinding> REPLIES =
      ProtoMessageBindings.records(CatalogRequest.class)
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
    return toMessage(request, reply).toByteArray();
  }

  /** Refuses a reply that no message can carry, before its bytes take any memory. */
  public static <R> Reply toMessage(CatalogRequest<R> request, R reply) {
    var message =
        (Reply) ProtoMessageBindings.messageOf(replyTo(request), reply, Reply.getDefaultInstance());
    if (Integer.toUnsignedLong(message.getSerializedSize()) > RpcTransport.MAX_MESSAGE_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the catalog's answer is too large to send; name fewer tables and views in one statement");
    }
    return message;
  }

  @SuppressWarnings("unchecked") // The field is bound to the request's own R.
  public static <R> R decodeReply(CatalogRequest<R> request, byte[] bytes) {
    try {
      return (R) replyTo(request).reader().apply(Reply.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION, "the catalog's reply cannot be parsed", e);
    }
  }

  private static ProtoFieldBinding replyTo(CatalogRequest<?> request) {
    return switch (request) {
      case SessionQuery<?> scoped -> replyTo(scoped.query());
      case SnapshotQuery<?> earlier -> replyTo(earlier.query());
      default -> Objects.requireNonNull(REPLIES.get(request.getClass()));
    };
  }

  private static ProtoFieldBinding bindReply(Class<?> request) {
    return ProtoFieldBinding.of(
        TypeToken.of(request).resolveType(CatalogRequest.class.getTypeParameters()[0]),
        Reply.getDefaultInstance(),
        ProtoMessageBindings.field(Reply.getDescriptor(), request.getSimpleName()));
  }
}
