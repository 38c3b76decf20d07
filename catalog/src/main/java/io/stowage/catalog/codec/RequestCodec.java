package io.stowage.catalog.codec;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stowage.catalog.codec.RepliesProto.Reply;
import io.stowage.catalog.request.Request;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The catalog's requests and their replies as bytes. */
public final class RequestCodec {
  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final ProtoCodec<Request, RequestsProto.Request> REQUESTS =
      new ProtoCodec<>(Request.class, RequestsProto.Request.getDefaultInstance());

  private static final Map<Class<?>, FieldBinding> REPLIES =
      MessageBindings.records(Request.class)
          .collect(Collectors.toMap(request -> request, RequestCodec::bindReply));

  private RequestCodec() {}

  public static byte[] encode(Request<?> request) {
    return REQUESTS.encode(request);
  }

  public static Request<?> decode(byte[] bytes) {
    return REQUESTS.decode(bytes);
  }

  public static <R> byte[] encodeReply(Request<R> request, R reply) {
    return MessageBindings.messageOf(replyTo(request), reply, Reply.getDefaultInstance())
        .toByteArray();
  }

  /** Skips the fields that a later release has added. */
  @SuppressWarnings("unchecked") // The field is bound to the request's own R.
  public static <R> R decodeReply(Request<R> request, byte[] bytes) {
    try {
      return (R) replyTo(request).reader().apply(Reply.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION, "the catalog's reply cannot be parsed", e);
    }
  }

  private static FieldBinding replyTo(Request<?> request) {
    return Objects.requireNonNull(REPLIES.get(request.getClass()));
  }

  private static FieldBinding bindReply(Class<?> request) {
    return FieldBinding.of(
        TypeToken.of(request).resolveType(Request.class.getTypeParameters()[0]),
        Reply.getDefaultInstance(),
        MessageBindings.field(Reply.getDescriptor(), request.getSimpleName()));
  }
}
