package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.systems.LocalClusterController;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class CatalogDiskWriteErrorsTest {
  private static final List<String> MAJORITY = List.of("catalog-0", "catalog-1");

  @Test
  @Timeout(300)
  void twoMembersThatCannotWriteSaySoAndComeBackWithTheirDisks() throws Exception {
    try (MultiProcessTestCluster cluster = new MultiProcessTestCluster("--workers=2")) {
      cluster.execute("CREATE TABLE t AS SELECT 1 AS k");
      limitFileSize(cluster, "0:");
      var insert =
          new FutureTask<>(
              () -> {
                cluster.execute("INSERT INTO t VALUES (2)");
                return true;
              });
      Thread.startVirtualThread(insert);
      awaitMembers(cluster, "joining");
      assertThat(insert).isNotDone();

      limitFileSize(cluster, "unlimited:");
      awaitMembers(cluster, "up");
      assertThat(insert.get()).isTrue();
      assertThat(cluster.rows("SELECT k FROM t ORDER BY k")).containsExactly("1", "2");
    }
  }

  private static void limitFileSize(MultiProcessTestCluster cluster, String limit)
      throws IOException {
    for (LocalClusterController.Node member : members(cluster)) {
      ExternalProcessRun.run("prlimit", "--pid", member.pid(), "--fsize=" + limit).succeeded();
    }
  }

  private static void awaitMembers(MultiProcessTestCluster cluster, String state)
      throws IOException, InterruptedException {
    while (!members(cluster).stream().allMatch(member -> member.state().equals(state))) {
      Thread.sleep(100);
    }
  }

  private static List<LocalClusterController.Node> members(MultiProcessTestCluster cluster)
      throws IOException {
    return cluster.nodes().values().stream().filter(it -> MAJORITY.contains(it.name())).toList();
  }
}
