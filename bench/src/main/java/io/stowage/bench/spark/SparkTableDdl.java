package io.stowage.bench.spark;

import io.stowage.bench.workload.LayoutClauseKeys;

/**
 * Translates Stowage's layouts into Spark's CREATE TABLE statements, as far as Spark can keep them.
 */
final class SparkTableDdl {
  private SparkTableDdl() {}

  /**
   * Hash layouts become buckets, one file each, since only then does Spark trust their order.
   * Spark's catalog knows no ranges, so other sorted tables become sorted files, which scans skip
   * by their statistics. It broadcasts the small ones by itself.
   */
  static String create(String table, String layout, String query, int buckets) {
    LayoutClauseKeys clauses = LayoutClauseKeys.of(layout);
    String create = "CREATE TABLE " + table + " USING parquet";
    if (clauses.hashKeys().isPresent()) {
      return "%1$s CLUSTERED BY (%2$s) %3$s INTO %4$s BUCKETS AS SELECT /*+ REPARTITION(%4$s, %2$s) */ * FROM (%5$s)"
          .formatted(
              create,
              clauses.hashKeys().get(),
              clauses.sortKeys().map("SORTED BY (%s)"::formatted).orElse(""),
              buckets,
              query);
    }
    if (clauses.sortKeys().isEmpty()) {
      return create + " AS " + query;
    }
    String files =
        clauses
            .rangeKeys()
            .map(keys -> "REPARTITION_BY_RANGE(%s, %s)".formatted(buckets, keys))
            .orElse("COALESCE(1)");
    return "%s AS SELECT * FROM (SELECT /*+ %s */ * FROM (%s)) SORT BY %s"
        .formatted(create, files, query, clauses.sortKeys().get());
  }
}
