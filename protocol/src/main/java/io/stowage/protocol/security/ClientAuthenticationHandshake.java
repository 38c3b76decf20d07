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

/** Opens a connection with TLS or, where that is allowed, with a {@link LoopbackHmacProof}. */
final class ClientAuthenticationHandshake extends ByteToMessageDecoder {
  private final AuthenticationGate gate;
  private final byte[] nonce = LoopbackHmacProof.nonce();

  ClientAuthenticationHandshake(AuthenticationGate gate) {
    this.gate = gate;
  }

  @Override
  public void channelActive(ChannelHandlerContext context)
      throws SSLException, GeneralSecurityException {
    if (LoopbackHmacProof.isAllowed(gate.keyring(), context.channel().remoteAddress())) {
      byte[] offer = proof(context.channel()).of(Step.OFFER, nonce);
      var _ =
          context.writeAndFlush(
              Unpooled.wrappedBuffer(new byte[] {LoopbackHmacProof.PLAIN}, nonce, offer));
    } else {
      gate.switchToTls(context);
    }
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException, GeneralSecurityException {
    if (in.getByte(in.readerIndex()) == LoopbackHmacProof.USE_TLS) {
      in.skipBytes(1);
      gate.switchToTls(context);
    } else if (in.readableBytes() >= LoopbackHmacProof.OPENING_BYTES) {
      byte[] theirs = LoopbackHmacProof.read(in.skipBytes(1));
      LoopbackHmacProof proof = proof(context.channel());
      if (!proof.matches(LoopbackHmacProof.read(in), Step.ACCEPTANCE, nonce, theirs)) {
        throw new SSLException("its proof is wrong");
      }
      var _ = context.write(Unpooled.wrappedBuffer(proof.of(Step.CONFIRMATION, nonce, theirs)));
      gate.open(proof.authority());
      context.pipeline().remove(this);
    }
  }

  private LoopbackHmacProof proof(Channel channel) {
    return new LoopbackHmacProof(
        gate.keyring().current(), channel.localAddress(), channel.remoteAddress());
  }
}
