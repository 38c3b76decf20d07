package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.systems.LocalClusterController.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A real worker that gains a second disk, and then loses its first. */
final class WorkerDisksTest {
  private static final String CREATE =
      "CREATE TABLE %s PARTITIONED BY HASH (n) PARTITIONS 24 AS SELECT n FROM generate_series(1, 1000) g(n)";

  @Test
  void theFilesOfAFailedDiskAreRestoredOnAnother() throws Exception {
    try (var cluster = new MultiProcessTestCluster("--catalogs", "1", "--workers", "3")) {
      cluster.execute(CREATE.formatted("earlier"));
      Node old = Objects.requireNonNull(cluster.nodes().get("worker-0"));
      cluster.signal("KILL", old);
      ProcessHandle.of(old.pid()).ifPresent(process -> process.onExit().join());
      Path second = cluster.folder().resolve("second-disk");
      Process worker = startWithSecondDisk(cluster, old, second);
      try {
        awaitUntil(() -> Files.exists(second.resolve("origin")));
        cluster.execute(CREATE.formatted("later"));
        long files =
            Long.parseLong(cluster.rows("SELECT sum(files) FROM system.tables").getFirst());
        awaitUntil(() -> filesOn(old.dir()) + filesOn(second) == files);
        assertThat(filesOn(second)).isBetween(1L, files - 1);

        Files.move(old.dir(), cluster.folder().resolve("unplugged"));

        assertThat(cluster.rows("SELECT sum(n) FROM earlier JOIN later USING (n)"))
            .containsExactly("500500");
        awaitUntil(() -> filesOn(second) == files);
        awaitUntil(
            () -> cluster.rows("SELECT min(min_copies) FROM system.tables").equals(List.of("3")));
        assertThat(worker.isAlive()).isTrue();
      } finally {
        worker.destroyForcibly().onExit().join();
      }
    }
  }

  private static Process startWithSecondDisk(
      MultiProcessTestCluster cluster, Node worker, Path second) throws IOException, SQLException {
    String machine =
        cluster.rows("SELECT machine FROM system.nodes WHERE name = 'worker-0'").getFirst();
    return ExternalProcessRun.builder(
            ExternalProcessRun.STOWAGE,
            "node",
            "--role=worker",
            "--name=" + worker.name(),
            "--machine=" + machine,
            "--data=" + worker.dir() + "," + second,
            "--listen=" + worker.address(),
            "--seeds=" + Objects.requireNonNull(cluster.nodes().get("catalog-0")).address(),
            "--secrets=" + cluster.folder().resolve("secrets"),
            "--cores=2",
            "--memory=640m")
        .redirectErrorStream(true)
        .redirectOutput(cluster.folder().resolve("two-disks.log").toFile())
        .start();
  }

  private static long filesOn(Path disk) throws IOException {
    try (Stream<Path> files = Files.list(disk.resolve("files"))) {
      return files.filter(file -> !file.toString().endsWith(".draft")).count();
    }
  }

  private static void awaitUntil(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(200);
    }
  }
}
