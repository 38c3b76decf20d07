package io.stowage.protocol.version;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * Encodes releases, and parses messages strictly, so that one release cannot misread what another
 * has written.
 */
public final class VersionedMessageCodec {

  private VersionedMessageCodec() {}

  public static VersionProto.SoftwareRelease encode(SoftwareRelease release) {
    return VersionProto.SoftwareRelease.newBuilder()
        .setBuild(release.build())
        .setOldestVersion(release.oldestVersion())
        .setNewestVersion(release.newestVersion())
        .build();
  }

  public static SoftwareRelease decode(VersionProto.SoftwareRelease message) {
    return new SoftwareRelease(
        message.getBuild(), message.getOldestVersion(), message.getNewestVersion());
  }

  /**
   * Protobuf skips the fields that it does not know. A node that did so with a command or a plan
   * would go on with a wrong state or wrong rows, so here they are an error, at any depth.
   */
  @SuppressWarnings("unchecked") // A message's parser makes messages of its own class.
  public static <M extends Message> M parseExactly(ByteString bytes, M prototype) {
    String name = prototype.getDescriptorForType().getName();
    try {
      M known = (M) DiscardUnknownFieldsParser.wrap(prototype.getParserForType()).parseFrom(bytes);
      if (known.getSerializedSize() != bytes.size()) {
        throw unknownFields(name);
      }
      return known;
    } catch (InvalidProtocolBufferException e) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION, "a %s cannot be parsed".formatted(name), e);
    }
  }

  public static StowageException unknownFields(String messageName) {
    return new StowageException(
        SqlState.PROTOCOL_VIOLATION,
        "a %s has fields that this release does not know".formatted(messageName));
  }
}
