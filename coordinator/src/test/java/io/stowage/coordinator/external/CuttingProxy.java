package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands before an HTTP server on loopback, and breaks off one chosen answer. */
final class CuttingProxy implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?i)\r\ncontent-length: (\\d+)");
  private static final Cut NONE = new Cut("", true, answer -> answer);

  /**
   * What happens to the next request whose first line matches.
   *
   * @param isCarriedOut whether the server gets it; otherwise its answer is empty
   * @param sent gives what the client gets of the answer
   */
  record Cut(String request, boolean isCarriedOut, UnaryOperator<String> sent) {}

  private final ServerSocket listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
  private final AtomicReference<Cut> next = new AtomicReference<>(NONE);
  private final int serverPort;

  CuttingProxy(String server) throws IOException {
    this.serverPort = URI.create(server).getPort();
    Thread.startVirtualThread(this::accept);
  }

  String endpoint() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  void arm(Cut cut) {
    next.set(cut);
  }

  boolean hasCut() {
    return NONE.equals(next.get());
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException _) {
      // The proxy has been closed.
    }
  }

  private void serve(Socket client) {
    try (client) {
      String request = read(client);
      Cut armed = Objects.requireNonNull(next.get());
      boolean isChosen = request.lines().findFirst().orElseThrow().matches(armed.request());
      Cut cut = isChosen && next.compareAndSet(armed, NONE) ? armed : NONE;
      String answer = cut.isCarriedOut() ? forward(request) : "";
      client.getOutputStream().write(cut.sent().apply(answer).getBytes(ISO_8859_1));
    } catch (IOException _) {
      // The client sees a lost answer.
    }
  }

  private static String read(Socket client) throws IOException {
    InputStream from = client.getInputStream();
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", Math.max(0, head.length() - 4)) < 0) {
      int next = from.read();
      if (next < 0) {
        throw new IOException("no request came");
      }
      head.append((char) next);
    }
    if (head.indexOf("100-continue") >= 0) {
      client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
    }
    Matcher length = LENGTH.matcher(head);
    byte[] body = from.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    return head.toString()
            .replaceAll("(?i)\r\n(connection|expect): [^\r]*", "")
            .replace("\r\n\r\n", "\r\nConnection: close\r\n\r\n")
        + new String(body, ISO_8859_1);
  }

  private String forward(String request) throws IOException {
    try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      server.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(server.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
