package io.stowage.acceptance.commands;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;

/** Relays one connection without TLS to a local port, and breaks it at a Sync of its client. */
final class SyncCuttingRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  /**
   * Breaks the connection at the first Sync after so many Executes.
   *
   * @param passesSync whether the server gets that Sync and answers it, unheard by the client
   */
  SyncCuttingRelay(int serverPort, int executes, boolean passesSync) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try (Socket client = listener.accept();
              Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            relay(client, server, executes, passesSync);
          } catch (IOException | InterruptedException _) {
            // One side has left, and the other now finds out.
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  private static void relay(Socket client, Socket server, int executes, boolean passesSync)
      throws IOException, InterruptedException {
    var in = new DataInputStream(client.getInputStream());
    OutputStream out = server.getOutputStream();
    byte[] startup = readBody(in);
    // A request for encryption has a length and a code, and nothing else.
    for (; startup.length == 2 * Integer.BYTES; startup = readBody(in)) {
      client.getOutputStream().write('N');
    }
    out.write(startup);
    AtomicBoolean isCut = new AtomicBoolean();
    Thread answers = Thread.startVirtualThread(() -> passAnswers(server, client, isCut));
    for (int left = executes; !isCut.get(); ) {
      byte type = in.readByte();
      left -= type == 'E' ? 1 : 0;
      isCut.set(type == 'S' && left <= 0);
      if (!isCut.get() || passesSync) {
        out.write(Bytes.concat(new byte[] {type}, readBody(in)));
      }
    }
    if (passesSync) {
      answers.join();
    }
  }

  /** Once the connection is cut, this ends at the first ReadyForQuery. */
  private static void passAnswers(Socket server, Socket client, AtomicBoolean isCut) {
    try {
      var in = new DataInputStream(server.getInputStream());
      while (true) {
        byte type = in.readByte();
        byte[] body = readBody(in);
        if (type == 'Z' && isCut.get()) {
          return;
        }
        if (!isCut.get()) {
          client.getOutputStream().write(Bytes.concat(new byte[] {type}, body));
        }
      }
    } catch (IOException _) {
      // The relay has been closed.
    }
  }

  /** With the length that comes before it. */
  private static byte[] readBody(DataInputStream in) throws IOException {
    int length = in.readInt();
    return Bytes.concat(Ints.toByteArray(length), in.readNBytes(length - Integer.BYTES));
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
