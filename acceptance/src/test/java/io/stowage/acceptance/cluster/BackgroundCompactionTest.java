package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.faults.inject.ConditionPoller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Tests, on a real cluster, that the files of many small INSERTs are merged without being asked.
 */
final class BackgroundCompactionTest {
  private static final int INSERTS = 200;
  private static final int ROWS_PER_INSERT = 100;
  private static final int SLICES = 3;

  /** A minor compaction leaves fewer than four runs of about one size, and these have two sizes. */
  private static final int MOST_FILES = SLICES * 6;

  private static final Duration LIMIT = Duration.ofMinutes(2);

  @Test
  void theFilesOfSmallInsertsAreMergedAndDeletedWhileReadersGetRightAnswers() throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster(
            "--workers", "3", "--worker-cores", "1", "--worker-memory", "384m")) {
      cluster.execute("CREATE TABLE t (k BIGINT, v INTEGER) PARTITIONED BY HASH (k) SORTED BY (k)");
      try (Connection connection = cluster.connect();
          Statement statement = connection.createStatement()) {
        for (int done = 1; done <= INSERTS; done++) {
          int last = done * ROWS_PER_INSERT;
          statement.execute(
              "INSERT INTO t SELECT i, 1 FROM generate_series(%d, %d) g(i)"
                  .formatted(last - ROWS_PER_INSERT + 1, last));
          if (done % 20 == 0) {
            assertHasKeysUpTo(cluster, last);
          }
        }
      }

      assertThat(ConditionPoller.until(LIMIT, () -> listedFiles(cluster) <= MOST_FILES)).isTrue();
      assertHasKeysUpTo(cluster, INSERTS * ROWS_PER_INSERT);
      assertThat(
              cluster.rows(
                  """
                  SELECT DISTINCT state, shuffled_bytes, replica_bytes > 0, retries FROM system.jobs
                  WHERE user_name = 'system' AND output_rows > 0
                  """))
          .containsExactly("done|0|t|0");
      assertThat(cluster.rows("SELECT sum(replans) FROM system.jobs WHERE sql_text LIKE 'INSERT%'"))
          .containsExactly("0");
      cluster.execute("ALTER TABLE t SET RETENTION '1 second'");
      assertThat(ConditionPoller.until(LIMIT, () -> filesOnDisk(cluster) <= 3 * MOST_FILES))
          .isTrue();
    }
  }

  /**
   * The join needs no exchange, and so loses any row that is in the wrong slice or out of order.
   */
  private static void assertHasKeysUpTo(MultiProcessTestCluster cluster, long last)
      throws SQLException {
    assertThat(cluster.rows("SELECT count(*), sum(a.k) FROM t a JOIN t b ON a.k = b.k"))
        .containsExactly(last + "|" + last * (last + 1) / 2);
  }

  private static long listedFiles(MultiProcessTestCluster cluster) throws IOException {
    try {
      return Long.parseLong(cluster.rows("SELECT files FROM system.tables").getFirst());
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static long filesOnDisk(MultiProcessTestCluster cluster) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.folder())) {
      return paths.filter(path -> path.toString().endsWith(".parquet")).count();
    } catch (UncheckedIOException _) {
      // A file was deleted while its folder was being listed.
      return Long.MAX_VALUE;
    }
  }
}
