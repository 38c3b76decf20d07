package io.stowage.gateway.wire;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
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
  private final Socket socket;
  private FrontendMessageReader in;
  private BackendMessageWriter out;
  private @Nullable SSLEngine engine;

  /** The socket must belong to a channel. */
  public ClientSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    in = new FrontendMessageReader(socket.getInputStream());
    out = new BackendMessageWriter(socket.getOutputStream());
  }

  public FrontendMessageReader in() {
    return in;
  }

  public BackendMessageWriter out() {
    return out;
  }

  public InetAddress peer() {
    return socket.getInetAddress();
  }

  /**
   * Accepts a request for TLS. Any clear text that was read ahead is dropped with the old reader,
   * so that a man in the middle cannot inject a message before the handshake.
   */
  public void startTls(SslContext context) throws IOException {
    socket.getOutputStream().write('S');
    SSLEngine created = context.newEngine(ByteBufAllocator.DEFAULT);
    engine = created;
    TlsChannel channel =
        ServerTlsChannel.newBuilder(socket.getChannel(), unusedContext())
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
