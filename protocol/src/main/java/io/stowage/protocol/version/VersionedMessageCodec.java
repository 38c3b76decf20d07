package io.stowage.protocol.version;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Map;

/**
 * Encodes releases, and parses messages strictly, so that one release cannot misread what another
 * has written.
 */
public final class VersionedMessageCodec {
  /** Older releases send these words too, so they must not change. */
  private static final String UNKNOWN_FIELDS = " has fields that this release does not know";

  private VersionedMessageCodec() {}

  public static VersionProto.SoftwareRelease encode(SoftwareRelease release) {
    return VersionProto.SoftwareRelease.newBuilder()
        .setBuild(release.build())
        .setOldestVersion(release.oldestVersion())
        .setNewestVersion(release.newestVersion())
        .build();
  }

  /** Whether a node has refused a message only because its own release is too old for it. */
  public static boolean isAboutUnknownFields(StowageException error) {
    return error.state() == SqlState.PROTOCOL_VIOLATION
        && String.valueOf(error.getMessage()).endsWith(UNKNOWN_FIELDS);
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
      if (known.getSerializedSize() != bytes.size()
          || (SoftwareRelease.isHeldBack()
              && versionOf(known) > SoftwareRelease.CURRENT.newestVersion())) {
        throw new StowageException(SqlState.PROTOCOL_VIOLATION, "a " + name + UNKNOWN_FIELDS);
      }
      return known;
    } catch (InvalidProtocolBufferException e) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION, "a %s cannot be parsed".formatted(name), e);
    }
  }

  /** The highest {@code added_in} among all that the message uses, or 0. It visits every value. */
  public static int versionOf(Message message) {
    int version = 0;
    for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
      version = Math.max(version, field.getKey().getOptions().getExtension(VersionProto.addedIn));
      version = Math.max(version, versionOfValue(field.getValue()));
    }
    return version;
  }

  private static int versionOfValue(Object value) {
    return switch (value) {
      case Message message -> versionOf(message);
      case EnumValueDescriptor constant ->
          constant.getOptions().getExtension(VersionProto.valueAddedIn);
      case List<?> values ->
          values.stream().mapToInt(VersionedMessageCodec::versionOfValue).max().orElse(0);
      default -> 0;
    };
  }
}
