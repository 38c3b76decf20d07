package io.stowage.iceberg;

import java.io.IOException;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.DefaultHttpRequestRetryStrategy;
import org.apache.hc.client5.http.impl.DefaultRedirectStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.Method;
import org.apache.hc.core5.http.ProtocolException;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.jdbc.JdbcClientPool;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTUtil;

/**
 * Clients of a catalog that give up on silence, and never repeat a change that may have been
 * carried out. The library's own do, so that a refusal may be that of a second request while the
 * first is still on its way.
 */
final class SingleSendingClients {
  private static final int TIMEOUT_SECONDS = 60;
  private static final Set<Integer> PASSING_FAULTS = Set.of(408, 500, 502, 503, 504);
  private static final int MOST_RETRIES = 2;

  /** Other redirections turn a commit into a GET, whose answer looks like a commit's. */
  private static final Set<Integer> KEEP_METHOD = Set.of(307, 308);

  private SingleSendingClients() {}

  static JdbcClientPool jdbc(Map<String, String> config) {
    Map<String, String> limited = new HashMap<>(config);
    // PostgreSQL's driver would wait for ever. A value in the URL comes first.
    limited.put("jdbc.socketTimeout", Integer.toString(TIMEOUT_SECONDS));
    return new JdbcClientPool(config.get(CatalogProperties.URI), limited) {
      @Override
      public <R> R run(Action<R, Connection, SQLException> action)
          throws SQLException, InterruptedException {
        return run(action, false);
      }
    };
  }

  /** The library has no setting that turns its repetitions off, so its transport is replaced. */
  static RESTClient rest(Map<String, String> config) {
    HTTPClient client =
        HTTPClient.builder(config)
            .uri(config.get(CatalogProperties.URI))
            .withHeaders(RESTUtil.configHeaders(config))
            .build();
    try {
      Field transport = HTTPClient.class.getDeclaredField("httpClient");
      transport.setAccessible(true);
      ((CloseableHttpClient) transport.get(client)).close();
      transport.set(client, newTransport());
      return client;
    } catch (ReflectiveOperationException | IOException e) {
      throw new IllegalStateException("the transport of Iceberg's client cannot be replaced", e);
    }
  }

  private static CloseableHttpClient newTransport() {
    Timeout timeout = Timeout.ofSeconds(TIMEOUT_SECONDS);
    return HttpClients.custom()
        .setConnectionManager(
            PoolingHttpClientConnectionManagerBuilder.create()
                .useSystemProperties()
                .setDefaultConnectionConfig(
                    ConnectionConfig.custom()
                        .setConnectTimeout(timeout)
                        .setSocketTimeout(timeout)
                        .build())
                .build())
        .setRedirectStrategy(
            new DefaultRedirectStrategy() {
              @Override
              public boolean isRedirected(
                  HttpRequest request, HttpResponse answer, HttpContext context)
                  throws ProtocolException {
                return (Method.isSafe(request.getMethod())
                        || KEEP_METHOD.contains(answer.getCode()))
                    && super.isRedirected(request, answer, context);
              }
            })
        .setRetryStrategy(
            new DefaultHttpRequestRetryStrategy(MOST_RETRIES, TimeValue.ofSeconds(1)) {
              @Override
              public boolean retryRequest(HttpResponse answer, int tries, HttpContext context) {
                boolean isRead =
                    Method.isSafe(HttpCoreContext.cast(context).getRequest().getMethod());
                return tries <= MOST_RETRIES
                    && (answer.getCode() == HttpStatus.SC_TOO_MANY_REQUESTS
                        || (isRead && PASSING_FAULTS.contains(answer.getCode())));
              }
            })
        .build();
  }
}
