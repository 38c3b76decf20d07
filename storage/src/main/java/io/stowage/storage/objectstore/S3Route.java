package io.stowage.storage.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/**
 * The way to a store: directly, or through the proxy that the node's environment names. Requests
 * are sent by two kinds of client, and both are made here, so that none goes another way.
 */
final class S3Route {
  private static final S3Route DIRECT =
      new S3Route(
          ProxyConfiguration.builder()
              .useSystemPropertyValues(false)
              .useEnvironmentVariablesValues(false)
              .build());
  private static final S3Route HTTP = configuredFor("http");
  private static final S3Route HTTPS = configuredFor("https");

  private final ProxyConfiguration proxy;

  private S3Route(ProxyConfiguration proxy) {
    this.proxy = proxy;
  }

  private static S3Route configuredFor(String scheme) {
    return new S3Route(ProxyConfiguration.builder().scheme(scheme).build());
  }

  static S3Route to(URI uri) {
    String host = Objects.requireNonNullElse(uri.getHost(), "").toLowerCase(Locale.ROOT);
    return ("https".equals(uri.getScheme()) ? Stream.of(HTTPS, HTTP) : Stream.of(HTTP))
        .filter(S3Route::hasProxy)
        .findFirst()
        .filter(route -> !route.exempts(host))
        .orElse(DIRECT);
  }

  private boolean hasProxy() {
    return proxy.host() != null;
  }

  /** The SDK has made a pattern of each name. As in curl, one also stands for those below it. */
  private boolean exempts(String host) {
    return Objects.requireNonNullElse(proxy.nonProxyHosts(), Set.<String>of()).stream()
        .map(name -> name.strip().replaceFirst("^\\.(?!\\*)", ""))
        .anyMatch(name -> !name.isEmpty() && host.matches("(?:.*\\.)?" + name));
  }

  SdkHttpClient newSdkClient() {
    return UrlConnectionHttpClient.builder()
        .proxyConfiguration(proxy)
        .connectionTimeout(S3Clients.CONNECT_TIME)
        .socketTimeout(S3Clients.LONGEST_SILENCE)
        .build();
  }

  /** Its requests must come from {@link #newRequest}. */
  HttpClient newJdkClient() {
    HttpClient.Builder client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(S3Clients.CONNECT_TIME);
    if (hasProxy()) {
      client.proxy(
          ProxySelector.of(InetSocketAddress.createUnresolved(proxy.host(), proxy.port())));
    }
    return client.build();
  }

  HttpRequest.Builder newRequest(URI uri) {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(S3Clients.LONGEST_SILENCE);
    if (proxy.username() != null && proxy.password() != null) {
      byte[] login = (proxy.username() + ":" + proxy.password()).getBytes(UTF_8);
      request.header("Proxy-Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
    }
    return request;
  }
}
