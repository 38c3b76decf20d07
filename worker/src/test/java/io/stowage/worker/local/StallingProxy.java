package io.stowage.worker.local;

import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/** Forwards connections, each of which carries nothing for a while. */
final class StallingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  StallingProxy(NodeAddress target, Duration stall) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket caller = listener.accept();
              Socket callee = new Socket(target.host(), target.port());
              forward(caller, callee, stall);
              forward(callee, caller, Duration.ZERO);
            }
          } catch (IOException _) {
            // The proxy has been closed.
          }
        });
  }

  NodeAddress address() {
    return NodeAddress.loopback(listener.getLocalPort());
  }

  private static void forward(Socket from, Socket to, Duration delay) {
    Thread.startVirtualThread(
        () -> {
          try (InputStream in = from.getInputStream();
              OutputStream out = to.getOutputStream()) {
            Thread.sleep(delay);
            in.transferTo(out);
          } catch (IOException | InterruptedException _) {
            // One of the two ends has closed its connection.
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
