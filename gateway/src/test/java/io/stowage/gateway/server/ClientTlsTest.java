package io.stowage.gateway.server;

import static io.stowage.gateway.server.RawProtocolClient.opening;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.protocol.rpc.ClusterConnectionUrl;
import io.stowage.protocol.security.ClusterCertificateAuthority;
import io.stowage.protocol.security.KeyAndCertificate;
import io.stowage.protocol.security.TlsKeyring;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ClientTlsTest {
  private static final List<String> HOSTS = List.of("127.0.0.1");

  @TempDir Path folder;
  private volatile TlsKeyring keyring = TlsKeyring.generate(true);
  @AutoClose private final GatewayWithFakeBackend server = serve(Optional.empty(), false);

  @Test
  void aDriverWithItsDefaultsQueriesCopiesAndCancels() throws Exception {
    try (Connection connection = server.connect("");
        Statement statement = connection.createStatement()) {
      ResultSet numbers = statement.executeQuery("SELECT n FROM numbers");
      long sum = 0;
      while (numbers.next()) {
        sum += numbers.getLong(1);
      }
      assertThat(sum).isEqualTo(9999L * 10_000 / 2);

      String lines = "1234567\n".repeat(100_000);
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN", new StringReader(lines));
      assertThat(server.published.getFirst().equals(lines)).isTrue();

      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute("SELECT n FROM slow"))
          .hasMessageContaining("cancelled");
    }
  }

  @Test
  void clearTextIsRefusedUnlessTheOperatorAllowsIt() throws SQLException {
    assertThatThrownBy(() -> server.connect("sslmode=disable"))
        .hasMessageContaining("only encrypted connections");
    try (GatewayWithFakeBackend lenient = serve(Optional.empty(), true)) {
      lenient.connect("sslmode=disable").close();
      lenient.connect("sslmode=require").close();
    }
  }

  @Test
  void aLoginIsBoundToTheChannelOnlyIfTheClientWishes() throws SQLException {
    server.connect("sslmode=require&channelBinding=require").close();
    server.connect("sslmode=require&channelBinding=disable").close();
    assertThatThrownBy(() -> server.connect("channelBinding=require", "admin", "wrong"))
        .hasMessageContaining("password authentication failed");
  }

  @Test
  void aClientThatVerifiesFollowsARotationWithTheExportedAuthorities() throws Exception {
    String old = verifying(keyring.trusted());
    try (Connection lasting = server.connect(old)) {
      keyring = keyring.advanced();
      String both = verifying(keyring.trusted());
      server.connect(both).close();
      keyring = keyring.advanced().advanced();

      server.connect(both).close();
      assertThatThrownBy(() -> server.connect(old)).hasMessageContaining("SSL error");
      assertThat(lasting.isValid(10)).isTrue();
    }
  }

  @Test
  void anOperatorsCertificateIsUsedAndReadAgainWhenItChanges() throws Exception {
    Path file = folder.resolve("server.pem");
    ClusterCertificateAuthority first = ClusterCertificateAuthority.generate();
    ClusterCertificateAuthority second = ClusterCertificateAuthority.generate();
    writePem(file, first.issueForServer(HOSTS), 1);
    try (GatewayWithFakeBackend own = serve(Optional.of(file), false)) {
      own.connect(verifying(List.of(first)) + "&channelBinding=require").close();
      Files.writeString(file, "half written");
      own.connect(verifying(List.of(first))).close();
      writePem(file, second.issueForServer(HOSTS), 2);
      own.connect(verifying(List.of(second))).close();
    }
    Files.writeString(file, "half written");
    assertThatThrownBy(() -> serve(Optional.of(file), false)).hasMessageContaining("PKCS #8");
  }

  @Test
  void garbageInPlaceOfAHandshakeEndsOnlyItsConnection() throws Exception {
    try (RawProtocolClient stranger = new RawProtocolClient(server.port())) {
      stranger.send(opening(80877103));
      assertThat(stranger.readByte()).isEqualTo('S');
      stranger.send(opening(RawProtocolClient.VERSION_3, "user", "admin", ""));
      assertThat(stranger.finish()).doesNotContain("R");
    }
    server.connect("").close();
  }

  @Test
  void ourClientsDoNotGiveTheirPasswordToAListenerThatAsksForIt() throws IOException {
    try (ServerSocket impostor = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ClusterConnectionUrl url =
          new ClusterConnectionUrl(
              URI.create("postgresql://admin:hunter2@127.0.0.1:" + impostor.getLocalPort()));
      var _ =
          CompletableFuture.runAsync(
              () ->
                  assertThatThrownBy(
                          () -> DriverManager.getConnection(url.forJdbc(), url.jdbcProperties()))
                      .isNotNull());
      try (Socket victim = impostor.accept()) {
        victim.getInputStream().readNBytes(8);
        victim.getOutputStream().write('N');
        int first = victim.getInputStream().read();
        victim.getOutputStream().write(RawProtocolClient.message('R', 3));
        assertThat(
                first + new String(victim.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains("admin")
            .doesNotContain("hunter2");
      }
    }
  }

  @Test
  void ourClientsInsistOnABoundLoginBeyondLoopbackUnlessTheirUrlSaysOtherwise() {
    Properties remote =
        new ClusterConnectionUrl(URI.create("postgresql://192.0.2.1")).jdbcProperties();
    assertThat(remote)
        .containsEntry("sslmode", "require")
        .containsEntry("channelBinding", "require");
    assertThat(
            new ClusterConnectionUrl(
                    URI.create("postgresql://192.0.2.1/x?sslmode=verify-full&sslrootcert=a%20b"))
                .jdbcProperties())
        .containsEntry("sslmode", "verify-full")
        .containsEntry("sslrootcert", "a b");
  }

  private GatewayWithFakeBackend serve(Optional<Path> certificate, boolean optional) {
    return new GatewayWithFakeBackend(
        ConnectionLimits.DEFAULT,
        new ClientTlsPolicy(
            () -> keyring, new ClientTlsPolicy.Options(HOSTS, certificate, optional), true));
  }

  private String verifying(List<ClusterCertificateAuthority> authorities) throws IOException {
    Path roots = Files.createTempFile(folder, "roots", ".pem");
    Files.write(roots, authorities.stream().map(it -> it.root().certificateAsPem()).toList());
    return "sslmode=verify-full&sslrootcert=" + roots;
  }

  private static void writePem(Path file, KeyAndCertificate key, long time) throws IOException {
    String label = "PRIVATE KEY";
    Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n%s"
            .formatted(label, key.encodedKey(), label, key.certificateAsPem()));
    Files.setLastModifiedTime(file, FileTime.fromMillis(time));
  }
}
