package io.stowage.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.stowage.gateway.server.UnauthenticatedConnections;
import java.net.InetAddress;
import java.util.Optional;
import java.util.function.Function;

/** Answers the requests of one HTTP connection, one at a time. */
final class HttpConnectionHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final System.Logger LOGGER =
      System.getLogger(HttpConnectionHandler.class.getName());

  /**
   * An answer is written in slices, so that a client that stops reading holds only one in the
   * socket's buffers.
   */
  private static final int SLICE_BYTES = 64 << 10;

  /**
   * Pages may load only this server's files, and may not run inline scripts or styles. Trusted
   * Types make the browser refuse to parse any string as HTML, so a table's name stays text even if
   * a script mishandles it.
   */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

  private final Channel channel;
  private final InetAddress client;
  private final UnauthenticatedConnections connections;
  private final Function<WebRequest, WebResponse> handler;

  /** Only the event loop uses these two. */
  private boolean answering;

  private boolean inputEnded;

  HttpConnectionHandler(
      SocketChannel channel,
      UnauthenticatedConnections connections,
      Function<WebRequest, WebResponse> handler) {
    this.channel = channel;
    this.client = channel.remoteAddress().getAddress();
    this.connections = connections;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    restartTimeLimit();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connections.release(channel);
  }

  /** A client that has closed its own half of the connection still gets its answer. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      if (!answering) {
        disconnect();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.log(System.Logger.Level.DEBUG, "an HTTP connection failed", cause);
    disconnect();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
    if (answering) {
      // Pipelined requests are not queued. HTTP lets a server close instead.
      disconnect();
      return;
    }
    answering = true;
    restartTimeLimit();
    Optional<WebRequest> request = decode(message);
    boolean keepAlive = request.isPresent() && HttpUtil.isKeepAlive(message);
    Thread.ofVirtual()
        .name("http-request")
        .start(
            () ->
                send(
                    request
                        .map(this::answer)
                        .orElseGet(() -> WebResponse.text(400, "The request is not valid HTTP.\n")),
                    keepAlive));
  }

  private Optional<WebRequest> decode(FullHttpRequest message) {
    if (message.decoderResult().isFailure()) {
      return Optional.empty();
    }
    try {
      QueryStringDecoder target = new QueryStringDecoder(message.uri());
      return Optional.of(
          new WebRequest(
              message.method().name(),
              target.path(),
              target.parameters(),
              Optional.ofNullable(message.headers().get(HttpHeaderNames.AUTHORIZATION)),
              message.headers().get(HttpHeaderNames.CONTENT_TYPE, ""),
              Optional.of(message.content())
                  .filter(body -> ByteBufUtil.isText(body, UTF_8))
                  .map(body -> body.toString(UTF_8)),
              client,
              channel.pipeline().get(SslHandler.class) != null));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private WebResponse answer(WebRequest request) {
    try {
      return handler.apply(request);
    } catch (RuntimeException e) {
      LOGGER.log(System.Logger.Level.ERROR, "an HTTP request failed unexpectedly", e);
      return WebResponse.text(
          500, "Internal error. Please report it, with the details from the coordinator's log.\n");
    }
  }

  private void send(WebResponse response, boolean keepAlive) {
    ByteBuf body = Unpooled.wrappedBuffer(response.body().shared());
    var _ = channel.write(headOf(response, keepAlive));
    while (body.readableBytes() > SLICE_BYTES) {
      var _ =
          channel
              .writeAndFlush(new DefaultHttpContent(body.readRetainedSlice(SLICE_BYTES)))
              .awaitUninterruptibly();
    }
    channel
        .eventLoop()
        .execute(
            () -> {
              var _ = channel.write(new DefaultHttpContent(body));
              var _ =
                  channel
                      .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
                      .addListener(
                          _ -> {
                            response.whenGone().run();
                            answering = !keepAlive;
                            if (!keepAlive || inputEnded) {
                              disconnect();
                            }
                          });
            });
  }

  private static DefaultHttpResponse headOf(WebResponse response, boolean keepAlive) {
    DefaultHttpResponse head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    head.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .set(HttpHeaderNames.CONTENT_LENGTH, response.body().shared().length)
        .set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    if (head.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      // Basic is accepted but never asked for. A browser would remember it and add it to other
      // sites' requests.
      head.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return head;
  }

  private void restartTimeLimit() {
    connections.release(channel);
    connections.add(channel, client, this::disconnect);
  }

  private void disconnect() {
    var _ = channel.close();
  }
}
