package io.stowage.catalog.codec;

import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Base64;

/** The calls of {@code stowage run} and their replies, as the texts that SQL carries. */
public final class NightCallCodec {
  private static final ProtoCodec<NightCall, NightsProto.NightCall> CALL =
      new ProtoCodec<>(NightCall.class, NightsProto.NightCall.getDefaultInstance());
  private static final ProtoCodec<NightReply, NightsProto.NightReply> REPLY =
      new ProtoCodec<>(NightReply.class, NightsProto.NightReply.getDefaultInstance());

  private NightCallCodec() {}

  public static String encode(NightCall call) {
    return Base64.getEncoder().encodeToString(CALL.encode(call));
  }

  public static String encode(NightReply reply) {
    return Base64.getEncoder().encodeToString(REPLY.encode(reply));
  }

  public static NightCall callIn(String text) {
    try {
      return CALL.decode(Base64.getDecoder().decode(text));
    } catch (RuntimeException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "NIGHT takes only what the stowage run of this release gives it",
          e);
    }
  }

  public static NightReply replyIn(String text) {
    return REPLY.decode(Base64.getDecoder().decode(text));
  }
}
