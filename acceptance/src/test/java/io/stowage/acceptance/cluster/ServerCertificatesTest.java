package io.stowage.acceptance.cluster;

import static io.stowage.acceptance.cluster.TlsStandInServer.STORE_PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stowage.acceptance.cluster.TlsStandInServer.Opening;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Wherever Stowage calls a server over TLS, it tells nothing to one whose authority only has the
 * name and the key identifier of the trusted one, or whose certificate is for another host.
 */
final class ServerCertificatesTest {
  private static Path folder;
  private static MultiProcessTestCluster cluster;

  private interface Call {
    void to(String address) throws Exception;
  }

  @BeforeAll
  static void start(@TempDir Path scratch) {
    folder = scratch;
    ExternalProcessRun.run("openssl", "version").require("openssl");
    makeAuthority("firm");
    makeAuthority("namesake");
    certify("genuine", "firm", "IP:127.0.0.1");
    certify("forged", "namesake", "IP:127.0.0.1");
    certify("elsewhere", "firm", "DNS:printer.example.com");
    inFolder(
        "%s/bin/keytool -importcert -noprompt -file firm.pem -keystore trusted.p12 -storepass %s"
            .formatted(System.getProperty("java.home"), STORE_PASSWORD));
    cluster =
        new MultiProcessTestCluster(
            ServerCertificatesTest::startTrustingTheFirm, "--worker-cores=1");
  }

  private static void startTrustingTheFirm(Path at) {
    assertThat(catchThrowable(() -> configureDirectory(at, "ldaps://127.0.0.1:9"))).isNull();
    ExternalProcessRun.run(
            "env",
            "STOWAGE_JAVA_OPTIONS=-Djavax.net.ssl.trustStore=%s -Djavax.net.ssl.trustStorePassword=%s"
                .formatted(folder.resolve("trusted.p12"), STORE_PASSWORD),
            ExternalProcessRun.STOWAGE,
            List.of(
                "up", "--workers=2", "--catalogs=1", "--worker-cores=1", "--worker-memory=512m"),
            "--dir",
            at)
        .succeeded();
  }

  @AfterAll
  static void stop() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"ldaps, NONE", "ldap, START_TLS"})
  void theDirectory(String scheme, Opening opening) throws Exception {
    URI url = cluster.urls().getFirst();
    requireOnlyTheGenuineServerTold(
        opening,
        address -> {
          configureDirectory(cluster.folder(), scheme + "://" + address);
          DriverManager.getConnection(
                  "jdbc:postgresql://127.0.0.1:%d/stowage?sslmode=require".formatted(url.getPort()),
                  "ann",
                  "secret")
              .close();
        });
  }

  @Test
  void aStore() throws Exception {
    requireOnlyTheGenuineServerToldThroughLocation(
        Opening.NONE,
        "'s3://bucket/in' WITH (endpoint 'https://%s', access_key_id 'id', secret_access_key 'key')",
        "SELECT * FROM read_parquet('s3://bucket/in/a.parquet')");
  }

  @Test
  void anIcebergCatalog() throws Exception {
    requireOnlyTheGenuineServerToldThroughLocation(
        Opening.NONE,
        "'"
            + Files.createDirectories(folder.resolve("lake"))
            + "' WITH (catalog 'rest', catalog_uri 'https://%s', catalog_token 'token')",
        "SELECT * FROM remote.sales.orders");
  }

  @Test
  void aPostgresSource() throws Exception {
    requireOnlyTheGenuineServerToldThroughLocation(
        Opening.POSTGRES,
        "'postgresql://%s/db' WITH (user 'ann', password 'secret', sslmode 'verify-full', sslrootcert '"
            + folder.resolve("firm.pem")
            + "')",
        "SELECT * FROM read_postgres('remote', 'orders')");
  }

  @Test
  void aCoordinatorThatACommandCalls() throws Exception {
    requireOnlyTheGenuineServerTold(
        Opening.POSTGRES,
        address ->
            ExternalProcessRun.run(
                    ExternalProcessRun.STOWAGE,
                    List.of("sql", "-c", "SELECT 1", "--url"),
                    "postgresql://ann:secret@%s/stowage?sslmode=verify-full&sslrootcert=%s"
                        .formatted(address, folder.resolve("firm.pem")))
                .succeeded());
  }

  private static void requireOnlyTheGenuineServerToldThroughLocation(
      Opening opening, String location, String query) throws Exception {
    requireOnlyTheGenuineServerTold(
        opening,
        address -> {
          cluster.execute("CREATE LOCATION remote " + location.replace("%s", address));
          try {
            cluster.execute(query);
          } finally {
            cluster.execute("DROP LOCATION remote");
          }
        });
  }

  private static void requireOnlyTheGenuineServerTold(Opening opening, Call call) throws Exception {
    for (String certificate : List.of("genuine", "forged", "elsewhere")) {
      try (var server = new TlsStandInServer(folder.resolve(certificate + ".p12"), opening)) {
        Throwable failure = catchThrowable(() -> call.to(server.address()));
        assertThat(server.callers).as("%s: %s", certificate, failure).hasPositiveValue();
        assertThat(server.trustingCallers.get() > 0)
            .as("%s: %s", certificate, failure)
            .isEqualTo(certificate.equals("genuine"));
      }
    }
  }

  private static void configureDirectory(Path cluster, String url) throws IOException {
    Files.writeString(
        Files.createDirectories(cluster).resolve("ldap.conf"),
        "url = %s\nauthorities = %s\nusers = dc=firm\nrole.finance = cn=finance,dc=firm\n"
            .formatted(url, folder.resolve("firm.pem")));
  }

  private static void makeAuthority(String name) {
    inFolder(
        """
        openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj '/CN=Firm CA' -keyout %1$s.key -out %1$s.pem \
        -addext subjectKeyIdentifier=0102030405060708"""
            .formatted(name));
  }

  private static void certify(String name, String authority, String host) {
    inFolder(
        """
        openssl req -newkey rsa:2048 -nodes -subj /CN=server -keyout %1$s.key |
          openssl x509 -req -CA %2$s.pem -CAkey %2$s.key -days 2 -out %1$s.pem \
            -extfile <(echo subjectAltName=%3$s; echo authorityKeyIdentifier=keyid)
        openssl pkcs12 -export -in %1$s.pem -inkey %1$s.key -out %1$s.p12 -passout pass:%4$s"""
            .formatted(name, authority, host, STORE_PASSWORD));
  }

  private static void inFolder(String commands) {
    ExternalProcessRun.run("bash", "-ec", "cd \"$0\"\n" + commands, folder).succeeded();
  }
}
