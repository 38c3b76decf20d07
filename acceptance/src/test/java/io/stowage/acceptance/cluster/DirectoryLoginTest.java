package io.stowage.acceptance.cluster;

import static com.unboundid.ldap.sdk.ModificationType.ADD;
import static com.unboundid.ldap.sdk.ModificationType.DELETE;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.cli.local.LocalClusterFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs in to a real cluster with the passwords of a real directory. */
final class DirectoryLoginTest {
  private static final String WRONG_PASSWORD = "28P01";
  private static final String NOT_ADMITTED = "28000";
  private static final String UNAVAILABLE = "57P03";
  private static final String ROLES =
      "SELECT current_user, pg_has_role('finance', 'USAGE'), pg_has_role('sales', 'USAGE')";

  private final Path folder;

  DirectoryLoginTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void theDirectoryDecidesWhoLogsInAndWithWhichRoles() throws Exception {
    List<String> people = List.of("reader", "ann", "bob", "cay", "admin", "sales");
    try (var slapd = new SlapdTestServer(folder, people, List.of("finance", "sales"));
        var cluster =
            new MultiProcessTestCluster(
                at -> configure(at, "ldaps://127.0.0.1:" + slapd.tlsPort, "directory"),
                "--workers=2",
                "--catalogs=1")) {
      cluster.execute(
          "CREATE ROLE finance NOLOGIN; CREATE ROLE sales; CREATE USER cay PASSWORD 'local'");
      for (String person : List.of("ann", "cay", "admin", "sales")) {
        slapd.change(ADD, "finance", person);
      }
      assertThat(ask(cluster, "ann", "ann-secret")).isEqualTo("ann|t|f");
      requireNoWayRound(cluster);
      requireConsoleAndCommands(cluster);

      cluster.execute("ALTER USER cay LDAP");
      assertThat(ask(cluster, "cay", "local")).isEqualTo(WRONG_PASSWORD);
      assertThat(ask(cluster, "cay", "cay-secret")).isEqualTo("cay|t|f");
      cluster.execute("ALTER USER cay NOLOGIN");
      assertThat(ask(cluster, "cay", "cay-secret")).isEqualTo(NOT_ADMITTED);

      configure(cluster.folder(), "ldap://127.0.0.1:" + slapd.plainPort, "directory");
      slapd.change(ADD, "sales", "ann");
      slapd.change(DELETE, "finance", "ann");
      assertThat(ask(cluster, "ann", "ann-secret")).as("by StartTLS").isEqualTo("ann|f|t");
      slapd.change(DELETE, "sales", "ann");
      assertThat(ask(cluster, "ann", "ann-secret")).isEqualTo(NOT_ADMITTED);
      assertThat(cluster.rows("SELECT pg_has_role('ann', 'sales', 'MEMBER')")).containsExactly("f");

      slapd.change(ADD, "sales", "ann");
      requireNobodyWithoutTheDirectory(cluster, slapd);
    }
  }

  private static void requireNoWayRound(MultiProcessTestCluster cluster) throws SQLException {
    for (String name : List.of("ANN", "ann ", "a*", "*", "nobody")) {
      assertThat(ask(cluster, name, "ann-secret")).as(name).isEqualTo(WRONG_PASSWORD);
    }
    assertThat(ask(cluster, "ann", "bob-secret")).isEqualTo(WRONG_PASSWORD);
    assertThat(ask(cluster, "bob", "bob-secret")).as("in no group").isEqualTo(NOT_ADMITTED);
    assertThat(ask(cluster, "sales", "sales-secret")).as("a team").isEqualTo(NOT_ADMITTED);
    assertThat(ask(cluster, "admin", "admin-secret")).isEqualTo(WRONG_PASSWORD);
    assertThat(ask(cluster, "cay", "cay-secret")).isEqualTo(WRONG_PASSWORD);
    assertThat(ask(cluster, "cay", "local")).isEqualTo("cay|f|f");
    assertThat(ask(cluster, "ann", "ann-secret", "disable")).isEqualTo(NOT_ADMITTED);
    assertThat(cluster.rows("SELECT name FROM system.users ORDER BY 1"))
        .containsExactly("admin", "ann", "cay", "finance", "sales");
  }

