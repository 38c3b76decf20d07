package io.stowage.gateway.wire;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tlschannel.ServerTlsChannel;
import tlschannel.TlsChannel;

/** The two directions of a client's socket, which begin in the clear and may change to TLS. */
public final class ClientSocket implements Closeable {
  private final SocketChannel socket;
  private final InetAddress peer;
  private final boolean isUnix;
  private FrontendMessageReader in;
  private BackendMessageWriter out;
  private @Nullable SSLEngine engine;

  /** The channel must block. */
  public ClientSocket(SocketChannel socket) throws IOException {
    this.socket = socket;
    peer = peerOf(socket);
    isUnix = socket.getLocalAddress() instanceof UnixDomainSocketAddress;
    if (!isUnix) {
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    }
    in = new FrontendMessageReader(Channels.newInputStream(socket));
    out = new BackendMessageWriter(Channels.newOutputStream(socket));
  }

  /** A client of a Unix socket counts as one on loopback. */
  public static InetAddress peerOf(SocketChannel socket) throws IOException {
    return socket.getRemoteAddress() instanceof InetSocketAddress remote
        ? remote.getAddress()
        : InetAddress.getLoopbackAddress();
  }

  /** Over such a socket libpq never uses TLS, and nobody can listen in. */
  public boolean isUnix() {
    return isUnix;
  }

  public FrontendMessageReader in() {
    return in;
  }

  public BackendMessageWriter out() {
    return out;
  }

  public InetAddress peer() {
    return peer;
  }

  /**
   * Accepts a request for TLS. Any clear text that was read ahead is dropped with the old reader,
   * so that a man in the middle cannot inject a message before the handshake.
   */
  public void startTls(SslContext context) throws IOException {
    Channels.newOutputStream(socket).write('S');
    SSLEngine created = context.newEngine(ByteBufAllocator.DEFAULT);
    engine = created;
    TlsChannel channel =
        ServerTlsChannel.newBuilder(socket, unusedContext())
            .withEngineFactory(_ -> created)
            .build();
    channel.handshake();
    in = new FrontendMessageReader(Channels.newInputStream(channel));
    out = new BackendMessageWriter(Channels.newOutputStream(new FailWhenClosed(channel)));
  }

  /**
   * Once the client has sent close_notify, the library's writes take no bytes and report no error.
   * That is the only way in which a write over a blocking socket takes none: it waits for a client
   * that is merely slow.
   */
  private record FailWhenClosed(TlsChannel channel) implements WritableByteChannel {
    @Override
    public int write(ByteBuffer bytes) throws IOException {
      int written = channel.write(bytes);
      if (written == 0 && bytes.hasRemaining()) {
        throw new ClosedChannelException();
      }
      return written;
    }

    @Override
    public boolean isOpen() {
      return channel.isOpen();
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  /** The library asks for a context, although the engine comes from elsewhere. */
  private static SSLContext unusedContext() throws SSLException {
    try {
      return SSLContext.getInstance("TLS");
    } catch (NoSuchAlgorithmException e) {
      throw new SSLException(e);
    }
  }

  /**
   * Closes the socket without sending close_notify, which would block if the client does not read.
   */
  @Override
  public void close() throws IOException {
    try (socket) {
      ReferenceCountUtil.release(engine);
    }
  }
}
