package io.stowage.acceptance.cluster;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import io.stowage.protocol.rpc.FreePortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * OpenLDAP's server on loopback. Only the account {@code reader} may search it, and only over TLS.
 */
final class SlapdTestServer implements AutoCloseable {
  static final String BASE = "dc=example,dc=com";
  private static final Path PROGRAM = Path.of("/usr/sbin/slapd");
  private static final String MANAGER = "cn=manager," + BASE;

  final int plainPort = FreePortAllocator.pick();
  final int tlsPort = FreePortAllocator.pick();
  private final Process process;

  /** Each person's password is her name and "-secret". Groups start with nobody but the manager. */
  SlapdTestServer(Path folder, List<String> people, List<String> groups)
      throws IOException, InterruptedException {
    assumeTrue(Files.exists(PROGRAM) || Boolean.parseBoolean(System.getenv("CI")), "install slapd");
    makeCertificate(folder, "directory");
    Path config =
        Files.writeString(
            folder.resolve("slapd.conf"),
            """
            include /etc/ldap/schema/core.schema
            include /etc/ldap/schema/cosine.schema
            moduleload back_mdb
            TLSCertificateFile %1$s/directory.pem
            TLSCertificateKeyFile %1$s/directory.key
            database mdb
            suffix %2$s
            directory %1$s
            rootdn %3$s
            rootpw manager-secret
            access to attrs=userPassword by anonymous tls_ssf=128 auth by * none
            access to * by dn.exact="uid=reader,ou=people,%2$s" read by anonymous auth by * none
            """
                .formatted(folder, BASE, MANAGER));
    String entries =
        "dn: %s\nobjectClass: domain\ndc: example\n\n".formatted(BASE)
            + entries(
                List.of("people", "groups"),
                "dn: ou=@,%s\nobjectClass: organizationalUnit\nou: @".formatted(BASE))
            + entries(
                people,
                "dn: uid=@,ou=people,%s\nobjectClass: account\nobjectClass: simpleSecurityObject\nuid: @\nuserPassword: @-secret"
                    .formatted(BASE))
            + entries(
                groups,
                "dn: cn=@,ou=groups,%s\nobjectClass: groupOfNames\ncn: @\nmember: %s"
                    .formatted(BASE, MANAGER));
    ExternalProcessRun.run(
            "/usr/sbin/slapadd",
            "-f",
            config,
            "-l",
            Files.writeString(folder.resolve("entries.ldif"), entries))
        .succeeded();
    String urls = "ldap://127.0.0.1:%d ldaps://127.0.0.1:%d".formatted(plainPort, tlsPort);
    process =
        new ProcessBuilder(PROGRAM.toString(), "-d", "0", "-f", config.toString(), "-h", urls)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("slapd.log").toFile())
            .start();
    while (!answers()) {
      if (!process.isAlive()) {
        throw new IOException(Files.readString(folder.resolve("slapd.log")));
      }
      Thread.sleep(50);
    }
  }

  /** Writes NAME.pem and NAME.key, for 127.0.0.1 alone. */
  static void makeCertificate(Path folder, String name) {
    ExternalProcessRun.run(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-days",
            "2",
            "-subj",
            "/CN=" + name,
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            folder.resolve(name + ".key"),
            "-out",
            folder.resolve(name + ".pem"))
        .succeeded();
  }

  void change(ModificationType change, String group, String person) throws LDAPException {
    try (var manager = new LDAPConnection("127.0.0.1", plainPort, MANAGER, "manager-secret")) {
      manager.modify(
          "cn=%s,ou=groups,%s".formatted(group, BASE),
          new Modification(change, "member", "uid=%s,ou=people,%s".formatted(person, BASE)));
    }
  }

  void signal(String signal) {
    ExternalProcessRun.run("kill", "-" + signal, process.pid()).succeeded();
  }

  private static String entries(List<String> names, String form) {
    return names.stream()
        .map(name -> form.replace("@", name) + "\n\n")
        .collect(Collectors.joining());
  }

  private boolean answers() {
    try (var connection = new LDAPConnection("127.0.0.1", plainPort)) {
      return connection.isConnected();
    } catch (LDAPException _) {
      return false;
    }
  }

  @Override
  public void close() {
    var _ = process.destroyForcibly().onExit().join();
  }
}
