package io.stowage.gateway.login;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.stowage.protocol.security.KeyAndCertificate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Optional;

/**
 * The TLS certificate that the gateway presents to clients.
 *
 * @param channelBinding the certificate's hash (RFC 5929), unless its kind of signature defines
 *     none
 */
record ServerCertificate(SslContext context, Optional<byte[]> channelBinding) {
  static ServerCertificate of(KeyAndCertificate key) throws IOException {
    return of(SslContextBuilder.forServer(key.key(), key.certificate()), key.certificate());
  }

  /** From a file that holds a PKCS #8 key, and a chain that starts with its certificate. */
  static ServerCertificate read(Path pem) throws IOException, GeneralSecurityException {
    String text = Files.readString(pem, ISO_8859_1);
    String chain = text.substring(Math.max(0, text.indexOf("-----BEGIN CERTIFICATE")));
    X509Certificate first =
        (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(bytes(chain));
    return of(SslContextBuilder.forServer(bytes(chain), bytes(text)), first);
  }

  private static InputStream bytes(String text) {
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }

  private static ServerCertificate of(SslContextBuilder builder, X509Certificate certificate)
      throws IOException {
    SslContext context = builder.protocols("TLSv1.3", "TLSv1.2").build();
    try {
      return new ServerCertificate(
          context, Optional.of(TlsServerEndpoint.getChannelBindingHash(certificate)));
    } catch (GeneralSecurityException _) {
      return new ServerCertificate(context, Optional.empty());
    }
  }
}
