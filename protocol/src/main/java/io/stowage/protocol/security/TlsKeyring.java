package io.stowage.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;

/**
 * The authority whose certificate a node shows, and those that it accepts. Replacing authority A by
 * B takes three steps, and nodes that are one step apart accept each other:
 *
 * <pre>
 *            shows  accepts
 *   before   A      A
 *   step 1   A      A, B    B is next
 *   step 2   B      A, B    A is previous
 *   step 3   B      B
 * </pre>
 *
 * @param encryptLoopback whether TLS is used even between processes of one machine
 */
public record TlsKeyring(
    ClusterCertificateAuthority current,
    Optional<ClusterCertificateAuthority> next,
    Optional<ClusterCertificateAuthority> previous,
    boolean encryptLoopback) {

  /** Starts the name of each of a keyring's lines in the secrets file. */
  public static final String PREFIX = "tls_";

  private static final String CURRENT = PREFIX + "authority";
  private static final String NEXT = PREFIX + "next_authority";
  private static final String PREVIOUS = PREFIX + "previous_authority";
  private static final String ON_LOOPBACK = PREFIX + "on_loopback";

  public static TlsKeyring generate(boolean encryptLoopback) {
    return new TlsKeyring(
        ClusterCertificateAuthority.generate(),
        Optional.empty(),
        Optional.empty(),
        encryptLoopback);
  }

  public List<ClusterCertificateAuthority> trusted() {
    return Stream.of(Optional.of(current), next, previous).flatMap(Optional::stream).toList();
  }

  public boolean isRotating() {
    return next.isPresent() || previous.isPresent();
  }

  /** The keyring after one more step of a rotation, which this starts if none is under way. */
  public TlsKeyring advanced() {
    if (next.isPresent()) {
      return new TlsKeyring(next.get(), Optional.empty(), Optional.of(current), encryptLoopback);
    }
    Optional<ClusterCertificateAuthority> fresh =
        previous.isPresent()
            ? Optional.empty()
            : Optional.of(ClusterCertificateAuthority.generate());
    return new TlsKeyring(current, fresh, Optional.empty(), encryptLoopback);
  }

  public TlsKeyring encryptingLoopback(boolean on) {
    return new TlsKeyring(current, next, previous, on);
  }

  /** Tells keyrings apart without revealing them. */
  public String fingerprint() {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(encode().getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Lines of a properties file. The last is required, so a half-copied file does not decode. */
  public String encode() {
    return line(CURRENT, Optional.of(current))
        + line(NEXT, next)
        + line(PREVIOUS, previous)
        + "%s=%s\n".formatted(ON_LOOPBACK, encryptLoopback);
  }

  public static TlsKeyring decode(Properties values) {
    String onLoopback = values.getProperty(ON_LOOPBACK, "");
    if (!values.containsKey(CURRENT) || !List.of("true", "false").contains(onLoopback)) {
      throw new IllegalArgumentException(
          "it has no certificates, so it is incomplete or from a release before TLS");
    }
    return new TlsKeyring(
        ClusterCertificateAuthority.decode(values.getProperty(CURRENT)),
        Optional.ofNullable(values.getProperty(NEXT)).map(ClusterCertificateAuthority::decode),
        Optional.ofNullable(values.getProperty(PREVIOUS)).map(ClusterCertificateAuthority::decode),
        Boolean.parseBoolean(onLoopback));
  }

  private static String line(String name, Optional<ClusterCertificateAuthority> authority) {
    return authority.map(it -> name + "=" + it.encode() + "\n").orElse("");
  }
}
