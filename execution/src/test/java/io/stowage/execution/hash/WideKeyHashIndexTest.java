package io.stowage.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class WideKeyHashIndexTest {
  @Test
  void keysWithEqualHashesStayApart() {
    WideKeyHashIndex index = new WideKeyHashIndex(16);
    long[][] keys = colliding(1, 2, 1, 3, 2);
    int[] ids = new int[5];
    assertThat(Arrays.stream(HashMixer.mix(keys, 5, new long[5])).distinct()).hasSize(1);

    assertThat(index.insert(keys, 5, ids, keys, 0)).isEqualTo(3);
    assertThat(ids).containsExactly(0, 1, 0, 2, 1);

    index.find(colliding(3, 4, 2, 1, 5), 5, ids);
    assertThat(ids).containsExactly(2, PackedKeyIndex.ABSENT, 1, 0, PackedKeyIndex.ABSENT);
  }

  private static long[][] colliding(long... firsts) {
    long[] seconds = Arrays.stream(firsts).map(first -> -HashMixer.mix(first)).toArray();
    return new long[][] {firsts, seconds, new long[firsts.length]};
  }
}
