package io.stowage.gateway.console;

import io.stowage.gateway.http.CoordinatorHttpServer;
import io.stowage.gateway.http.WebRequest;
import io.stowage.gateway.http.WebResponse;
import io.stowage.gateway.jobapi.HttpJobRegistry;
import io.stowage.gateway.jobapi.JobApiEndpoints;
import io.stowage.gateway.login.HttpAuthenticator;
import io.stowage.gateway.server.PostgresProtocolServer;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Everything on a coordinator's HTTP port: the job API, the console's files, and the node's own
 * pages such as its health. The files hold no data. The console reads the system tables through the
 * job API, as its user.
 */
public final class WebConsoleServer implements AutoCloseable {
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(10);
  private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  /** Only these resources are served, so no path can reach the rest of the class path. */
  private static final Map<String, String> FILES =
      Map.ofEntries(
          Map.entry("/", "index.html"),
          Map.entry("/console.css", "console.css"),
          Map.entry("/console.js", "console.js"),
          Map.entry("/api.js", "api.js"),
          Map.entry("/pages.js", "pages.js"),
          Map.entry("/widgets.js", "widgets.js"),
          Map.entry("/icon.svg", "icon.svg"),
          Map.entry("/api/openapi.json", "openapi.json"),
          Map.entry("/uplot.js", UPLOT + "uPlot.esm.js"),
          Map.entry("/uplot.css", UPLOT + "uPlot.min.css"),
          Map.entry("/nights.js", "nights.js"),
          Map.entry("/plan.js", "plan.js"),
          Map.entry("/stages.js", "stages.js"),
          Map.entry("/d3.js", "/META-INF/resources/webjars/d3/7.9.0/dist/d3.min.js"));

  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "svg",
          "image/svg+xml",
          "json",
          "application/json");

  private final Map<String, WebResponse> loadedFiles = new ConcurrentHashMap<>();
  private final Map<String, Supplier<WebResponse>> nodePages;
  private final JobApiEndpoints api;
  private final CoordinatorHttpServer server;

  /** Returns once it listens. Anybody may read {@code nodePages}, without a login or TLS. */
  public WebConsoleServer(
      NodeAddress address,
      PostgresProtocolServer sqlServer,
      Map<String, Supplier<WebResponse>> nodePages,
      InstantSource clock) {
    HttpJobRegistry jobs = new HttpJobRegistry(sqlServer, clock);
    this.nodePages = nodePages;
    api =
        new JobApiEndpoints(
            new HttpAuthenticator(sqlServer.accounts(), clock), sqlServer.tls(), jobs);
    server =
        new CoordinatorHttpServer(address, sqlServer.sharesPort(), sqlServer.tls(), this::answer);
    server.repeat(EXPIRY_INTERVAL, jobs::expire);
  }

  public int port() {
    return server.port();
  }

  @Override
  public void close() {
    server.close();
  }

  private WebResponse answer(WebRequest request) {
    Supplier<WebResponse> nodePage = nodePages.get(request.path());
    if (nodePage != null) {
      return nodePage.get();
    }
    String file = FILES.get(request.path());
    if (file == null) {
      return request.path().startsWith("/api/")
          ? api.answer(request)
          : WebResponse.text(404, "There is no such page.\n");
    }
    // The login form is withheld too, or a user would send a password in the clear before being
    // refused.
    return api.lacksTls(request)
        ? WebResponse.text(
            403, "This coordinator takes only encrypted connections. Use https on the same port.\n")
        : loadedFiles.computeIfAbsent(file, WebConsoleServer::load);
  }

  private static WebResponse load(String file) {
    try (InputStream in =
        Objects.requireNonNull(WebConsoleServer.class.getResourceAsStream(file), file)) {
      String type =
          Objects.requireNonNull(CONTENT_TYPES.get(file.substring(file.lastIndexOf('.') + 1)));
      return new WebResponse(200, type, ImmutableBytes.adopt(in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
