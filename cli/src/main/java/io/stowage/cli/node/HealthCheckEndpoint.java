package io.stowage.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The HTTP endpoint at which a node reports its own health, and the client for it. It involves no
 * other node, so it works without a quorum.
 */
public final class HealthCheckEndpoint {
  private static final int TIMEOUT_MILLIS = 2000;

  private HealthCheckEndpoint() {}

  /**
   * Answers 200 while the node is up, and 503 while it is not; and {@link PrometheusMetrics} at
   * /metrics.
   */
  static void serve(NodeAddress address, BooleanSupplier health, Supplier<String> metrics) {
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    // Anybody may connect, and the default lets each connection hold a megabyte.
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    try {
      HttpServer server = HttpServer.create(address.resolve(), 0);
      server.createContext("/", exchange -> answer(exchange, health.getAsBoolean()));
      server.createContext(
          "/metrics", exchange -> answer(exchange, HttpURLConnection.HTTP_OK, metrics.get()));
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
  public static NodeHealthState check(NodeAddress address) {
    try {
      HttpURLConnection request = request(address, "/health");
      try {
        return request.getResponseCode() == HttpURLConnection.HTTP_OK
            ? NodeHealthState.UP
            : NodeHealthState.JOINING;
      } finally {
        request.disconnect();
      }
    } catch (ConnectException _) {
      return NodeHealthState.JOINING;
    } catch (IOException _) {
      return NodeHealthState.DOWN;
    }
  }

  /** A node's metrics, unless it does not answer. */
  public static Optional<String> metrics(NodeAddress address) {
    try (InputStream text = request(address, "/metrics").getInputStream()) {
      return Optional.of(new String(text.readAllBytes(), UTF_8));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static HttpURLConnection request(NodeAddress address, String path) throws IOException {
    HttpURLConnection request =
        (HttpURLConnection)
            URI.create("http://" + address + path).toURL().openConnection(Proxy.NO_PROXY);
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    return request;
  }

  private static void answer(HttpExchange exchange, boolean up) throws IOException {
    answer(
        exchange,
        up ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
        (up ? NodeHealthState.UP : NodeHealthState.JOINING) + "\n");
  }

  private static void answer(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
