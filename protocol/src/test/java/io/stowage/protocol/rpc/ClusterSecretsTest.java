package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.protocol.security.ClusterCertificateAuthority;
import io.stowage.protocol.security.CredentialKey;
import io.stowage.protocol.security.TlsKeyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSecretsTest {
  @Test
  void areWrittenOnceAndOnlyForTheirOwner(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("secrets");
    ClusterSecrets secrets = ClusterSecrets.generate();
    secrets.write(file);

    ClusterSecrets read = ClusterSecrets.read(file);
    assertThat(read.clusterId()).isEqualTo(secrets.clusterId());
    assertThat(read.adminPassword()).isEqualTo(secrets.adminPassword());
    assertThat(read.keyring().get()).isEqualTo(secrets.keyring().get());
    ClusterCertificateAuthority authority = read.keyring().get().current();
    assertThat(secrets + " " + read.keyring().get())
        .doesNotContain(
            authority.root().encodedKey(), authority.node().encodedKey(), secrets.adminPassword());
    assertThatThrownBy(() -> ClusterSecrets.generate().write(file))
        .hasMessageContaining("already exists");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> ClusterSecrets.read(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void aFileWithoutAKeyForCredentialsKeepsItsDerivedOneThroughARotation(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("secrets");
    ClusterSecrets.generate().write(file);
    Files.writeString(file, Files.readString(file).replaceFirst("credential_key=.*\n", ""));
    byte[] plain = {1, 2, 3};
    String encrypted = ClusterSecrets.read(file).credentialKey().encrypt(plain, "lake");
    for (int step = 0; step < 3; step++) {
      ClusterSecrets.update(file, TlsKeyring::advanced);
    }

    CredentialKey key = ClusterSecrets.read(file).credentialKey();
    assertThat(key.decrypt(encrypted, "lake")).contains(plain);
    assertThat(key.decrypt(encrypted, "another")).isEmpty();
    assertThat(ClusterSecrets.generate().credentialKey().decrypt(encrypted, "lake")).isEmpty();
  }

  @Test
  void aHalfCopiedFileIsNeverTakenForAKeyring(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("secrets");
    ClusterSecrets.generate().write(file);
    Files.writeString(file, "note=kept\n", StandardOpenOption.APPEND);
    ClusterSecrets.update(file, TlsKeyring::advanced);
    String whole = Files.readString(file).strip();

    assertThat(whole).contains("note=kept");
    for (int length = whole.length() - 1; length >= 0; length -= 7) {
      Files.writeString(file, whole.substring(0, length));
      assertThatThrownBy(() -> ClusterSecrets.read(file))
          .hasMessageContaining("cannot read secrets");
    }
  }
}
