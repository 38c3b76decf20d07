package io.stowage.worker.local;

import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Forwards connections, each of which carries nothing for a while. It can also pause all of them.
 */
final class StallingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicLong bytesBeforePause = new AtomicLong(Long.MAX_VALUE);
  private final CompletableFuture<Void> paused = new CompletableFuture<>();
  private final CompletableFuture<Void> resumed = new CompletableFuture<>();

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

  /** Pauses once, after about so many bytes in either direction. The result completes then. */
  CompletableFuture<Void> pauseAfter(long bytes) {
    bytesBeforePause.set(bytes);
    return paused;
  }

  void resume() {
    resumed.complete(null);
  }

  private void forward(Socket from, Socket to, Duration delay) {
    Thread.startVirtualThread(
        () -> {
          try (InputStream in = from.getInputStream();
              OutputStream out = to.getOutputStream()) {
            Thread.sleep(delay);
            byte[] buffer = new byte[8192];
            for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
              if (bytesBeforePause.addAndGet(-length) < 0) {
                paused.complete(null);
                resumed.join();
              }
              out.write(buffer, 0, length);
            }
          } catch (IOException | InterruptedException _) {
            // One of the two ends has closed its connection.
          }
        });
  }

  @Override
  public void close() throws IOException {
    resume();
    listener.close();
  }
}
