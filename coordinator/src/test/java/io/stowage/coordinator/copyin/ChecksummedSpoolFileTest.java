package io.stowage.coordinator.copyin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksummedSpoolFileTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 1000, 256 << 10, 1_000_000})
  void aRangeHasTheBytesThatWereWrittenOrFails(int size, @TempDir Path folder) throws IOException {
    var random = new SplittableRandom(size);
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    Path path = folder.resolve("input");
    var file = new ChecksummedSpoolFile(path.toFile());
    for (int from = 0; from < size; ) {
      int to = Math.min(size, from + random.nextInt(400_000));
      file.append(Arrays.copyOfRange(bytes, from, to));
      from = to;
    }
    file.finish();

    assertThat(file.read(0, size)).isEqualTo(bytes);
    for (int i = 0; i < 30; i++) {
      int from = random.nextInt(size);
      int to = random.nextInt(from, size) + 1;
      Files.write(path, bytes);
      assertThat(file.read(from, to - from)).isEqualTo(Arrays.copyOfRange(bytes, from, to));
      byte[] flipped = bytes.clone();
      flipped[random.nextInt(from, to)] ^= 1;
      Files.write(path, i % 2 == 0 ? flipped : Arrays.copyOf(bytes, to - 1));
      assertThatThrownBy(() -> file.read(from, to - from)).hasMessageContaining("was damaged");
    }
  }
}
