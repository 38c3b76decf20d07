package io.stowage.protocol.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.stowage.protocol.security.LoopbackProof.Step;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Answers a caller's {@link LoopbackProof}. Any other opening must be TLS. */
final class ListenerHandshake extends ByteToMessageDecoder {
  private final AuthenticationGate gate;
  private final byte[] nonce = LoopbackProof.nonce();
  private byte[] theirs = {};
  private @Nullable LoopbackProof offered;
  private boolean askedForTls;

  ListenerHandshake(AuthenticationGate gate) {
    this.gate = gate;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException, GeneralSecurityException {
    if (offered != null) {
      if (in.readableBytes() >= LoopbackProof.BYTES) {
        confirm(context, offered, LoopbackProof.read(in));
      }
    } else if (askedForTls || in.getByte(in.readerIndex()) != LoopbackProof.PLAIN) {
      gate.switchToTls(context);
    } else if (in.readableBytes() >= LoopbackProof.OPENING_BYTES) {
      theirs = LoopbackProof.read(in.skipBytes(1));
      offered = recognize(context.channel(), LoopbackProof.read(in));
      askedForTls = offered == null;
      var _ =
          context.writeAndFlush(
              offered == null
                  ? Unpooled.wrappedBuffer(new byte[] {LoopbackProof.USE_TLS})
                  : Unpooled.wrappedBuffer(
                      new byte[] {LoopbackProof.PLAIN},
                      nonce,
                      offered.of(Step.ACCEPTANCE, theirs, nonce)));
    }
  }

  private @Nullable LoopbackProof recognize(Channel channel, byte[] offer)
      throws GeneralSecurityException {
    if (LoopbackProof.isAllowed(gate.keyring(), channel.remoteAddress())) {
      for (Authority authority : gate.keyring().trusted()) {
        var proof = new LoopbackProof(authority, channel.remoteAddress(), channel.localAddress());
        if (proof.matches(offer, Step.OFFER, theirs)) {
          return proof;
        }
      }
    }
    return null;
  }

  /** An offer alone could be a recording. The confirmation covers this listener's nonce. */
  private void confirm(ChannelHandlerContext context, LoopbackProof proof, byte[] confirmation)
      throws SSLException, GeneralSecurityException {
    if (!proof.matches(confirmation, Step.CONFIRMATION, theirs, nonce)) {
      throw new SSLException("its proof is wrong");
    }
    gate.open(proof.authority());
    context.pipeline().remove(this);
  }
}
