package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.catalog.Group;
import io.stowage.acceptance.simulation.machine.Disk;
import io.stowage.acceptance.simulation.machine.Network;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.Command;
import io.stowage.coordinator.node.CoordinatorConfig;
import io.stowage.coordinator.node.CoordinatorNode;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import io.stowage.protocol.rpc.Transport;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three or five catalog members, two or three coordinators, and workers on four or five machines.
 */
final class Cluster {
  private static final Secrets SECRETS =
      new Secrets(
          new UUID(0, 0),
          "admin",
          () -> {
            throw new AssertionError("the simulated network uses no certificates");
          });
  private static final long WORKER_MEMORY = 256 << 20;
  private static final int MAX_QUEUED = 100;

  /** A worker's identity, machine and disk, which outlast its processes. */
  record Host(WorkerId id, String machine, Disk disk) {}

  /** A coordinator's process, and the coordinator in it once it has started. */
  record Door(Node node, CompletableFuture<CoordinatorNode> coordinator) {}

  final Network network;
  final Group catalog;
  final List<Host> hosts = new ArrayList<>();
  final List<String> coordinators;
  private final World world;
  private final Map<String, Door> doors = new TreeMap<>();
  private final Map<String, Disk> coordinatorDisks = new TreeMap<>();
  private final Map<WorkerId, Node> workers = new TreeMap<>();

  Cluster(World world) {
    this.world = world;
    network = new Network(world);
    catalog = new Group(world, network, world.anyOf(List.of(3, 3, 5)));
    coordinators =
        IntStream.range(0, world.random().nextInt(2, 4)).mapToObj(i -> "coord" + i).toList();
    int machines = world.random().nextInt(4, 6);
    for (int i = 0, count = machines + world.random().nextInt(2); i < count; i++) {
      hosts.add(new Host(new WorkerId("w" + i), "m" + i % machines, new Disk(world)));
    }
  }

  void startCoordinator(String name) {
    Disk disk = coordinatorDisks.computeIfAbsent(name, _ -> new Disk(world));
    Door door =
        new Door(new Node(world, network, name, Optional.of(disk)), new CompletableFuture<>());
    List<Address> seeds = catalog.nodes().stream().map(node -> address(node.name())).toList();
    var config =
        new CoordinatorConfig(
            name,
            address(name),
            address(name),
            seeds,
            name,
            disk.root(),
            SECRETS,
            MAX_QUEUED,
            Duration.ofHours(1));
    doors.put(name, door);
    door.node().start(() -> door.coordinator().complete(CoordinatorNode.start(config)));
  }

  /** Does nothing if the worker is running. */
  void startWorker(Host host) {
    if (worker(host).isEmpty()) {
      String name = host.id().name();
      Node node = new Node(world, network, name, Optional.of(host.disk()));
      var config =
          new WorkerConfig(
              name,
              address(name),
              address(name),
              coordinators.stream().map(Cluster::address).toList(),
              List.of(),
              host.machine(),
              "",
              1,
              WORKER_MEMORY,
              host.disk().root(),
              SECRETS);
      workers.put(host.id(), node);
      node.start(() -> WorkerNode.start(config));
    }
  }

  Door door(String coordinator) {
    return Objects.requireNonNull(doors.get(coordinator));
  }

  Optional<Node> worker(Host host) {
    return Optional.ofNullable(workers.get(host.id())).filter(Node::isAlive);
  }

  Host host(WorkerId id) {
    return hosts.stream().filter(host -> host.id().equals(id)).findAny().orElseThrow();
  }

  /**
   * Whether the host is on the one machine whose disks may be emptied, rolled back or damaged, and
   * which may never return.
   */
  boolean isUnlucky(Host host) {
    return host.machine().equals(hosts.getFirst().machine());
  }

  List<Node> nodes() {
    return Stream.of(
            catalog.nodes().stream(),
            doors.values().stream().map(Door::node),
            workers.values().stream())
        .flatMap(role -> role)
        .toList();
  }

  /** Sends a command to the catalog as an operator would, and retries until it is answered. */
  void command(Command<?> command) {
    List<Address> seeds = catalog.nodes().stream().map(node -> address(node.name())).toList();
    new Node(world, network, "operator", Optional.empty())
        .start(
            () ->
                new RemoteCatalog(new Transport(SECRETS), seeds, Duration.ofHours(1))
                    .call(command));
  }

  private static Address address(String name) {
    return new Address(name, 1);
  }
}
