package io.stowage.protocol.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.stowage.protocol.security.LoopbackHmacProof.Step;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Answers a caller's {@link LoopbackHmacProof}. Any other opening must be TLS. */
final class ServerAuthenticationHandshake extends ByteToMessageDecoder {
  private final AuthenticationGate gate;
  private final byte[] nonce = LoopbackHmacProof.nonce();
  private byte[] theirs = {};
  private @Nullable LoopbackHmacProof offered;
  private boolean askedForTls;

  ServerAuthenticationHandshake(AuthenticationGate gate) {
    this.gate = gate;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException, GeneralSecurityException {
    if (offered != null) {
      if (in.readableBytes() >= LoopbackHmacProof.BYTES) {
        confirm(context, offered, LoopbackHmacProof.read(in));
      }
    } else if (askedForTls || in.getByte(in.readerIndex()) != LoopbackHmacProof.PLAIN) {
      gate.switchToTls(context);
    } else if (in.readableBytes() >= LoopbackHmacProof.OPENING_BYTES) {
      theirs = LoopbackHmacProof.read(in.skipBytes(1));
      offered = recognize(context.channel(), LoopbackHmacProof.read(in));
      askedForTls = offered == null;
      var _ =
          context.writeAndFlush(
              offered == null
                  ? Unpooled.wrappedBuffer(new byte[] {LoopbackHmacProof.USE_TLS})
                  : Unpooled.wrappedBuffer(
                      new byte[] {LoopbackHmacProof.PLAIN},
                      nonce,
                      offered.of(Step.ACCEPTANCE, theirs, nonce)));
    }
  }

  private @Nullable LoopbackHmacProof recognize(Channel channel, byte[] offer)
      throws GeneralSecurityException {
    if (LoopbackHmacProof.isAllowed(gate.keyring(), channel.remoteAddress())) {
      for (ClusterCertificateAuthority authority : gate.keyring().trusted()) {
        var proof =
            new LoopbackHmacProof(authority, channel.remoteAddress(), channel.localAddress());
        if (proof.matches(offer, Step.OFFER, theirs)) {
          return proof;
        }
      }
    }
    return null;
  }

  /** An offer alone could be a recording. The confirmation covers this listener's nonce. */
  private void confirm(ChannelHandlerContext context, LoopbackHmacProof proof, byte[] confirmation)
      throws SSLException, GeneralSecurityException {
    if (!proof.matches(confirmation, Step.CONFIRMATION, theirs, nonce)) {
      throw new SSLException("its proof is wrong");
    }
    gate.open(proof.authority());
    context.pipeline().remove(this);
  }
}
