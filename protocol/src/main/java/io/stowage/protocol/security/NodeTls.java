package io.stowage.protocol.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/**
 * Mutual TLS 1.3 with one keyring's certificates. Netty uses BoringSSL, or the JDK's provider on a
 * platform for which it has no native library.
 */
final class NodeTls {
  private final Map<X500Principal, ClusterCertificateAuthority> trustedByName;
  private final SslContext calling;
  private final SslContext answering;

  NodeTls(TlsKeyring keyring) throws SSLException {
    trustedByName =
        keyring.trusted().stream()
            .collect(
                Collectors.toMap(
                    it -> it.root().certificate().getSubjectX500Principal(), it -> it));
    X509Certificate[] roots =
        keyring.trusted().stream()
            .map(authority -> authority.root().certificate())
            .toArray(X509Certificate[]::new);
    KeyAndCertificate own = keyring.current().node();
    // A node's certificate names the cluster and no host. The service that a call names tells
    // whether it has reached the right node.
    calling =
        SslContextBuilder.forClient()
            .keyManager(own.key(), own.certificate())
            .trustManager(roots)
            .endpointIdentificationAlgorithm(null)
            .protocols("TLSv1.3")
            .build();
    answering =
        SslContextBuilder.forServer(own.key(), own.certificate())
            .trustManager(roots)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3")
            .build();
  }

  SslHandler newHandler(boolean forCaller, ByteBufAllocator buffers) {
    SslHandler handler = (forCaller ? calling : answering).newHandler(buffers);
    // The gate has one deadline for all ways to authenticate.
    handler.setHandshakeTimeoutMillis(0);
    // Frames carry their lengths, so closing need not wait until a frozen peer takes the goodbye.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    return handler;
  }

  /** The authority behind the peer of a handshake that has succeeded. */
  ClusterCertificateAuthority authorityOfPeer(SslHandler handler)
      throws SSLPeerUnverifiedException {
    X509Certificate shown =
        (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    return Objects.requireNonNull(trustedByName.get(shown.getIssuerX500Principal()));
  }
}
