package io.stowage.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.storage.disk.DiskSet;
import io.stowage.storage.store.LocalDataFileStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LackOfDescriptorsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noDiskIsGivenUpBecauseTheListOfMountsCannotBeRead(boolean checkedBefore) {
    var system = new LimitedSpaceFileSystem();
    Path root = system.at(folder);
    DiskSet disks = DiskSet.of(List.of(root.resolve("a"), root.resolve("b"), root.resolve("c")));
    var _ = LocalDataFileStore.on(disks, "files");
    if (checkedBefore) {
      disks.check().join();
    }

    system.hideListOfMounts();
    disks.check().join();

    assertThat(disks.failures()).isZero();
    assertThat(disks.error()).isEmpty();
  }
}
