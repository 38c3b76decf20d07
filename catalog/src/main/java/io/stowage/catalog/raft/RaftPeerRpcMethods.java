package io.stowage.catalog.raft;

import com.google.common.primitives.Longs;
import io.stowage.catalog.codec.MembersProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.rejoin.MemberExclusion;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.protocol.rpc.RpcMessageCodec;
import io.stowage.protocol.rpc.RpcMethod;

/**
 * The RPC methods between catalog members: Ratis's own messages, and those of the rejoin protocol.
 */
public final class RaftPeerRpcMethods {
  public static final String SERVICE = "the fellow member";

  private static final RpcMessageCodec<Boolean> FLAG =
      new RpcMessageCodec<>(flag -> new byte[flag ? 1 : 0], bytes -> bytes.length > 0);

  public static final RpcMethod<byte[], byte[]> REQUEST_VOTE = opaque("request vote");
  public static final RpcMethod<byte[], byte[]> APPEND_ENTRIES = opaque("append entries");
  public static final RpcMethod<byte[], byte[]> INSTALL_SNAPSHOT = opaque("install snapshot");
  public static final RpcMethod<byte[], byte[]> ASK = opaque("ask");
  public static final RpcMethod<byte[], byte[]> TEACH = opaque("teach");

  /** Returns whether the exclusion is accepted. */
  public static final RpcMethod<MemberExclusion, Boolean> EXCLUDE =
      new RpcMethod<>(
          "exclude",
          new ProtoCodec<>(MemberExclusion.class, MembersProto.MemberExclusion.getDefaultInstance())
              .form(),
          FLAG);

  /**
   * Answers at once, or after a second if the request says so. A caller that waits for that learns
   * without delay when the member's process ends. It returns whether the member's replica runs, and
   * fails if its disk hangs.
   */
  public static final RpcMethod<Boolean, Boolean> WATCH = new RpcMethod<>("watch", FLAG, FLAG);

  /**
   * A leader calls this before each read, to confirm that it still leads. Only voting members
   * answer.
   */
  public static final RpcMethod<byte[], Long> READ_TERM = number("read term");

  /** The most heap that a member may use. */
  public static final RpcMethod<byte[], Long> READ_HEAP = number("read heap");

  public static final RpcMethod<byte[], CatalogTime> READ_CLOCK =
      new RpcMethod<>(
          "read clock",
          RpcMessageCodec.BYTES,
          new ProtoCodec<>(CatalogTime.class, RecordsProto.CatalogTime.getDefaultInstance())
              .form());

  private RaftPeerRpcMethods() {}

  private static RpcMethod<byte[], byte[]> opaque(String name) {
    return new RpcMethod<>(name, RpcMessageCodec.BYTES, RpcMessageCodec.BYTES);
  }

  private static RpcMethod<byte[], Long> number(String name) {
    return new RpcMethod<>(
        name,
        RpcMessageCodec.BYTES,
        new RpcMessageCodec<>(Longs::toByteArray, Longs::fromByteArray));
  }
}
