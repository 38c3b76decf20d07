package io.stowage.acceptance.cluster;

import io.stowage.protocol.remote.CatalogRpcMethods;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.security.KeyAndCertificate;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Acts as a process that pretends to be one of the cluster's nodes. */
final class UnauthorizedNodeClient {
  private UnauthorizedNodeClient() {}

  /** Returns if a member of the catalog lets the holder of these secrets ask for a backup. */
  static void fetchBackup(Path secrets, MultiProcessTestCluster cluster) throws IOException {
    NodeAddress member =
        NodeAddress.parse(Objects.requireNonNull(cluster.nodes().get("catalog-0")).address());
    try (RpcTransport transport = new RpcTransport(ClusterSecrets.read(secrets))) {
      var _ =
          new RpcStub(transport, member, CatalogRpcMethods.SERVICE)
              .call(
                  CatalogRpcMethods.BACKUP,
                  BackupPosition.getDefaultInstance(),
                  Duration.ofMinutes(1));
    }
  }

  /**
   * A TLS context that trusts the attacked node, so that only that node can refuse the connection.
   */
  static SSLContext tls(Optional<KeyAndCertificate> own, Certificate victimsAuthority)
      throws IOException, GeneralSecurityException {
    char[] password = "unused".toCharArray();
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, password);
    store.setCertificateEntry("victim", victimsAuthority);
    if (own.isPresent()) {
      store.setKeyEntry(
          "own", own.get().key(), password, new Certificate[] {own.get().certificate()});
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
