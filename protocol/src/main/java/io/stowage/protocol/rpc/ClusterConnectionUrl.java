package io.stowage.protocol.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Objects;
import java.util.Properties;

/**
 * A coordinator's URL as libpq writes it, such as {@code
 * postgresql://admin:PASSWORD@HOST:PORT/stowage?sslmode=verify-full&sslrootcert=FILE}, and what the
 * JDBC driver must be told to follow it safely.
 */
public record ClusterConnectionUrl(URI uri) {
  private static final int DEFAULT_PORT = 5432;

  public String forJdbc() {
    return "jdbc:postgresql://%s/stowage".formatted(address());
  }

  /**
   * The password is sent only to a server whose certificate the URL has verified in full, as a
   * directory's users need. Beyond loopback the login is bound to the TLS channel, so that only a
   * server that knows the user can be at its other end. The URL's own parameters override both.
   */
  public Properties jdbcProperties() {
    List<String> login =
        List.of(Objects.requireNonNullElse(uri.getUserInfo(), "admin").split(":", 2));
    Properties settings = new Properties();
    settings.setProperty("user", login.getFirst());
    settings.setProperty(
        "password",
        login.size() > 1 ? login.getLast() : System.getenv().getOrDefault("PGPASSWORD", ""));
    for (String parameter : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
      List<String> pair = List.of(parameter.split("=", 2));
      if (pair.size() == 2) {
        settings.setProperty(pair.getFirst(), URLDecoder.decode(pair.getLast(), UTF_8));
      }
    }
    boolean isVerified = "verify-full".equals(settings.getProperty("sslmode"));
    settings.putIfAbsent("requireAuth", isVerified ? "scram-sha-256,password" : "scram-sha-256");
    if (!settings.containsKey("sslmode") && !address().isLoopback()) {
      settings.setProperty("sslmode", "require");
      settings.putIfAbsent("channelBinding", "require");
    }
    return settings;
  }

  public NodeAddress address() {
    return new NodeAddress(uri.getHost(), uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort());
  }
}