  private void requireConsoleAndCommands(MultiProcessTestCluster cluster) throws IOException {
    Path authority =
        Files.writeString(
            folder.resolve("authority.pem"), cluster.stowage("tls", "authority").succeeded());
    String console =
        "127.0.0.1:" + LocalClusterFolder.existing(cluster.folder()).console().getPort();
    assertThat(post(authority, "https://" + console, "ann:ann-secret")).contains("token");
    assertThat(post(authority, "https://" + console, "ann:")).contains(WRONG_PASSWORD);
    assertThat(post(authority, "http://" + console, "ann:ann-secret")).contains(NOT_ADMITTED);

    String url =
        "postgresql://ann:ann-secret@127.0.0.1:%d/stowage?sslrootcert=%s&sslmode="
            .formatted(cluster.urls().getFirst().getPort(), authority);
    assertThat(sql(url + "verify-full").succeeded()).contains("ann,t");
    assertThat(sql(url + "require").exit()).as("it keeps the password from a stranger").isNotZero();
  }

  private void requireNobodyWithoutTheDirectory(
      MultiProcessTestCluster cluster, SlapdTestServer slapd) throws SQLException {
    SlapdTestServer.makeCertificate(folder, "other");
    for (String url : List.of("ldaps://%s:" + slapd.tlsPort, "ldap://%s:" + slapd.plainPort)) {
      configure(cluster.folder(), url.formatted("127.0.0.1"), "other");
      assertThat(ask(cluster, "ann", "ann-secret")).as("another authority").isEqualTo(UNAVAILABLE);
      configure(cluster.folder(), url.formatted("localhost"), "directory");
      assertThat(ask(cluster, "ann", "ann-secret")).as("another name").isEqualTo(UNAVAILABLE);
    }
    slapd.signal("STOP");
    for (String url :
        List.of("ldap://127.0.0.1:" + slapd.plainPort, "ldaps://127.0.0.1:" + slapd.tlsPort)) {
      configure(cluster.folder(), url, "directory");
      assertThat(ask(cluster, "ann", "ann-secret")).as(url).isEqualTo(UNAVAILABLE);
    }
    slapd.signal("CONT");
    assertThat(ask(cluster, "ann", "ann-secret")).isEqualTo("ann|f|t");
    slapd.close();
    assertThat(ask(cluster, "ann", "ann-secret")).isEqualTo(UNAVAILABLE);
    assertThat(cluster.rows("SELECT current_user")).containsExactly("admin");
  }

  private void configure(Path cluster, String url, String authority) {
    try {
      Files.writeString(
          Files.createDirectories(cluster).resolve("ldap.conf"),
          """
          url = %s
          authorities = %s.pem
          search-as = uid=reader,ou=people,%3$s
          search-password = reader-secret
          users = ou=people,%3$s
          role.finance = cn=Finance, ou=groups,%3$s
          role.sales = cn=sales,ou=groups,%3$s
          """
              .formatted(url, folder.resolve(authority), SlapdTestServer.BASE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ExternalProcessRun sql(String url) {
    return ExternalProcessRun.run(
        ExternalProcessRun.STOWAGE, "sql", "--url", url, "--csv", "-c", ROLES);
  }

  private static String post(Path authority, String console, String login) {
    return ExternalProcessRun.run(
            "curl",
            "-s",
            "--noproxy",
            "*",
            "--cacert",
            authority,
            "-u",
            login,
            "-H",
            "Content-Type: application/json",
            "-d",
            "{}",
            console + "/api/tokens")
        .succeeded();
  }

  private static String ask(MultiProcessTestCluster cluster, String user, String password) {
    return ask(cluster, user, password, "require");
  }

  /** The user's name and roles, or the SQLSTATE of her login. */
  private static String ask(
      MultiProcessTestCluster cluster, String user, String password, String sslMode) {
    URI url = cluster.urls().getFirst();
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/stowage?sslmode=%s"
                    .formatted(url.getHost(), url.getPort(), sslMode),
                user,
                password);
        Statement statement = connection.createStatement()) {
      return MultiProcessTestCluster.rows(statement.executeQuery(ROLES)).getFirst();
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
