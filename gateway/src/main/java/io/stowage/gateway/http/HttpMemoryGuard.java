package io.stowage.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;

/**
 * Keeps what a connection holds in proportion to the limit on one request. It stands before Netty's
 * aggregator, which keeps the pieces of a body and answers some requests by itself.
 */
final class HttpMemoryGuard extends ChannelInboundHandlerAdapter {
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest && !context.channel().isWritable()) {
      // The client asks again although it has not read its answers, which would pile up.
      ReferenceCountUtil.release(message);
      var _ = context.close();
    } else if (message instanceof HttpContent piece && piece.content().isReadable()) {
      // A piece of one byte would keep the whole buffer in which it arrived.
      HttpContent copy = piece.replace(Unpooled.copiedBuffer(piece.content()));
      copy.setDecoderResult(piece.decoderResult());
      piece.release();
      context.fireChannelRead(copy);
    } else {
      context.fireChannelRead(message);
    }
  }
}
