package io.stowage.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.server.CatalogConfig;
import io.stowage.catalog.server.CatalogServer;
import io.stowage.coordinator.job.Client;
import io.stowage.coordinator.job.TestCluster;
import io.stowage.model.access.Principal;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerNode;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real catalog, workers and coordinators, over sockets. */
class CoordinatorNodeTest {
  private static final Address ANY = Address.loopback(0);

  private final Secrets secrets = Secrets.generate();

  @TempDir Path folder;

  @Test
  void aCoordinatorWaitsForTheCatalogAndItsSuccessorKnowsItsKeys() throws IOException {
    Address seed = freeAddress();
    String job =
        "SET job_key = 'k'; CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(1, 100) g(i)";
    try (CoordinatorNode first = coordinator("c0", seed)) {
      assertThatThrownBy(() -> first.session(Principal.ADMIN))
          .hasMessageContaining("try again shortly");
      try (var _ = catalog(seed);
          WorkerNode w0 = worker("w0", first.address(), seed);
          WorkerNode w1 = worker("w1", first.address(), seed)) {
        TestCluster.eventually(() -> first.isUp() && w0.isUp() && w1.isUp());
        assertThat(new Client(first.session(Principal.ADMIN)).run(job)).isEqualTo("SELECT 100");
        try (CoordinatorNode second = coordinator("c1", seed)) {
          TestCluster.eventually(second::isUp);
          Client client = new Client(second.session(Principal.ADMIN));
          assertThat(client.run(job)).isEqualTo("SELECT 100");
          assertThat(client.run("SELECT sum(k), max(j.coordinator) FROM t, system.jobs j"))
              .isEqualTo("5050|c0");
        }
        assertThat(
                new Client(first.session(Principal.ADMIN))
                    .run("SELECT name, machine, state FROM system.nodes WHERE role = 'catalog'"))
            .isEqualTo("m0|box|up");
      }
    }
  }

  @Test
  void aWorkerThatKnowsOnlyADeadCoordinatorLearnsOfANewOneFromTheCatalog() throws IOException {
    Address seed = freeAddress();
    try (var _ = catalog(seed)) {
      Address old;
      try (CoordinatorNode dead = coordinator("c0", seed)) {
        TestCluster.eventually(dead::isUp);
        old = dead.address();
      }
      try (WorkerNode worker = worker("w0", old, seed);
          CoordinatorNode moved = coordinator("c0", seed)) {
        TestCluster.eventually(() -> moved.isUp() && worker.isUp());
      }
    }
  }

  private CatalogServer catalog(Address seed) {
    return CatalogServer.start(
        new CatalogConfig(
            "m0", "box", seed, seed, List.of(seed), folder.resolve("catalog"), secrets, true));
  }

  private CoordinatorNode coordinator(String name, Address seed) {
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
            Duration.ofHours(1)));
  }

  private WorkerNode worker(String name, Address coordinator, Address seed) {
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

  private static Address freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return Address.loopback(socket.getLocalPort());
    }
  }
}
