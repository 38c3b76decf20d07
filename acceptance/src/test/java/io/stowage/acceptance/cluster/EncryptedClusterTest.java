package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stowage.bench.faults.inject.SkewableProcessClock;
import io.stowage.bench.systems.LocalClusterController.Node;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests a cluster that encrypts all its traffic, from the view of its operators and users. */
final class EncryptedClusterTest {
  @AutoClose
  private static final MultiProcessTestCluster CLUSTER = new MultiProcessTestCluster("--tls");

  @TempDir Path folder;

  @Test
  void theAuthorityIsReplacedWhileJobsRunAndTheOldSecretsOpenNothing() throws Exception {
    Path stolen =
        Files.copy(
            CLUSTER.folder().resolve("secrets"),
            folder.resolve("stolen"),
            StandardCopyOption.COPY_ATTRIBUTES);
    Node catalog = node("catalog-0");
    UnauthorizedNodeClient.fetchBackup(stolen, CLUSTER);
    AtomicBoolean over = new AtomicBoolean();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> clients =
          IntStream.range(0, 4)
              .mapToObj(i -> threads.submit(() -> shuffleUntil(over, "rotated" + i)))
              .toList();
      try {
        assertThat(CLUSTER.stowage("tls", "rotate").succeeded())
            .contains("Step 3 of 3")
            .doesNotContain("does not answer");
      } finally {
        over.set(true);
      }
      for (Future<Integer> client : clients) {
        assertThat(client.get()).isGreaterThan(1);
      }
    }

    assertThat(
            CLUSTER.rows(
                "SELECT DISTINCT state, retries FROM system.jobs WHERE target LIKE 'rotated%'"))
        .containsExactly("done|0");
    assertThat(node("catalog-0").pid()).isEqualTo(catalog.pid());
    assertThatThrownBy(() -> UnauthorizedNodeClient.fetchBackup(stolen, CLUSTER))
        .hasMessageContaining("credentials");
  }

  @Test
  void psqlConnectsWithItsDefaultsAndWithFullVerification() throws IOException {
    assumeInstalled("psql", ExternalProcessRun.run("psql", "--version").exit() == 0);
    Path roots =
        Files.writeString(folder.resolve("roots"), CLUSTER.stowage("tls", "authority").succeeded());
    URI url = CLUSTER.urls().getFirst();
    String verifying = url + "?sslmode=verify-full&sslrootcert=" + roots;

    for (Object target : List.of(url, verifying + "&channel_binding=require")) {
      assertThat(
              ExternalProcessRun.run("psql", target, "-XAt", "-c", "\\conninfo", "-c", "SELECT 42")
                  .succeeded())
          .contains("TLSv1.3", "42");
    }
    assertThat(ExternalProcessRun.run("psql", url + "?sslmode=disable", "-c", "SELECT 42").err())
        .contains("only encrypted connections");
    assertThat(
            ExternalProcessRun.run(
                    ExternalProcessRun.STOWAGE, "sql", "--url", verifying, "-c", "SELECT 42")
                .succeeded())
        .contains("42");
  }

  /**
   * The certificates were made moments ago, so by the first worker's clock they are not yet valid.
   */
  @Test
  void workersWhoseClocksAreADayOffJoinAndWork() throws Exception {
    assumeInstalled("libfaketime", SkewableProcessClock.isPossible());
    for (int i = 0; i < 2; i++) {
      Node worker = node("worker-" + i);
      SkewableProcessClock clock = new SkewableProcessClock(folder.resolve(worker.name()));
      clock.set(Duration.ofDays(i == 0 ? -1 : 1));
      CLUSTER.signal("KILL", worker);
      while (node(worker.name()).pid() > 0) {
        Thread.sleep(50);
      }
      ProcessBuilder up =
          ExternalProcessRun.builder(
              ExternalProcessRun.STOWAGE, "up", "--dir", CLUSTER.folder(), "--only", worker.name());
      up.environment().putAll(clock.environment());
      assertThat(up.start().waitFor()).isZero();
    }
    CLUSTER.stowage("up").succeeded();

    assertThat(Files.readString(Path.of("/proc/%d/maps".formatted(node("worker-0").pid()))))
        .contains("libfaketime");
    shuffle("skewed");
  }

  private static int shuffleUntil(AtomicBoolean over, String table) throws SQLException {
    int rounds = 0;
    for (; !over.get(); rounds++) {
      shuffle(table);
    }
    return rounds;
  }

  private static void shuffle(String table) throws SQLException {
    CLUSTER.execute(
        "CREATE OR REPLACE TABLE %s PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(1, 100000) g(i)"
            .formatted(table));
    assertThat(CLUSTER.rows("SELECT count(DISTINCT k / 10), sum(k) FROM " + table))
        .containsExactly("10001|5000050000");
  }

  private static Node node(String name) throws IOException {
    return Objects.requireNonNull(CLUSTER.nodes().get(name));
  }

  private static void assumeInstalled(String tool, boolean present) {
    assumeTrue(
        present || Boolean.parseBoolean(System.getenv("CI")),
        "install " + tool + " to run this test");
  }
}
