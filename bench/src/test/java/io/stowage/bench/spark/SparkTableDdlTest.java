package io.stowage.bench.spark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SparkTableDdlTest {
  @Test
  void aHashLayoutBecomesSortedBucketsOfOneFileEach() {
    assertThat(create("PARTITIONED BY HASH (a) PARTITIONS 12 SORTED BY (a, b)"))
        .contains("CLUSTERED BY (a) SORTED BY (a, b) INTO 8 BUCKETS", "REPARTITION(8, a)");
  }

  @Test
  void aRangeLayoutBecomesSortedFiles() {
    assertThat(create("PARTITIONED BY RANGE (d) BOUNDS ('2024-02-01') SORTED BY (d, a)"))
        .contains("REPARTITION_BY_RANGE(8, d)")
        .endsWith("SORT BY d, a");
  }

  @Test
  void aJobWithoutALayoutRunsAsWritten() {
    assertThat(create("")).isEqualTo("CREATE TABLE t USING parquet AS SELECT * FROM u");
  }

  private static String create(String layout) {
    return SparkTableDdl.create("t", layout, "SELECT * FROM u", 8);
  }
}
