package io.stowage.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionPolicyTest {
  private static final long MB = 1 << 20;

  @ParameterizedTest
  @CsvSource({
    "1 1 1,             0, 3",
    "1 1 1 1,           4, 4",
    "1 1 1 4,           0, 4",
    "1 1 1 1 4 100,     5, 6",
    "1 100 100 100,     4, 4",
    "300 300 300 300,   0, 3",
    "1 2000,            0, 0"
  })
  void choosesTheSmallestRuns(String megabytes, int minor, int major) {
    List<Long> sizes =
        Stream.of(megabytes.split(" ")).map(size -> Long.parseLong(size) * MB).toList();
    assertThat(CompactionPolicy.MINOR.runsToMerge(sizes)).isEqualTo(minor);
    assertThat(CompactionPolicy.MAJOR.runsToMerge(sizes)).isEqualTo(major);
  }

  @Test
  void tinyRunsAreMergedWhateverTheirRatio() {
    assertThat(CompactionPolicy.MINOR.runsToMerge(List.of(500L, 500L, 500L, 9000L))).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1, 2})
  void writeAmplificationAndRunsStayLogarithmic(double spread) {
    Random random = new Random(1);
    List<Long> runs = new ArrayList<>();
    long inserted = 0;
    long rewritten = 0;
    for (int inserts = 0; inserts < 1024; inserts++) {
      runs.add((long) (20_000 * (1 + Math.exp(spread * random.nextGaussian()))));
      inserted += runs.getLast();
      Collections.sort(runs);
      List<Long> merged = runs.subList(0, CompactionPolicy.MINOR.runsToMerge(runs));
      if (!merged.isEmpty()) {
        long size = merged.stream().mapToLong(Long::longValue).sum();
        merged.clear();
        runs.add(size);
        rewritten += size;
      }
      assertThat(runs).hasSizeLessThanOrEqualTo(14);
    }
    assertThat(rewritten).isLessThan(6 * inserted);
  }
}
