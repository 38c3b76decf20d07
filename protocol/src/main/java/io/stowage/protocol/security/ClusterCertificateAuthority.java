package io.stowage.protocol.security;

import java.util.Collection;
import java.util.List;

/**
 * A cluster's certificate authority, with the certificate that it has issued to the nodes. All
 * nodes share that one, since they all hold the same secrets file.
 */
public record ClusterCertificateAuthority(KeyAndCertificate root, KeyAndCertificate node) {
  public static ClusterCertificateAuthority generate() {
    KeyAndCertificate root = CertificateIssuer.root();
    return new ClusterCertificateAuthority(root, CertificateIssuer.forNodes(root));
  }

  /** A new certificate for a server that clients know by these host names or IP addresses. */
  public KeyAndCertificate issueForServer(Collection<String> hosts) {
    return CertificateIssuer.forServer(root, hosts);
  }

  String encode() {
    return String.join(
        ",",
        root.encodedCertificate(),
        root.encodedKey(),
        node.encodedCertificate(),
        node.encodedKey());
  }

  static ClusterCertificateAuthority decode(String text) {
    List<String> parts = List.of(text.split(",", -1));
    if (parts.size() != 4) {
      throw new IllegalArgumentException("an authority in it is damaged");
    }
    return new ClusterCertificateAuthority(
        new KeyAndCertificate(parts.get(0), parts.get(1)),
        new KeyAndCertificate(parts.get(2), parts.get(3)));
  }
}
