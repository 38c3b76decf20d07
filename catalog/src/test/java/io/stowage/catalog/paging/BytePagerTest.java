package io.stowage.catalog.paging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOError;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BytePagerTest {
  @TempDir Path folder;

  @Test
  void arraysComeBackFromTheDiskEvenToAnInterruptedThread() {
    var pager = new BytePager(folder, 100_000);
    List<Supplier<byte[]>> kept =
        IntStream.range(0, 2000).mapToObj(i -> pager.keep(bytes(i))).toList();
    System.gc();

    Thread.currentThread().interrupt();
    for (int i = 0; i < kept.size(); i++) {
      assertThat(kept.get(i).get()).isEqualTo(bytes(i));
    }
    assertThat(Thread.interrupted()).isTrue();
    assertThat(pager.isBroken()).isFalse();
    assertThat(folder).isEmptyDirectory();
  }

  /** A runtime exception would count as a command's rejection, on this member alone. */
  @Test
  void aFileThatCannotBeWrittenIsAnError() {
    assertThatThrownBy(() -> new BytePager(folder.resolve("missing"), 0).keep(bytes(1)))
        .isInstanceOf(IOError.class);
  }

  @Test
  void columnsOfEveryWidthKeepTheirNumbers() {
    long[][] columns = {
      {}, {7, 7, 7}, {-1, 254, 0}, {-1, 255}, {Long.MIN_VALUE, Long.MAX_VALUE, 0}, {1L << 55, 0}, {}
    };
    var packed = new PackedColumns(columns);

    for (int column = 0; column < columns.length; column++) {
      for (int row = 0; row < columns[column].length; row++) {
        assertThat(packed.get(column, row)).isEqualTo(columns[column][row]);
      }
    }
    assertThat(packed.ints(2, 1, 3)).containsExactly(254, 0);
  }

  private static byte[] bytes(int seed) {
    byte[] bytes = new byte[10_000];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
