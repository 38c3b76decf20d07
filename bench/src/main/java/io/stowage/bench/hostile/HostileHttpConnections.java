package io.stowage.bench.hostile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Connections to the console's port that never log in, never read, and never end a request. */
final class HostileHttpConnections {
  private static final int CONNECTIONS = 200;
  private static final Duration TIME = Duration.ofSeconds(3);

  private static final List<String> REQUESTS =
      List.of(
          "GET / HTTP/1.1\r\nExpect: x\r\n\r\n".repeat(100_000),
          "POST /api/jobs HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
              + ("1;" + "x".repeat(4000) + "\r\nA\r\n").repeat(1000),
          "GET /" + "x".repeat(370_000));

  private HostileHttpConnections() {}

  static void run(HostileFuzzEpisode attack) {
    ByteBuffer request = US_ASCII.encode(attack.oneOf(REQUESTS));
    var address = new InetSocketAddress(attack.console().getHost(), attack.console().getPort());
    List<SocketChannel> connections = new ArrayList<>();
    List<ByteBuffer> unsent = new ArrayList<>();
    try {
      try {
        while (connections.size() < CONNECTIONS) {
          connections.add(SocketChannel.open(address));
          connections.getLast().configureBlocking(false);
          unsent.add(request.duplicate());
        }
        for (long end = System.nanoTime() + TIME.toNanos(); System.nanoTime() - end < 0; ) {
          for (int i = 0; i < CONNECTIONS; i++) {
            send(connections.get(i), unsent.get(i));
          }
          Thread.sleep(Duration.ofMillis(10));
        }
      } finally {
        for (SocketChannel connection : connections) {
          connection.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void send(SocketChannel connection, ByteBuffer unsent) {
    try {
      connection.write(unsent);
    } catch (IOException _) {
      // The coordinator is right to close the connection.
      unsent.position(unsent.limit());
    }
  }
}
