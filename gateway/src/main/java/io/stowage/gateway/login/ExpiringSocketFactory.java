package io.stowage.gateway.login;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Closes each socket a fixed time after it was made. The LDAP library's own timeouts leave out the
 * TLS handshake, for which it would wait for ever.
 */
final class ExpiringSocketFactory extends SocketFactory {
  private final SocketFactory sockets;
  private final Duration lifetime;

  ExpiringSocketFactory(SocketFactory sockets, Duration lifetime) {
    this.sockets = sockets;
    this.lifetime = lifetime;
  }

  @Override
  public Socket createSocket() throws IOException {
    Socket socket = sockets.createSocket();
    CompletableFuture.delayedExecutor(
            lifetime.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(
            () -> {
              try {
                socket.close();
              } catch (IOException _) {
                // Whoever still uses it gets an error either way.
              }
            });
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw onlyUnconnected();
  }

  private static UnsupportedOperationException onlyUnconnected() {
    return new UnsupportedOperationException("a socket must expire from before it connects");
  }
}
