package io.stowage.cli.command;

import io.stowage.cli.maintenance.CertificateRotation;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.security.TlsKeyring;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code stowage tls}. docs/security.md gives the whole procedure. */
@Command(name = "tls", description = "Shows and replaces the cluster's certificates.")
public final class TlsCertificatesCommand {
  @Spec CommandSpec spec;

  @Command(description = "Prints the authority's certificate, for clients' sslrootcert.")
  void authority(@Mixin CatalogBackupRestoreCommand.CatalogAddressOptions catalogOptions)
      throws IOException {
    TlsKeyring keyring = ClusterSecrets.read(catalogOptions.secrets()).keyring().get();
    keyring.trusted().forEach(authority -> out().print(authority.root().certificateAsPem()));
    out().flush();
  }

  @Command(
      description = {
        "Replaces the authority and all certificates, while jobs run.",
        "With --seeds it takes one of three steps, after each of which you copy the secrets to every machine."
      })
  void rotate(@Mixin CatalogBackupRestoreCommand.CatalogAddressOptions catalogOptions)
      throws IOException, InterruptedException {
    CertificateRotation rotation =
        new CertificateRotation(catalogOptions.secrets(), catalogOptions.seeds(), out()::println);
    if (catalogOptions.seeds == null) {
      rotation.finish();
    } else {
      boolean more = rotation.step();
      out()
          .printf(
              "Copy %s to every machine%s.%n",
              catalogOptions.secrets(), more ? ", and then run this command again" : "");
    }
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
