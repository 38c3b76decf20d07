package io.stowage.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** History is evicted by this figure, which temporary files must therefore not lower. */
class SpareDiskSpaceTest {
  private static final int QUARTER = 1 << 20;

  @Test
  void aFullDiskIsReportedUntilItTakesWritesAgain() throws IOException {
    try (var fileSystem =
        Jimfs.newFileSystem(Configuration.unix().toBuilder().setMaxSize(QUARTER).build())) {
      Path folder = Files.createDirectory(fileSystem.getPath("/data"));
      DiskSet disks = DiskSet.of(List.of(folder));
      Path filler = Files.write(folder.resolve("stored"), new byte[QUARTER]);
      disks.working().getFirst().suspect();
      for (int checks = 0; checks < 2; checks++) {
        disks.check().join();
        assertThat(disks.error()).contains("out of disk space");
      }
      Files.delete(filler);
      disks.check().join();
      assertThat(disks.error()).isEmpty();
    }
  }

  @Test
  void storedFilesTakeSpareSpaceAndTemporaryOnesDoNot() throws IOException {
    try (var fileSystem =
        Jimfs.newFileSystem(Configuration.unix().toBuilder().setMaxSize(4 * QUARTER).build())) {
      Path folder = Files.createDirectory(fileSystem.getPath("/data"));
      DiskSet disks = DiskSet.of(List.of(folder));
      Files.write(folder.resolve("stored"), new byte[QUARTER]);
      try (TempFile spill = new TempFolders(disks, "temp").create(".spill")) {
        spill.append(ByteBuffer.allocate(2 * QUARTER));
        disks.check().join();
        assertThat(disks.spareBytes()).isEqualTo(3 * QUARTER);
      }
    }
  }
}
