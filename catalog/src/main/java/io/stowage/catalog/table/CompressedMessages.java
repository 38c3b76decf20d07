package io.stowage.catalog.table;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.protocol.version.VersionedMessageCodec;

/** Stores a message as one zstd frame. No outcome of a command may depend on that frame's size. */
final class CompressedMessages {
  private static final int FASTEST_LEVEL = 1;

  private CompressedMessages() {}

  static byte[] pack(Message message) {
    return Zstd.compress(message.toByteArray(), FASTEST_LEVEL);
  }

  static <M extends Message> M unpack(ByteString packed, M prototype) {
    return VersionedMessageCodec.parseExactly(
        UnsafeByteOperations.unsafeWrap(Zstd.decompress(packed.toByteArray())), prototype);
  }

  static long unpackedSize(ByteString packed) {
    return Zstd.getFrameContentSize(packed.toByteArray());
  }
}
