package io.stowage.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TempFileTest {
  private static final int PIECE_BYTES = SimulatedHardDiskFile.PAGE_BYTES;
  private static final int RUNS = 8;
  private static final int READERS = 500;
  private static final int READERS_AT_ONCE = 100;

  @Test
  void wavesOfReadersSeekForWindowsAndNotForPieces(@TempDir Path folder) throws IOException {
    SimulatedHardDiskFile disk = new SimulatedHardDiskFile();
    try (TempFile file = new TempFile(disk, new Disk(folder))) {
      file.append(ByteBuffer.allocate(RUNS * READERS * PIECE_BYTES));
      for (int reader = 0; reader < READERS; reader++) {
        if (reader % READERS_AT_ONCE == 0) {
          disk.emptyTheCache();
        }
        for (long run = 0; run < RUNS; run++) {
          file.readNearOthers(
              (run * READERS + reader) * PIECE_BYTES, ByteBuffer.allocate(PIECE_BYTES));
        }
      }
    }

    assertThat(disk.seeks()).isLessThan(RUNS * READERS / 10);
  }
}
