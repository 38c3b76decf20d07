package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.apache.iceberg.PartitionData;
import org.junit.jupiter.api.Test;

/** Tables whose manifests lie about buckets or order must give the answers that their rows give. */
class IcebergFalseClaimsTest extends IcebergClusterTestBase {
  private static final String LAYOUT = "PARTITIONED BY BUCKET (id) PARTITIONS 4 SORTED BY (id)";

  /** Iceberg's specification gives this key's hash, which is 3 modulo 4. */
  private static final int IN_BUCKET_3 = 34;

  /**
   * Makes {@code lake.db.liar}, in which one file of these ids, in their order, claims to be sorted
   * and in a bucket. The stored table {@code truth} has the same rows.
   */
  private void lie(int bucket, String ids) {
    client.run(
        """
        CREATE TABLE lake.db.liar %1$s AS SELECT i AS id FROM generate_series(100, 199) g(i);
        CREATE TABLE lake.db.source UNPARTITIONED PARTITIONS 1 SORTED BY (position) AS SELECT id::bigint, position FROM (%2$s) t(id, position);
        CREATE TABLE truth AS SELECT id FROM lake.db.liar UNION ALL SELECT id FROM lake.db.source"""
            .formatted(LAYOUT, ids));
    var table = lake.table("db.liar");
    PartitionData partition = new PartitionData(table.spec().partitionType());
    partition.set(0, bucket);
    lake.borrowFiles(
        "db.liar",
        "db.source",
        file -> file.withPartition(partition).withSortOrder(table.sortOrder()));
  }

  /** A file within the table's folder would be refused. */
  private Path copyOfBucket0(String table) {
    try {
      return Files.copy(
          Path.of(URI.create(lake.files(table).getFirst().location())),
          warehouse.resolve(table + ".parquet"),
          StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The sorted ids that belong in bucket 0, which are many batches, and then one that is given. */
  private void lieInTheLastRow(String id) {
    client.run(
        "CREATE TABLE lake.db.all %s AS SELECT i AS id FROM generate_series(1000, 200000) g(i)"
            .formatted(LAYOUT));
    lie(
        0,
        "SELECT id, id FROM read_parquet('%s') UNION ALL SELECT %s, 1000000"
            .formatted(copyOfBucket0("db.all"), id));
  }

  private void assertRightAfterReplanning(String query) {
    assertRight(query);
    assertThat(client.lastJob("replans > 0, shuffled_bytes <= naive_bytes"))
        .as(query)
        .isEqualTo("t|t");
  }

  private void assertRight(String query) {
    List<String> expected = client.run(query.formatted("truth")).lines().sorted().toList();
    assertThat(client.run(query.formatted("lake.db.liar")).lines().sorted().toList())
        .isEqualTo(expected);
  }

  private void createProbe(String ids) {
    client.run(
        "CREATE TABLE lake.db.probe %s AS SELECT id::bigint FROM (VALUES %s) t(id)"
            .formatted(LAYOUT, ids));
  }

  @Test
  void aFileInTheWrongBucketIsFoundOut() {
    lie(1, "SELECT i, i FROM generate_series(1, 300) g(i)");
    assertRightAfterReplanning("SELECT id, count(*) FROM %s GROUP BY id");
    assertRightAfterReplanning("SELECT a.id FROM %1$s a JOIN %1$s b USING (id)");
    client.run("CREATE TABLE adopted AS SELECT * FROM lake.db.liar");
    assertThat(client.run("SELECT count(*), count(DISTINCT id) FROM adopted")).isEqualTo("400|300");
    assertThat(client.run("SELECT layout FROM system.tables WHERE name = 'adopted'"))
        .doesNotContain("BUCKET");
  }

  @Test
  void aQueryThatReliesOnNoClaimIsNotPlannedAgain() {
    lie(1, "SELECT i, -i FROM generate_series(1, 300) g(i)");
    assertRight("SELECT id FROM %s WHERE id < 150");
    assertThat(client.lastJob("replans")).isEqualTo("0");
  }

  @Test
  void noFileIsSkippedForItsBucket() {
    lie(1, "SELECT %d, 1 UNION ALL SELECT NULL, 2".formatted(IN_BUCKET_3));
    for (String filter : List.of("id = 34", "id IN (34, 150)", "id IS NULL")) {
      assertRight("SELECT id FROM %s WHERE " + filter);
      assertRight("SELECT id, count(*) FROM %s WHERE " + filter + " GROUP BY id");
    }
  }

  @Test
  void nullKeysOutsideTheirPartitionAreFoundOut() {
    lie(3, "SELECT %d, 1 UNION ALL SELECT NULL, 2".formatted(IN_BUCKET_3));
    client.run("INSERT INTO lake.db.liar VALUES (NULL); INSERT INTO truth VALUES (NULL)");
    assertRightAfterReplanning("SELECT id, count(*) FROM %s GROUP BY id");
  }

  /** The task of bucket 0 has nothing to join with, and needs none of the file that lies. */
  @Test
  void aStrayRowInAFileThatTheJoinDoesNotNeedIsFoundOut() {
    lie(0, "SELECT %d, 1".formatted(IN_BUCKET_3));
    createProbe("(%d)".formatted(IN_BUCKET_3));
    assertRightAfterReplanning("SELECT id FROM lake.db.probe JOIN %s USING (id)");
    assertRightAfterReplanning(
        "SELECT id FROM lake.db.probe p WHERE NOT EXISTS (SELECT 1 FROM %s l WHERE l.id = p.id)");
  }

  @Test
  void aRowOutOfOrderAfterTheJoinHasEndedIsFoundOut() {
    client.run(
        "CREATE TABLE lake.db.small %s AS SELECT i AS id FROM generate_series(1, 99) g(i)"
            .formatted(LAYOUT));
    lieInTheLastRow(
        "(SELECT min(id) FROM read_parquet('%s'))".formatted(copyOfBucket0("db.small")));
    assertRightAfterReplanning("SELECT id FROM lake.db.small JOIN %s USING (id)");
    assertRightAfterReplanning("SELECT id FROM %s ORDER BY id LIMIT 3");
  }
}
