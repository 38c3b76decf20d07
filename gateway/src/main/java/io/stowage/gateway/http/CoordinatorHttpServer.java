package io.stowage.gateway.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.gateway.server.UnauthenticatedConnections;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Serves HTTP and HTTPS on one port, so that health checks need no certificate while logins are
 * encrypted. Netty parses the requests, and each is answered on a virtual thread.
 */
public final class CoordinatorHttpServer implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 256 << 10;
  private static final int MAX_CONNECTIONS = 256;

  /** The time in which a connection must send a request and read the answer. */
  private static final Duration EXCHANGE_TIME = Duration.ofSeconds(60);

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final Channel listener;

  /** Returns once it listens. The handler may block. */
  public CoordinatorHttpServer(
      NodeAddress address,
      boolean sharesPort,
      ClientTlsPolicy tls,
      Function<WebRequest, WebResponse> handler) {
    // Credentials belong to a request, so an HTTP connection never counts as authenticated.
    UnauthenticatedConnections connections =
        new UnauthenticatedConnections(MAX_CONNECTIONS, EXCHANGE_TIME);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT), sharesPort)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new TlsDetector(tls),
                            new HttpServerCodec(),
                            new HttpMemoryGuard(),
                            new HttpObjectAggregator(MAX_BODY_BYTES),
                            new HttpConnectionHandler(channel, connections, handler));
                  }
                })
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      var _ = loop.shutdownGracefully();
      throw address.cannotListen(new IOException(bound.cause().getMessage(), bound.cause()));
    }
    listener = bound.channel();
  }

  /** Runs a task that does not block, again and again until the server is closed. */
  public void repeat(Duration interval, Runnable task) {
    var _ =
        loop.scheduleWithFixedDelay(
            task, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  /** Starts TLS if a connection's first byte begins a TLS handshake, as no HTTP method does. */
  private static final class TlsDetector extends ByteToMessageDecoder {
    private static final byte HANDSHAKE_RECORD = 22;
    private final ClientTlsPolicy tls;

    TlsDetector(ClientTlsPolicy tls) {
      this.tls = tls;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.getByte(in.readerIndex()) == HANDSHAKE_RECORD) {
        context.pipeline().replace(this, "tls", tls.context().newHandler(context.alloc()));
      } else {
        context.pipeline().remove(this);
      }
    }
  }
}
