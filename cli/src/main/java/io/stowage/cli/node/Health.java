package io.stowage.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stowage.protocol.rpc.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.concurrent.Executors;

/**
 * The HTTP endpoint at which a node reports its own health, and the client for it. It involves no
 * other node, so it works without a quorum.
 */
public final class Health {
  private static final int PATIENCE_MILLIS = 2000;

  private Health() {}

  /** Answers 200 while the node is up, and 503 while it is not; and {@link Metrics} at /metrics. */
  static void serve(Address address, Service node) {
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    try {
      HttpServer server = HttpServer.create(address.resolve(), 0);
      server.createContext("/", exchange -> answer(exchange, node.isUp()));
      server.createContext(
          "/metrics", exchange -> answer(exchange, HttpURLConnection.HTTP_OK, Metrics.text()));
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.start();
    } catch (IOException e) {
      throw address.cannotListen(e);
    }
  }

  /**
   * Checks a node whose process exists. If it refuses the connection it is still starting, and if
   * it does not answer it is paused or stuck.
   */
  public static State ask(Address address) {
    try {
      HttpURLConnection request =
          (HttpURLConnection)
              URI.create("http://" + address + "/health").toURL().openConnection(Proxy.NO_PROXY);
      request.setConnectTimeout(PATIENCE_MILLIS);
      request.setReadTimeout(PATIENCE_MILLIS);
      try {
        return request.getResponseCode() == HttpURLConnection.HTTP_OK ? State.UP : State.JOINING;
      } finally {
        request.disconnect();
      }
    } catch (ConnectException _) {
      return State.JOINING;
    } catch (IOException _) {
      return State.DOWN;
    }
  }

  private static void answer(HttpExchange exchange, boolean up) throws IOException {
    answer(
        exchange,
        up ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
        (up ? State.UP : State.JOINING) + "\n");
  }

  private static void answer(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
