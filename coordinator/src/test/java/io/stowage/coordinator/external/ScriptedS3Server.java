package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The bucket {@code b} in memory, for reading, with a token service. It records what it is asked.
 */
public final class ScriptedS3Server implements AutoCloseable {
  public final NavigableMap<String, byte[]> files = new ConcurrentSkipListMap<>();
  public final Queue<String> listedPrefixes = new ConcurrentLinkedQueue<>();
  public final Queue<String> tokenRequests = new ConcurrentLinkedQueue<>();
  public final Set<String> sessionTokens = ConcurrentHashMap.newKeySet();
  public final AtomicInteger reads = new AtomicInteger();

  /** So many of the next requests are answered with 503. */
  public final AtomicInteger throttled = new AtomicInteger();

  /** The prefixes whose listings have no key in their first page. */
  public final Set<String> startingWithEmptyPage = ConcurrentHashMap.newKeySet();

  private final HttpServer server;

  public ScriptedS3Server() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            serve(exchange);
          }
        });
    server.start();
  }

  public String endpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void serve(HttpExchange exchange) throws IOException {
    sessionTokens.addAll(
        exchange.getRequestHeaders().getOrDefault("X-Amz-Security-Token", List.of()));
    String query = exchange.getRequestURI().getRawQuery();
    if (throttled.getAndDecrement() > 0) {
      exchange.sendResponseHeaders(503, -1);
    } else if (exchange.getRequestMethod().equals("POST")) {
      answer(
          exchange,
          token(new String(exchange.getRequestBody().readAllBytes(), UTF_8)).getBytes(UTF_8));
    } else if (query != null) {
      answer(exchange, list(parameters(query)).getBytes(UTF_8));
    } else {
      read(exchange);
    }
  }

  private void read(HttpExchange exchange) throws IOException {
    byte[] file = files.get(exchange.getRequestURI().getPath().substring("/b/".length()));
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (file == null) {
      exchange.sendResponseHeaders(404, -1);
    } else if (range == null) {
      exchange.getResponseHeaders().add("Content-Length", "" + file.length);
      exchange.sendResponseHeaders(200, -1);
    } else {
      reads.incrementAndGet();
      String[] bounds = range.split("[=-]", -1);
      answer(
          exchange,
          Arrays.copyOfRange(file, Integer.parseInt(bounds[1]), Integer.parseInt(bounds[2]) + 1));
    }
  }

  /** Each token is about to expire, so that a new one is needed after a second. */
  private String token(String request) {
    tokenRequests.add(request);
    return ("<%1$sResponse><%1$sResult><Credentials><AccessKeyId>id</AccessKeyId><SecretAccessKey>s</SecretAccessKey>"
            + "<SessionToken>token-%2$d</SessionToken><Expiration>%3$s</Expiration></Credentials></%1$sResult></%1$sResponse>")
        .formatted(
            parameters(request).get("Action"), tokenRequests.size(), Instant.now().plusSeconds(61));
  }

  private String list(Map<String, String> query) {
    String prefix = query.getOrDefault("prefix", "");
    listedPrefixes.add(prefix);
    StringBuilder page = new StringBuilder("<ListBucketResult>");
    String key = files.ceilingKey(query.getOrDefault("continuation-token", prefix));
    boolean isEmpty =
        startingWithEmptyPage.contains(prefix) && !query.containsKey("continuation-token");
    for (int count = 0; key != null && key.startsWith(prefix); count++) {
      int slash = query.containsKey("delimiter") ? key.indexOf('/', prefix.length()) : -1;
      if (count == 1000 || isEmpty) {
        page.append("<NextContinuationToken>%s</NextContinuationToken>".formatted(key));
        break;
      } else if (slash >= 0) {
        page.append(
            "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>"
                .formatted(key.substring(0, slash + 1)));
        key = files.ceilingKey(key.substring(0, slash) + "0");
      } else {
        page.append(
            "<Contents><Key>%s</Key><Size>%d</Size></Contents>"
                .formatted(key, Objects.requireNonNull(files.get(key)).length));
        key = files.higherKey(key);
      }
    }
    return page + "</ListBucketResult>";
  }

  private static Map<String, String> parameters(String query) {
    return Stream.of(query.split("&", -1))
        .map(pair -> (pair + "=").split("=", -1))
        .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
  }

  private static void answer(HttpExchange exchange, byte[] body) throws IOException {
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
