package io.stowage.gateway.login;

import io.netty.handler.ssl.SslContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.security.ClusterCertificateAuthority;
import io.stowage.protocol.security.TlsKeyring;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which clients get TLS and which must use it, and keeps the certificate up to date. */
public final class ClientTlsPolicy {
  private static final System.Logger LOGGER = System.getLogger(ClientTlsPolicy.class.getName());

  /**
   * What an operator has chosen.
   *
   * @param hosts the names and addresses by which clients know this gateway
   * @param certificate the operator's own key and chain, instead of one from the cluster's
   *     authority
   * @param optional whether clients may log in without TLS even from other machines
   */
  public record Options(List<String> hosts, Optional<Path> certificate, boolean optional) {}

  private final Supplier<TlsKeyring> keyring;
  private final Options options;
  private final boolean onlyOnLoopback;
  private @Nullable ServerCertificate certificate;

  /** The authority that issued the certificate, or the time of the file that it was read from. */
  private @Nullable Object source;

  /** Fails at once if the operator's certificate cannot be used. */
  public ClientTlsPolicy(Supplier<TlsKeyring> keyring, Options options, boolean onlyOnLoopback) {
    this.keyring = keyring;
    this.options = options;
    this.onlyOnLoopback = onlyOnLoopback;
    if (isOffered()) {
      var _ = certificate();
    }
  }

  /**
   * Whether TLS is offered. Drivers use it whenever it is, so a cluster on the loopback interface
   * does not offer it by default.
   */
  boolean isOffered() {
    return !onlyOnLoopback || options.certificate().isPresent() || keyring.get().encryptLoopback();
  }

  /** The TLS context that presents the current certificate. */
  public SslContext context() {
    return certificate().context();
  }

  public boolean isRequiredOf(InetAddress client) {
    return !options.optional() && (!client.isLoopbackAddress() || keyring.get().encryptLoopback());
  }

  /**
   * The current certificate. It is replaced when the cluster's authority is rotated or the
   * operator's file changes.
   */
  synchronized ServerCertificate certificate() {
    try {
      if (options.certificate().isPresent()) {
        Path file = options.certificate().get();
        if (changesTo(Files.getLastModifiedTime(file))) {
          certificate = ServerCertificate.read(file);
        }
      } else {
        ClusterCertificateAuthority authority = keyring.get().current();
        if (changesTo(authority)) {
          certificate = ServerCertificate.of(authority.issueForServer(options.hosts()));
        }
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      String problem =
          "cannot use the certificate for clients (%s); its file must hold a PKCS #8 key and a chain, as PEM"
              .formatted(e);
      if (certificate == null) {
        throw new StowageException(SqlState.INVALID_PARAMETER_VALUE, problem, e);
      }
      LOGGER.log(System.Logger.Level.WARNING, problem + ". The previous one stays in use.");
    }
    return Objects.requireNonNull(certificate);
  }

  private boolean changesTo(Object latest) {
    boolean changed = certificate == null || !latest.equals(source);
    source = latest;
    return changed;
  }
}
