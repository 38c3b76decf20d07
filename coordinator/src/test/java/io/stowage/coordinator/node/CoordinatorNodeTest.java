package io.stowage.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.server.CatalogConfig;
import io.stowage.catalog.server.CatalogServer;
import io.stowage.coordinator.lifecycle.InMemoryTestCluster;
import io.stowage.coordinator.lifecycle.SessionTestClient;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.model.access.UserIdentity;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.FreePortAllocator;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real catalog, workers and coordinators, over sockets. */
class CoordinatorNodeTest {
  private static final NodeAddress ANY = NodeAddress.loopback(0);

  private final ClusterSecrets secrets = ClusterSecrets.generate();

  @TempDir Path folder;

  @Test
  void aCoordinatorWaitsForTheCatalogAndItsSuccessorKnowsItsKeys() throws IOException {
    NodeAddress seed = freeAddress();
    String job =
        "SET job_key = 'k'; CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(1, 100) g(i)";
    try (CoordinatorNode first = coordinator("c0", seed)) {
      assertThatThrownBy(() -> first.session(UserIdentity.ADMIN))
          .hasMessageContaining("try again shortly");
      try (var _ = catalog(seed);
          WorkerNode w0 = worker("w0", first.address(), seed);
          WorkerNode w1 = worker("w1", first.address(), seed)) {
        InMemoryTestCluster.eventually(() -> first.isUp() && w0.isUp() && w1.isUp());
        assertThat(new SessionTestClient(first.session(UserIdentity.ADMIN)).run(job))
            .isEqualTo("SELECT 100");
        try (CoordinatorNode second = coordinator("c1", seed)) {
          InMemoryTestCluster.eventually(second::isUp);
          SessionTestClient client = new SessionTestClient(second.session(UserIdentity.ADMIN));
          assertThat(client.run(job)).isEqualTo("SELECT 100");
          assertThat(client.run("SELECT sum(k), max(j.coordinator) FROM t, system.jobs j"))
              .isEqualTo("5050|c0");
        }
        assertThat(
                new SessionTestClient(first.session(UserIdentity.ADMIN))
                    .run("SELECT name, machine, state FROM system.nodes WHERE role = 'catalog'"))
            .isEqualTo("m0|box|up");
      }
    }
  }

  @Test
  void aWorkerThatKnowsOnlyADeadCoordinatorLearnsOfANewOneFromTheCatalog() throws IOException {
    NodeAddress seed = freeAddress();
    try (var _ = catalog(seed)) {
      NodeAddress old;
      try (CoordinatorNode dead = coordinator("c0", seed)) {
        InMemoryTestCluster.eventually(dead::isUp);
        old = dead.address();
      }
      try (WorkerNode worker = worker("w0", old, seed);
          CoordinatorNode moved = coordinator("c0", seed)) {
        InMemoryTestCluster.eventually(() -> moved.isUp() && worker.isUp());
      }
    }
  }

  private CatalogServer catalog(NodeAddress seed) {
    return CatalogServer.start(
        new CatalogConfig(
            "m0", "box", seed, seed, List.of(seed), folder.resolve("catalog"), secrets, true));
  }

  private CoordinatorNode coordinator(String name, NodeAddress seed) {
    return CoordinatorNode.start(
        new CoordinatorConfig(
            name,
            ANY,
            ANY,
            List.of(seed),
            name,
            folder.resolve(name),
            secrets,
            10,
            Duration.ofHours(1),
            SecondLayoutJobGenerator.DEFAULT_BUDGET_PERCENT));
  }

  private WorkerNode worker(String name, NodeAddress coordinator, NodeAddress seed) {
    return WorkerNode.start(
        new WorkerConfig(
            name,
            ANY,
            ANY,
            List.of(coordinator),
            List.of(seed),
            name,
            "",
            1,
            64 << 20,
            folder.resolve(name),
            secrets));
  }

  private static NodeAddress freeAddress() {
    return NodeAddress.loopback(FreePortAllocator.pick());
  }
}
