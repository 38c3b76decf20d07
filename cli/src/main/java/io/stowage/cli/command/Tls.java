package io.stowage.cli.command;

import io.stowage.cli.upkeep.CertificateRotation;
import io.stowage.protocol.rpc.Secrets;
import io.stowage.protocol.security.Keyring;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code stowage tls}. docs/security.md gives the whole procedure. */
@Command(name = "tls", description = "Shows and replaces the cluster's certificates.")
public final class Tls {
  @Spec CommandSpec spec;

  @Command(description = "Prints the authority's certificate, for clients' sslrootcert.")
  void authority(@Mixin Catalog.Members members) throws IOException {
    Keyring keyring = Secrets.read(members.secrets()).keyring().get();
    keyring.trusted().forEach(authority -> out().print(authority.root().certificateAsPem()));
    out().flush();
  }

  @Command(
      description = {
        "Replaces the authority and all certificates, while jobs run.",
        "With --seeds it takes one of three steps, after each of which you copy the secrets to every machine."
      })
  void rotate(@Mixin Catalog.Members members) throws IOException, InterruptedException {
    CertificateRotation rotation =
        new CertificateRotation(members.secrets(), members.seeds(), out()::println);
    if (members.seeds == null) {
      rotation.finish();
    } else {
      boolean more = rotation.step();
      out()
          .printf(
              "Copy %s to every machine%s.%n",
              members.secrets(), more ? ", and then run this command again" : "");
    }
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
