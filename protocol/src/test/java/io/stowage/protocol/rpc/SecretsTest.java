package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  @Test
  void areWrittenOnceAndOnlyForTheirOwner(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("secrets");
    Secrets secrets = Secrets.generate();
    secrets.write(file);

    assertThat(Secrets.read(file)).isEqualTo(secrets);
    assertThat(secrets.toString())
        .doesNotContain(secrets.nodeCredential(), secrets.adminPassword());
    assertThatThrownBy(() -> Secrets.generate().write(file)).hasMessageContaining("already exists");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> Secrets.read(file)).hasMessageContaining("chmod 600");
  }
}
