package io.stowage.protocol.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.protocol.version.VersionProto;
import io.stowage.protocol.version.VersionedMessageCodec;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Checks that two nodes can work together. Each end of a connection first sends its {@link
 * SoftwareRelease}, and ignores all other frames until it has seen that the two run the same
 * release. Requests may follow the greeting at once, so the check costs no round trip.
 */
final class VersionHandshake {
  private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(10);

  private final SoftwareRelease own;
  private final RpcFrame hello;
  private final AtomicLong nextWarning = new AtomicLong(System.nanoTime());

  VersionHandshake(SoftwareRelease own) {
    this.own = own;
    hello =
        new RpcFrame(RpcFrame.Kind.HELLO, 0, "", VersionedMessageCodec.encode(own).toByteArray());
  }

  /** The first frame to be sent. */
  RpcFrame hello() {
    return hello;
  }

  /** For one connection. It leaves the pipeline once the peer is accepted. */
  ChannelHandler gate(Consumer<String> onRefusal) {
    return new SimpleChannelInboundHandler<RpcFrame>() {
      @Override
      protected void channelRead0(ChannelHandlerContext context, RpcFrame frame)
          throws InvalidProtocolBufferException {
        if (frame.kind() != RpcFrame.Kind.HELLO) {
          return;
        }
        SoftwareRelease peer =
            VersionedMessageCodec.decode(VersionProto.SoftwareRelease.parseFrom(frame.body()));
        if (own.worksWith(peer)) {
          context.pipeline().remove(this);
        } else {
          String reason =
              "it runs %s, and this node runs %s; all nodes must run one release, so stop them all and start the newer one"
                  .formatted(peer, own);
          warn("refusing the node at %s: %s".formatted(context.channel().remoteAddress(), reason));
          onRefusal.accept(reason);
        }
      }
    };
  }

  private void warn(String message) {
    long now = System.nanoTime();
    long due = nextWarning.get();
    if (now - due >= 0 && nextWarning.compareAndSet(due, now + BETWEEN_WARNINGS.toNanos())) {
      System.getLogger(VersionHandshake.class.getName()).log(System.Logger.Level.WARNING, message);
    }
  }
}
