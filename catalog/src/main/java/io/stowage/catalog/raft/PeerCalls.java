package io.stowage.catalog.raft;

import com.google.common.primitives.Longs;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.protocol.rpc.Form;
import io.stowage.protocol.rpc.Method;

/**
 * The RPC methods between catalog members: Ratis's own messages, and those of the rejoin protocol.
 */
public final class PeerCalls {
  public static final String SERVICE = "the fellow member";

  public static final Method<byte[], byte[]> REQUEST_VOTE = opaque("request vote");
  public static final Method<byte[], byte[]> APPEND_ENTRIES = opaque("append entries");
  public static final Method<byte[], byte[]> INSTALL_SNAPSHOT = opaque("install snapshot");
  public static final Method<byte[], byte[]> ASK = opaque("ask");
  public static final Method<byte[], byte[]> TEACH = opaque("teach");

  /**
   * A leader calls this before each read, to confirm that it still leads. Only voting members
   * answer.
   */
  public static final Method<byte[], Long> READ_TERM =
      new Method<>("read term", Form.BYTES, new Form<>(Longs::toByteArray, Longs::fromByteArray));

  public static final Method<byte[], CatalogTime> READ_CLOCK =
      new Method<>(
          "read clock",
          Form.BYTES,
          new ProtoCodec<>(CatalogTime.class, RecordsProto.CatalogTime.getDefaultInstance())
              .form());

  private PeerCalls() {}

  private static Method<byte[], byte[]> opaque(String name) {
    return new Method<>(name, Form.BYTES, Form.BYTES);
  }
}
