package io.stowage.protocol.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.protocol.version.VersionProto;
import java.time.Duration;
import java.time.zone.ZoneRulesProvider;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Checks that two nodes can work together. Each end of a connection first sends its {@link
 * SoftwareRelease}, and ignores all other frames until it has seen that the two run the same
 * release, with the same time zone rules. Requests may follow the greeting at once, so the check
 * costs no round trip.
 */
final class VersionHandshake {
  private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(10);

  private final SoftwareRelease own;
  private final String timeZoneRules;
  private final RpcFrame hello;
  private final AtomicLong nextWarning = new AtomicLong(System.nanoTime());

  VersionHandshake(SoftwareRelease own) {
    this(own, ZoneRulesProvider.getVersions("UTC").lastKey());
  }

  /** {@code timeZoneRules} is an edition of the JDK's database, such as 2025b. */
  VersionHandshake(SoftwareRelease own, String timeZoneRules) {
    this.own = own;
    this.timeZoneRules = timeZoneRules;
    var greeting =
        VersionProto.Hello.newBuilder()
            .setBuild(own.build())
            .setOldestVersion(own.oldestVersion())
            .setNewestVersion(own.newestVersion())
            .setTimeZoneRules(timeZoneRules);
    hello = new RpcFrame(RpcFrame.Kind.HELLO, 0, "", greeting.build().toByteArray());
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
        Optional<String> reason = objectionTo(VersionProto.Hello.parseFrom(frame.body()));
        if (reason.isEmpty()) {
          context.pipeline().remove(this);
        } else {
          warn(
              "refusing the node at %s: %s"
                  .formatted(context.channel().remoteAddress(), reason.get()));
          onRefusal.accept(reason.get());
        }
      }
    };
  }

  /** With other rules, two workers could put one instant on different days. */
  private Optional<String> objectionTo(VersionProto.Hello peer) {
    var release =
        new SoftwareRelease(peer.getBuild(), peer.getOldestVersion(), peer.getNewestVersion());
    if (!own.worksWith(release)) {
      return Optional.of(
          "it runs %s, and this node runs %s; all nodes must run one release, so stop them all and start the newer one"
              .formatted(release, own));
    }
    if (!timeZoneRules.equals(peer.getTimeZoneRules())) {
      return Optional.of(
          "its JDK has the time zone rules %s, and this node's has %s; stop all nodes, and start them with one JDK"
              .formatted(peer.getTimeZoneRules(), timeZoneRules));
    }
    return Optional.empty();
  }

  private void warn(String message) {
    long now = System.nanoTime();
    long due = nextWarning.get();
    if (now - due >= 0 && nextWarning.compareAndSet(due, now + BETWEEN_WARNINGS.toNanos())) {
      System.getLogger(VersionHandshake.class.getName()).log(System.Logger.Level.WARNING, message);
    }
  }
}
