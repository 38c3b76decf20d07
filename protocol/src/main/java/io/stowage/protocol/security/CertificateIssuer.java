package io.stowage.protocol.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Makes P-256 keys and their certificates. Bouncy Castle only encodes them, and the JDK signs.
 *
 * <p>Certificates are valid at any date, so that neither a wrong clock nor a forgotten renewal can
 * lock a node out. They stop counting when their authority is rotated away.
 */
final class CertificateIssuer {
  private static final Instant VALID_FROM = Instant.EPOCH;

  /** RFC 5280's date for a certificate that does not expire. */
  private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");

  private static final SecureRandom RANDOM = new SecureRandom();

  private interface Extensions {
    void addTo(X509v3CertificateBuilder certificate) throws IOException, GeneralSecurityException;
  }

  private CertificateIssuer() {}

  /** Its name is random: anyone who connects is shown it, and no two authorities may share one. */
  static KeyAndCertificate root() {
    X500Principal name = new X500Principal("CN=Stowage authority %x".formatted(RANDOM.nextLong()));
    KeyPair keys = newKeys();
    return sign(
        name,
        keys,
        name,
        keys.getPrivate(),
        certificate ->
            certificate
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  static KeyAndCertificate forNodes(KeyAndCertificate root) {
    KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    return issue(root, "Stowage node", new ExtendedKeyUsage(bothEnds), _ -> {});
  }

  static KeyAndCertificate forServer(KeyAndCertificate root, Collection<String> hosts) {
    GeneralNames names =
        new GeneralNames(hosts.stream().map(CertificateIssuer::nameOf).toArray(GeneralName[]::new));
    return issue(
        root,
        "Stowage coordinator",
        new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth),
        certificate -> certificate.addExtension(Extension.subjectAlternativeName, false, names));
  }

  private static GeneralName nameOf(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyAndCertificate issue(
      KeyAndCertificate root, String subject, ExtendedKeyUsage usage, Extensions more) {
    return sign(
        new X500Principal("CN=" + subject),
        newKeys(),
        root.certificate().getSubjectX500Principal(),
        root.key(),
        certificate ->
            more.addTo(
                certificate
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, usage)
                    .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                            .createAuthorityKeyIdentifier(root.certificate().getPublicKey()))));
  }

  private static KeyAndCertificate sign(
      X500Principal subject,
      KeyPair keys,
      X500Principal issuer,
      PrivateKey issuerKey,
      Extensions extensions) {
    try {
      X509v3CertificateBuilder certificate =
          new JcaX509v3CertificateBuilder(
                  issuer,
                  new BigInteger(127, RANDOM),
                  Date.from(VALID_FROM),
                  Date.from(VALID_UNTIL),
                  subject,
                  keys.getPublic())
              .addExtension(
                  Extension.subjectKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
      extensions.addTo(certificate);
      byte[] signed =
          certificate
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
              .getEncoded();
      Base64.Encoder base64 = Base64.getEncoder();
      return new KeyAndCertificate(
          base64.encodeToString(signed), base64.encodeToString(keys.getPrivate().getEncoded()));
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for " + subject, e);
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK cannot make P-256 keys", e);
    }
  }
}
