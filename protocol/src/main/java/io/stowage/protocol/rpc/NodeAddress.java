package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a node listens, written {@code host:port}. */
public record NodeAddress(String host, int port) implements Comparable<NodeAddress> {
  private static final String LOOPBACK = "127.0.0.1";
  private static final Pattern FORM = Pattern.compile("(?:(.+):)?(\\d{1,5})");

  public static NodeAddress loopback(int port) {
    return new NodeAddress(LOOPBACK, port);
  }

  /** Reads {@code host:port}, or a bare port, which means loopback. */
  public static NodeAddress parse(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches() || Integer.parseInt(form.group(2)) > 0xFFFF) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is not an address; write host:port".formatted(text));
    }
    return new NodeAddress(
        Objects.requireNonNullElse(form.group(1), LOOPBACK), Integer.parseInt(form.group(2)));
  }

  /** Builds the error for a server that could not listen on this address. */
  public StowageException cannotListen(IOException failure) {
    String reason = Objects.requireNonNullElse(failure.getCause(), failure).getMessage();
    return new StowageException(
        SqlState.IO_ERROR,
        "cannot listen on %s (%s); free the port or choose another".formatted(this, reason),
        failure);
  }

  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  /** False also if the host has no address. */
  public boolean isLoopback() {
    InetSocketAddress resolved = resolve();
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }

  @Override
  public int compareTo(NodeAddress other) {
    return host.equals(other.host) ? Integer.compare(port, other.port) : host.compareTo(other.host);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
