package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.stowage.bench.systems.LocalClusterController.Node;
import io.stowage.protocol.rpc.FreePortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests starting, inspecting, stopping and restoring clusters. */
final class ClusterLifecycleTest {
  private static final String CREATE =
      "CREATE TABLE t PARTITIONED BY HASH (n) AS SELECT n FROM generate_series(1, 1000) g(n)";
  private static final String SUM = "SELECT sum(n) FROM t";

  @TempDir Path folder;

  /**
   * A failed training run or an unusable AOT cache only slows a node's start, so no other test
   * would notice it.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  @DisabledIfEnvironmentVariable(named = "STOWAGE_TRAINING", matches = "off")
  void everyNodeStartsFromTheCacheOfItsRole() throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster("--catalogs", "1", "--worker-memory", "180m")) {
      for (Node node : cluster.nodes().values()) {
        assertThat(Path.of("/proc", Long.toString(node.pid()), "maps"))
            .content()
            .contains("/" + node.role() + ".aot");
      }
    }
  }

  @Test
  void upRestartsJustTheMissingNodesAndStatusNeedsNoQuorum() throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster(
            "--workers", "4", "--workers-per-machine", "2", "--coordinators", "2")) {
      cluster.execute(CREATE);
      Map<String, Node> before = cluster.nodes();
      assertThat(before.values()).hasSize(9).allMatch(node -> node.state().equals("up"));
      assertThat(
              cluster.rows(
                  "SELECT count(*), count(DISTINCT machine) FROM system.nodes WHERE role = 'worker'"))
          .containsExactly("4|2");
      assertThat(Files.getPosixFilePermissions(cluster.folder().resolve("secrets")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));

      cluster.execute("CREATE USER ann PASSWORD 'ebb'");
      MultiProcessTestCluster.connect(cluster.urls().getLast(), "ann", "ebb").close();

      List<String> victims = List.of("catalog-0", "catalog-1", "worker-0");
      victims.forEach(name -> cluster.signal("KILL", node(before, name)));
      cluster.signal("STOP", node(before, "worker-3"));
      Map<String, Node> during = cluster.nodes();
      cluster.signal("CONT", node(before, "worker-3"));
      assertThat(victims)
          .allMatch(
              name -> node(during, name).state().equals("down") && node(during, name).pid() == 0);
      assertThat(node(during, "worker-3"))
          .extracting(Node::state, Node::pid)
          .containsExactly("down", node(before, "worker-3").pid());
      assertThat(node(during, "catalog-2").state()).isEqualTo("joining");

      // The admin's login needs no quorum.
      cluster.connect().close();

      empty(node(before, "catalog-0"));
      empty(node(before, "worker-0"));
      assertThat(cluster.stowage("up").succeeded())
          .contains("Started 3 nodes")
          .contains(cluster.urls().stream().map(URI::toString).toList());
      assertThat(cluster.rows(SUM)).containsExactly("500500");

      cluster.stowage("down").succeeded();
      assertThat(cluster.nodes().values())
          .allMatch(node -> node.state().equals("down") && node.pid() == 0);
      cluster.stowage("up").succeeded();
      assertThat(cluster.rows(SUM)).containsExactly("500500");
      MultiProcessTestCluster.connect(cluster.urls().getLast(), "ann", "ebb").close();
    }
  }

  @Test
  void anEmptiedCatalogStartsNoNewClusterAndABackupRestoresTheOld() throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster("--catalogs", "1", "--workers", "2")) {
      cluster.execute(CREATE);
      Path backup = folder.resolve("backup");
      cluster.stowage("catalog", "backup", backup).succeeded();
      cluster.stowage("down").succeeded();
      Node catalog = node(cluster.nodes(), "catalog-0");
      empty(catalog);

      cluster.stowage("up", "--only", catalog.name()).succeeded();
      Thread.sleep(Duration.ofSeconds(8));
      assertThat(node(cluster.nodes(), catalog.name()).state()).isEqualTo("joining");

      cluster.stowage("down").succeeded();
      empty(catalog);
      cluster.stowage("catalog", "restore", backup).succeeded();
      cluster.stowage("up").succeeded();
      assertThat(cluster.rows(SUM)).containsExactly("500500");
      cluster.stowage("catalog", "resume").succeeded();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog", "catalog|coordinator"})
  void aCatalogBootstrappedAgainRefusesQueriesAndDeletesNoFile(String lostRoles) throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster("--catalogs", "1", "--workers", "2")) {
      cluster.execute(CREATE);
      Path backup = folder.resolve("backup");
      cluster.stowage("catalog", "backup", backup).succeeded();
      List<Node> lost =
          cluster.nodes().values().stream().filter(node -> node.role().matches(lostRoles)).toList();
      for (Node node : lost) {
        cluster.signal("KILL", node);
        ProcessHandle.of(node.pid()).ifPresent(process -> process.onExit().join());
        empty(node);
      }
      try (var notes = Files.newDirectoryStream(cluster.folder(), "secrets.founded-*")) {
        for (Path note : notes) {
          Files.delete(note);
        }
      }
      for (Node node : lost) {
        cluster.stowage("up", "--only", node.name()).succeeded();
      }

      Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
      for (String said = ""; !said.contains("stowage catalog restore"); ) {
        assertThat(Instant.now()).as(said).isBefore(deadline);
        said = cluster.stowage("sql", "-c", SUM).failed();
        assertThat(said).doesNotContain("42P01", "not found", "does not exist");
      }

      cluster.stowage("down").succeeded();
      empty(node(cluster.nodes(), "catalog-0"));
      cluster.stowage("catalog", "restore", backup).succeeded();
      if (lostRoles.contains("coordinator")) {
        // It has joined the wrong catalog.
        empty(node(cluster.nodes(), "coordinator-0"));
      }
      cluster.stowage("up").succeeded();
      assertThat(cluster.rows(SUM)).containsExactly("500500");
    }
  }

  @Test
  void nodesStartedOneByOneMakeACluster() throws Exception {
    Path secrets = folder.resolve("secrets");
    ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "init", "--secrets", secrets).succeeded();
    assertThat(
            ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "init", "--secrets", secrets)
                .failed())
        .contains("already exists");
    int seed = FreePortAllocator.pick();
    int sql = FreePortAllocator.pick();
    List<Process> nodes = new ArrayList<>();
    try {
      for (String role : List.of("worker", "worker", "coordinator", "catalog")) {
        String name = "node" + nodes.size();
        nodes.add(
            ExternalProcessRun.builder(
                    ExternalProcessRun.STOWAGE,
                    "node",
                    "--role",
                    role,
                    "--listen",
                    role.equals("catalog") ? seed : FreePortAllocator.pick(),
                    "--seeds",
                    seed,
                    "--sql",
                    sql,
                    "--machine",
                    name,
                    "--rack",
                    "r1",
                    "--data",
                    folder.resolve(name),
                    "--secrets",
                    secrets,
                    "--cores",
                    2,
                    "--memory",
                    "640m")
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(name + ".log").toFile())
                .start());
      }
      String password = Files.readString(secrets).replaceAll("(?s).*admin_password=(\\w+).*", "$1");
      String url = "postgresql://admin:%s@127.0.0.1:%d/stowage".formatted(password, sql);
      Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
      while (ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "sql", "--url", url, "-c", CREATE)
              .exit()
          != 0) {
        for (int node = 0; node < nodes.size(); node++) {
          assertThat(nodes.get(node).isAlive())
              .as("%s", Files.readString(folder.resolve("node" + node + ".log")))
              .isTrue();
        }
        assertThat(Instant.now()).as("waiting for the cluster").isBefore(deadline);
      }
      assertThat(
              ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "sql", "--url", url, "-c", SUM)
                  .succeeded())
          .contains("500500");
      String worker =
          Files.readString(
              Path.of("/proc", Long.toString(nodes.getFirst().pid()), "environ"),
              StandardCharsets.ISO_8859_1);
      assertThat(worker.replaceAll("(?s).*CLASSPATH=([^\0]*).*", "$1"))
          .contains("stowage-worker")
          .doesNotContain("antlr", "ratis");
    } finally {
      nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }
  }

  @Test
  void aPortInUseOrAMissingClusterGivesAOneLineError() throws IOException {
    ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "--help").succeeded();
    try (ServerSocket occupier = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              ExternalProcessRun.run(
                      ExternalProcessRun.STOWAGE,
                      "up",
                      "--dir",
                      folder,
                      "--port",
                      occupier.getLocalPort())
                  .failed())
          .contains("port " + occupier.getLocalPort(), "in use");
    }
    assertThat(
            ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "status", "--dir", folder).failed())
        .contains("there is no cluster");
  }

  @Test
  void theDemoEndsWithWhatWasSaved() {
    assertThat(
            ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "demo", "--scale", "0.005")
                .succeeded())
        .contains("All 80 answers agree")
        .containsPattern("megabytes shuffled .* [1-9]\\d%");
  }

  private static Node node(Map<String, Node> nodes, String name) {
    return Objects.requireNonNull(nodes.get(name));
  }

  private static void empty(Node node) throws IOException {
    MoreFiles.deleteDirectoryContents(node.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
