package io.stowage.acceptance.patch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The short run of {@code scripts/fuzz-patches}. */
class PatchFuzzTest {
  @Test
  void patchedOutputsEqualFullRuns() {
    var fuzzer = new PatchFuzzer();
    fuzzer.run(0, 6, 3);
    assertThat(fuzzer.failures).isEmpty();
    assertThat(fuzzer.patches).hasValueGreaterThan(10);
  }
}
