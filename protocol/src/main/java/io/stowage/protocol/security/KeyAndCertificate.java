package io.stowage.protocol.security;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/**
 * An elliptic-curve key and its certificate, each as DER in Base64. They are parsed only on use, so
 * a node that encrypts nothing loads no code for certificates.
 */
public record KeyAndCertificate(String encodedCertificate, String encodedKey) {
  public X509Certificate certificate() {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(
                  new ByteArrayInputStream(Base64.getDecoder().decode(encodedCertificate)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a certificate in the secrets file is damaged", e);
    }
  }

  public PrivateKey key() {
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(encodedKey)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a key in the secrets file is damaged", e);
    }
  }

  /** The certificate as clients read it from a file. */
  public String certificateAsPem() {
    return "-----BEGIN CERTIFICATE-----\n%s-----END CERTIFICATE-----\n"
        .formatted(encodedCertificate.replaceAll(".{1,64}", "$0\n"));
  }

  /** Leaves the key out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "a certified key";
  }
}
