package io.stowage.protocol.security;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/**
 * Holds back what a node writes until the handshake before it in the pipeline has authenticated the
 * peer, and then leaves the pipeline. For the channel's own thread.
 */
@SuppressWarnings("NullAway.Init") // Netty calls handlerAdded before anything else.
final class AuthenticationGate extends ChannelDuplexHandler {
  private static final long HANDSHAKE_SECONDS = 30;

  private final NodeAuthenticator authenticator;
  private final TlsKeyring keyring;
  private final boolean calling;
  private ChannelHandlerContext context;
  private PendingWriteQueue held;
  private Future<?> deadline;
  private Optional<ClusterCertificateAuthority> peer = Optional.empty();

  AuthenticationGate(NodeAuthenticator authenticator, TlsKeyring keyring, boolean calling) {
    this.authenticator = authenticator;
    this.keyring = keyring;
    this.calling = calling;
  }

  TlsKeyring keyring() {
    return keyring;
  }

  /** The authority whose key the peer has proved to hold. */
  Optional<ClusterCertificateAuthority> peer() {
    return peer;
  }

  /** Replaces a handshake's handler by TLS, which gets the bytes that the handler has not read. */
  void switchToTls(ChannelHandlerContext handshake) throws SSLException {
    NodeTls tls = authenticator.tlsFor(keyring);
    SslHandler handler = tls.newHandler(calling, context.alloc());
    var _ =
        handler
            .handshakeFuture()
            .addListener(
                result -> {
                  if (result.isSuccess()) {
                    open(tls.authorityOfPeer(handler));
                  } else {
                    refuse(result.cause());
                  }
                });
    context.pipeline().replace(handshake.handler(), null, handler);
  }

  void open(ClusterCertificateAuthority proved) {
    peer = Optional.of(proved);
    var _ = held.removeAndWriteAll();
    // Flushing can make the channel writable and bring on more writes, which must not be held.
    context.pipeline().remove(this);
    context.flush();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    held = new PendingWriteQueue(context);
    deadline =
        context
            .executor()
            .schedule(
                () -> refuse(new IOException("it has not authenticated itself in time")),
                HANDSHAKE_SECONDS,
                TimeUnit.SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    deadline.cancel(false);
    authenticator.endHandshake(context.channel());
    if (!held.isEmpty()) {
      held.removeAndFailAll(new ClosedChannelException());
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    held.add(message, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
    refuse(new SSLException("it spoke before it was authenticated"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    refuse(cause);
  }

  /**
   * Closes the connection. A caller treats an unauthenticated peer like a node that is down, so
   * such a peer cannot make a job fail.
   */
  private void refuse(Throwable cause) {
    if (!context.channel().isOpen()) {
      return;
    }
    Throwable failure = cause;
    if (cause instanceof SSLException || cause.getCause() instanceof SSLException) {
      String message =
          "%s has not shown this cluster's credentials; give all nodes the same secrets file"
              .formatted(context.channel().remoteAddress());
      authenticator.warn(message + " (" + cause + ")");
      failure = new IOException(message, cause);
    }
    context.fireExceptionCaught(failure);
    var _ = context.channel().close();
  }
}
