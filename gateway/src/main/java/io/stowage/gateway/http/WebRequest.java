package io.stowage.gateway.http;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One HTTP request, received whole.
 *
 * @param body empty if it is not UTF-8
 */
public record WebRequest(
    String method,
    String path,
    Map<String, List<String>> query,
    Optional<String> authorization,
    String contentType,
    Optional<String> body,
    InetAddress client,
    boolean encrypted) {
  public Optional<String> parameter(String name) {
    return query.getOrDefault(name, List.of()).stream().findFirst();
  }

  /** Leaves out the credentials and the body, so that no password can reach a log. */
  @Override
  public String toString() {
    return method + " " + path;
  }
}
