package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FreePortAllocatorTest {
  /** Of so many ports drawn at random, two would nearly always be the same. */
  @Test
  void clustersWhoseNodesHaveNotStartedYetShareNoPort() {
    assertThat(
            IntStream.range(0, 500).map(_ -> new FreePortAllocator(IntStream.empty()).getAsInt()))
        .doesNotHaveDuplicates();
  }
}
