package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.bench.systems.LocalClusterController.Node;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.KeyringRpcMethods;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.security.ClusterCertificateAuthority;
import io.stowage.protocol.security.KeyAndCertificate;
import io.stowage.protocol.security.TlsKeyring;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests that a process without the cluster's certificate learns nothing from real nodes, whether it
 * connects or listens, with TLS and without.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UnauthorizedNodeTest {
  @AutoClose private static final MultiProcessTestCluster CLUSTER = new MultiProcessTestCluster();
  private static final Path SECRETS = CLUSTER.folder().resolve("secrets");
  private static final ClusterCertificateAuthority OURS =
      ClusterSecrets.read(SECRETS).keyring().get().current();
  private static final ClusterCertificateAuthority FOREIGN = ClusterCertificateAuthority.generate();

  /** The first byte of a TLS handshake, and of an offer to do without on loopback. */
  private static final int TLS = 0x16;

  private static final int PLAIN = 'P';
  private static final int PLAIN_OFFER_BYTES = 65;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noNodeAnswersAnUnauthorizedClient(boolean tls) throws Exception {
    CLUSTER.stowage("up", "--tls=" + tls).succeeded();
    // It knows the cluster's public certificate, and accepts the nodes.
    ClusterCertificateAuthority publicPart =
        new ClusterCertificateAuthority(
            new KeyAndCertificate(OURS.root().encodedCertificate(), ""), FOREIGN.node());
    TlsKeyring keyring = new TlsKeyring(FOREIGN, Optional.of(publicPart), Optional.empty(), tls);
    ClusterSecrets foreign = new ClusterSecrets(UUID.randomUUID(), "password", () -> keyring);
    try (RpcTransport member = new RpcTransport(ClusterSecrets.read(SECRETS));
        RpcTransport stranger = new RpcTransport(foreign)) {
      for (Node node : CLUSTER.nodes().values()) {
        NodeAddress address = NodeAddress.parse(node.address());
        Duration deadline = Duration.ofMinutes(1);
        assertThat(KeyringRpcMethods.fingerprintOf(member, address, deadline).join()).isNotEmpty();
        assertThatThrownBy(KeyringRpcMethods.fingerprintOf(stranger, address, deadline)::join)
            .hasMessageContaining("no answer");

        SSLContext bare = UnauthorizedNodeClient.tls(Optional.empty(), OURS.root().certificate());
        try (Socket socket = bare.getSocketFactory().createSocket(address.host(), address.port())) {
          socket.setSoTimeout(20_000);
          assertThatThrownBy(() -> socket.getInputStream().read())
              .isInstanceOf(IOException.class)
              .isNotInstanceOf(SocketTimeoutException.class);
        }
      }
    }

    Path file = folder.resolve("secrets");
    foreign.write(file);
    UnauthorizedNodeClient.fetchBackup(SECRETS, CLUSTER);
    assertThatThrownBy(() -> UnauthorizedNodeClient.fetchBackup(file, CLUSTER))
        .hasMessageContaining("no answer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListenerOnADeadNodesPortLearnsNothingAndStopsNoJob(boolean tls) throws Exception {
    CLUSTER.stowage("up", "--tls=" + tls).succeeded();
    Node dead = Objects.requireNonNull(CLUSTER.nodes().get("catalog-1"));
    CLUSTER.signal("KILL", dead);
    try (ServerSocket port = takePort(NodeAddress.parse(dead.address()))) {
      List<String> heard = new ArrayList<>();
      // A node that has not read the changed secrets yet still opens the other way.
      while (heard.stream().filter(text -> text.charAt(0) == (tls ? TLS : PLAIN)).count() < 3) {
        Optional.of(eavesdrop(port)).filter(text -> !text.isEmpty()).ifPresent(heard::add);
      }
      ClusterSecrets secrets = ClusterSecrets.read(SECRETS);
      assertThat(heard)
          .allMatch(UnauthorizedNodeTest::isOnlyAnOpening)
          .allSatisfy(
              text ->
                  assertThat(text)
                      .doesNotContain(
                          "Stowage", secrets.clusterId().toString(), secrets.adminPassword()));
      assertThatThrownBy(() -> showForeignCertificate(port)).isInstanceOf(IOException.class);
    }

    try (RpcTransport foreign = new RpcTransport(ClusterSecrets.generate())) {
      foreign.serve(NodeAddress.parse(dead.address()));
      CLUSTER.execute(
          "CREATE OR REPLACE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(1, 1000) g(i)");
      assertThat(CLUSTER.rows("SELECT sum(k) FROM t")).containsExactly("500500");
    }
  }

  private static ServerSocket takePort(NodeAddress address) throws InterruptedException {
    while (true) {
      try {
        return new ServerSocket(address.port(), 50, address.resolve().getAddress());
      } catch (IOException _) {
        Thread.sleep(50);
      }
    }
  }

  /** Accepts one connection, stays silent, and returns everything that the caller sends. */
  private static String eavesdrop(ServerSocket port) throws IOException {
    StringBuilder heard = new StringBuilder();
    try (Socket socket = port.accept()) {
      socket.setSoTimeout(500);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = socket.getInputStream().read(buffer)) > 0; ) {
        heard.append(new String(buffer, 0, length, ISO_8859_1));
      }
    } catch (SocketTimeoutException _) {
      // It waits for the listener's proof.
    }
    return heard.toString();
  }

  /**
   * Whether the bytes are only the start of a handshake: a nonce with its HMAC, or one TLS record,
   * the ClientHello.
   */
  private static boolean isOnlyAnOpening(String bytes) {
    return bytes.charAt(0) == PLAIN
        ? bytes.length() == PLAIN_OFFER_BYTES
        : bytes.charAt(0) == TLS && bytes.length() == 5 + (bytes.charAt(3) << 8 | bytes.charAt(4));
  }

  /** Returns only if a caller goes through a handshake with another cluster's certificate. */
  private static void showForeignCertificate(ServerSocket port) throws Exception {
    SSLContext context =
        UnauthorizedNodeClient.tls(Optional.of(FOREIGN.node()), OURS.root().certificate());
    while (true) {
      try (Socket socket = port.accept()) {
        byte[] first = socket.getInputStream().readNBytes(1);
        if (first.length == 1 && first[0] == PLAIN) {
          socket.getInputStream().skipNBytes(PLAIN_OFFER_BYTES - 1);
          socket.getOutputStream().write('S');
          first = socket.getInputStream().readNBytes(1);
        }
        if (first.length == 1) {
          var consumed = new ByteArrayInputStream(first);
          ((SSLSocket) context.getSocketFactory().createSocket(socket, consumed, true))
              .startHandshake();
          return;
        }
      }
    }
  }
}
