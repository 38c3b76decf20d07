package io.stowage.cli.client;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.protocol.rpc.ClusterConnectionUrl;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/**
 * Breaks the connections to a coordinator that has frozen or been cut off, so that their users go
 * on through another.
 *
 * <p>A connection cannot have a timeout, since a job may rightly be silent for hours, and a frozen
 * process's kernel answers keepalives. So each coordinator is asked on the side whether it offers
 * TLS. That takes no login, and none of the user's connections.
 */
public final class CoordinatorWatchdog implements AutoCloseable {
  private static final byte[] SSL_REQUEST =
      Bytes.concat(Ints.toByteArray(2 * Integer.BYTES), Ints.toByteArray(80877103));

  private final Duration silence;
  private final Map<URI, Set<Connection>> connections = new ConcurrentHashMap<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** A coordinator is asked after each such time, and has as long to answer. */
  public CoordinatorWatchdog(Duration silence) {
    this.silence = silence;
  }

  public void watch(URI coordinator, Connection connection) {
    connections
        .computeIfAbsent(
            coordinator,
            _ -> {
              Set<Connection> own = ConcurrentHashMap.newKeySet();
              Thread.startVirtualThread(() -> guard(coordinator, own));
              return own;
            })
        .add(connection);
  }

  private void guard(URI coordinator, Set<Connection> own) {
    while (!Uninterruptibles.awaitUninterruptibly(closed, silence)) {
      own.removeIf(CoordinatorWatchdog::isClosed);
      List<Connection> open = List.copyOf(own);
      // The second question keeps a pause of this process from counting against the coordinator.
      if (!open.isEmpty() && isSilent(coordinator) && isSilent(coordinator)) {
        open.forEach(CoordinatorWatchdog::abort);
      }
    }
  }

  /** One that refuses new connections may still be finishing its jobs. */
  private boolean isSilent(URI coordinator) {
    int millis = Math.toIntExact(silence.toMillis());
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(
              coordinator.getHost(), new ClusterConnectionUrl(coordinator).address().port()),
          millis);
      socket.setSoTimeout(millis);
      socket.getOutputStream().write(SSL_REQUEST);
      var _ = socket.getInputStream().read();
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException || e instanceof NoRouteToHostException;
    }
  }

  private static boolean isClosed(Connection connection) {
    try {
      return connection.isClosed();
    } catch (SQLException _) {
      return true;
    }
  }

  private static void abort(Connection connection) {
    try {
      connection.abort(Thread::startVirtualThread);
    } catch (SQLException _) {
      // It has been closed meanwhile.
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
