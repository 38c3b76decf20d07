package io.stowage.bench.faults.inject;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** TCP streams over loopback that send as fast as they can, and so keep a slow link congested. */
final class CompetingTcpTraffic implements AutoCloseable {
  private static final int WRITE_BYTES = 16 << 10;

  private final List<Socket> sockets = new ArrayList<>();

  private interface Transfer {
    void run() throws IOException;
  }

  CompetingTcpTraffic(int streams) throws IOException {
    try (ServerSocket server = new ServerSocket(0, streams, InetAddress.getLoopbackAddress())) {
      for (int stream = 0; stream < streams; stream++) {
        sockets.add(new Socket(server.getInetAddress(), server.getLocalPort()));
        sockets.add(server.accept());
      }
    }
    for (int first = 0; first < sockets.size(); first += 2) {
      Socket sender = sockets.get(first);
      Socket receiver = sockets.get(first + 1);
      // Closing then discards what is unsent, so the congestion ends at once.
      sender.setSoLinger(true, 0);
      untilClosed(() -> send(sender.getOutputStream()));
      untilClosed(() -> receiver.getInputStream().transferTo(OutputStream.nullOutputStream()));
    }
  }

  private static void send(OutputStream out) throws IOException {
    byte[] bytes = new byte[WRITE_BYTES];
    while (true) {
      out.write(bytes);
    }
  }

  private static void untilClosed(Transfer transfer) {
    Thread.startVirtualThread(
        () -> {
          try {
            transfer.run();
          } catch (IOException _) {
            // The socket has been closed.
          }
        });
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
