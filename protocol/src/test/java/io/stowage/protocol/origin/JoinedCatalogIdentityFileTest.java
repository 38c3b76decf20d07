package io.stowage.protocol.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JoinedCatalogIdentityFileTest {
  private static final UUID CLUSTER = new UUID(0, 1);
  private static final CatalogOrigin FIRST = new CatalogOrigin(1, "first");

  @TempDir Path folder;

  @Test
  void theFirstOriginIsKeptAndNoOtherClusterGetsTheFolder() {
    JoinedCatalogIdentityFile.in(folder, CLUSTER).remember(FIRST);
    JoinedCatalogIdentityFile.in(folder, CLUSTER).remember(new CatalogOrigin(2, "second"));
    assertThat(JoinedCatalogIdentityFile.in(folder, CLUSTER).origin()).contains(FIRST);
    assertThatThrownBy(() -> JoinedCatalogIdentityFile.in(folder, new UUID(0, 2)))
        .hasMessageContaining("belongs to cluster " + CLUSTER);
  }

  @Test
  void noDamagedByteYieldsAnotherOrigin() throws IOException {
    JoinedCatalogIdentityFile.in(folder, CLUSTER).remember(FIRST);
    byte[] sound = Files.readAllBytes(folder.resolve("origin"));
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      Files.write(folder.resolve("origin"), damaged);
      assertThat(JoinedCatalogIdentityFile.in(folder, CLUSTER).origin()).isEmpty();
    }
  }

  @Test
  void oneDiskThatTakesTheOriginIsEnoughAndTheOtherGetsItLater() throws IOException {
    Path obstacle = Files.createDirectories(folder.resolve("full/origin.new"));
    var full = JoinedCatalogIdentityFile.in(folder.resolve("full"), CLUSTER);
    assertThatThrownBy(() -> full.remember(FIRST)).hasMessageContaining("cannot use");
    var both =
        JoinedCatalogIdentityFile.mirrored(
            List.of(full, JoinedCatalogIdentityFile.in(folder.resolve("sound"), CLUSTER)));

    both.remember(FIRST);

    assertThat(both.origin()).contains(FIRST);
    assertThat(both.witnessed()).isPresent();
    Files.delete(obstacle);
    both.remember(new CatalogOrigin(2, "second"));
    assertThat(JoinedCatalogIdentityFile.in(folder.resolve("full"), CLUSTER).origin())
        .contains(FIRST);
  }
}
