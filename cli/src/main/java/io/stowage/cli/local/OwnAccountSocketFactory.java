package io.stowage.cli.local;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/**
 * Makes the JDBC driver's loopback sockets, which connect only to processes of root or of the
 * cluster's account. Those can read its secrets anyway. Any other process could listen on a stopped
 * coordinator's port, relay the login to a running one, and keep the session.
 *
 * <p>It asks Linux's table of connections who accepted this one. On a system without that table,
 * nothing is checked.
 */
public final class OwnAccountSocketFactory extends SocketFactory {
  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));
  private static final String ESTABLISHED = "01";
  private static final String ROOT = "0";
  private static final Duration TO_BE_ACCEPTED = Duration.ofSeconds(15);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  /** One end of a connection. Until a process has accepted it, some kernels call its owner root. */
  private record SocketEnd(String uid, boolean accepted) {}

  private final String clusterUid;

  /** The driver calls this with its {@code socketFactoryArg}. */
  public OwnAccountSocketFactory(String clusterUid) {
    this.clusterUid = clusterUid;
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress server, int timeout) throws IOException {
        super.connect(server, timeout);
        try {
          requireOwnAccount(getPort(), getLocalPort());
        } catch (IOException e) {
          close();
          throw e;
        }
      }
    };
  }

  private void requireOwnAccount(int serverPort, int clientPort) throws IOException {
    long start = System.nanoTime();
    while (System.nanoTime() - start < TO_BE_ACCEPTED.toNanos()) {
      Optional<String> uid =
          find(serverPort, clientPort).filter(SocketEnd::accepted).map(SocketEnd::uid);
      if (uid.isPresent()) {
        if (!uid.get().equals(clusterUid) && !uid.get().equals(ROOT)) {
          throw new IOException(
              "a process of the account %s listens on the coordinator's port %d; stop it"
                  .formatted(uid.get(), serverPort));
        }
        return;
      }
      if (find(clientPort, serverPort).isEmpty()) {
        // There is no table, or the connection has been closed, which the driver will notice.
        return;
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
    }
    throw new SocketTimeoutException(
        "the coordinator on port %d takes no connection".formatted(serverPort));
  }

  private static Optional<SocketEnd> find(int localPort, int remotePort) throws IOException {
    String local = ":%04X".formatted(localPort);
    String remote = ":%04X".formatted(remotePort);
    for (Path table : TABLES.stream().filter(Files::isReadable).toList()) {
      // The columns are: number, local address, remote address, state, three of queues and timers,
      // uid, one more timer, inode.
      try (Stream<String> lines = Files.lines(table)) {
        Optional<SocketEnd> found =
            lines
                .filter(line -> line.contains(local))
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .filter(
                    row ->
                        row.get(1).endsWith(local)
                            && row.get(2).endsWith(remote)
                            && row.get(3).equals(ESTABLISHED))
                .map(row -> new SocketEnd(row.get(7), !row.get(9).equals("0")))
                .findFirst();
        if (found.isPresent()) {
          return found;
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return createSocket(InetAddress.getByName(host), port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    Socket socket = createSocket();
    socket.connect(new InetSocketAddress(host, port));
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("the driver binds its sockets itself");
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("the driver binds its sockets itself");
  }
}
