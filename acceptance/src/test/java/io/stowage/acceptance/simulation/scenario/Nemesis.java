package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.machine.Disk;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Injects overlapping faults. Any process may crash or lose power, but only one machine ever loses
 * synced files, because that is what two replicas are promised to survive.
 */
final class Nemesis {
  private static final Duration SHORTEST = Duration.ofMillis(20);
  private static final Duration LONGEST = Duration.ofSeconds(30);
  private static final Duration LONGEST_WITHOUT_CATALOG = Duration.ofSeconds(8);

  private record Fault(String name, Runnable strike) {}

  private final World world;
  private final Cluster cluster;
  private final List<Fault> faults;
  private final Map<WorkerId, Map<String, byte[]>> backups = new HashMap<>();
  private final Set<String> destroyed = new HashSet<>();
  private final Duration longestGap;

  /** Each run leaves some kinds of fault out, so that the others are frequent enough to overlap. */
  Nemesis(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.longestGap = world.between(Duration.ofSeconds(1), Duration.ofSeconds(15));
    this.faults =
        Stream.of(
                new Fault("coordinator killed", () -> kill(world.anyOf(cluster.coordinators))),
                new Fault(
                    "coordinator killed with a commit under way",
                    () -> cluster.catalog.ambush().lay(this::killOwner)),
                new Fault("worker killed", () -> stop(anyHost(), _ -> {})),
                new Fault("power cut of a machine", () -> cutPower(anyHost().machine())),
                new Fault("power cut during a sync", this::cutPowerDuringSync),
                new Fault("power cut of everything", this::cutAllPower),
                new Fault("catalog member killed", () -> killMember(anyMember())),
                new Fault("catalog member killed with another cut off", this::splitCatalog),
                new Fault("process paused", () -> world.anyOf(cluster.nodes()).pause(aWhile())),
                new Fault("coordinator paused", () -> anyCoordinator().pause(aWhile())),
                new Fault("partition", () -> isolate(world.anyOf(cluster.nodes()), true, true)),
                new Fault("one-way partition", this::partitionOneWay),
                new Fault("worker on an empty disk", () -> stop(anyUnlucky(), Disk::empty)),
                new Fault("worker on an old disk", this::rollBack),
                new Fault("bit flipped", this::flipBits),
                new Fault("disk full", () -> anyHost().disk().fill(aWhile())),
                new Fault("worker drained or let back", this::drain),
                new Fault("machine destroyed", this::destroy))
            .filter(_ -> world.chance(0.5))
            .toList();
  }

  /** Keeps injecting faults until the simulation ends them. */
  void start() {
    if (!faults.isEmpty() && !world.isCalm()) {
      Fault fault = world.anyOf(faults);
      world.note(() -> "FAULT " + fault.name());
      world.count(fault.name());
      fault.strike().run();
      world.after(world.between(SHORTEST, longestGap), this::start);
    }
  }

  private void kill(String coordinator) {
    Node node = cluster.door(coordinator).node();
    if (node.isAlive()) {
      world.note(() -> node + " stops");
      node.crash();
      world.after(aWhile(), () -> cluster.startCoordinator(coordinator));
    }
  }

  private void killOwner(long job) {
    cluster.catalog.peek(new Query.ReadJob(job)).ifPresent(found -> kill(found.owner().name()));
  }

  private void stop(Cluster.Host host, Consumer<Disk> harm) {
    world.note(() -> host.id() + " stops");
    cluster.worker(host).ifPresent(Node::crash);
    harm.accept(host.disk());
    world.after(
        aWhile(),
        () -> {
          if (!destroyed.contains(host.machine())) {
            cluster.startWorker(host);
          }
        });
  }

  private void cutPower(String machine) {
    cluster.hosts.stream()
        .filter(host -> host.machine().equals(machine))
        .forEach(host -> stop(host, Disk::cutPower));
  }

  private void cutPowerDuringSync() {
    Cluster.Host host = anyHost();
    host.disk()
        .beforeNextForce(
            () -> {
              if (!world.isCalm()) {
                cutPower(host.machine());
              }
            });
  }

  private void cutAllPower() {
    cluster.coordinators.forEach(this::kill);
    cluster.hosts.forEach(host -> stop(host, Disk::cutPower));
    IntStream.range(0, cluster.catalog.size()).forEach(this::killMember);
  }

  private void killMember(int number) {
    cluster.catalog.crash(number, world.between(SHORTEST, LONGEST_WITHOUT_CATALOG));
  }

  /**
   * Cuts a minority off and kills a member, which may then forget entries that the minority never
   * received.
   */
  private void splitCatalog() {
    for (int i = 0; i < cluster.catalog.size() / 2; i++) {
      isolate(cluster.catalog.nodes().get(anyMember()), true, true);
    }
    int forgetful = anyMember();
    world.after(world.between(SHORTEST, Duration.ofSeconds(2)), () -> killMember(forgetful));
  }

  private void partitionOneWay() {
    boolean deaf = world.chance(0.5);
    isolate(world.anyOf(cluster.nodes()), deaf, !deaf);
  }

  /** Cuts a process off from all the others, or from some of them. */
  private void isolate(Node victim, boolean deaf, boolean mute) {
    Duration time = aWhile();
    double share = world.anyOf(List.of(0.3, 1.0));
    world.note(() -> victim + " is cut off for " + time);
    for (Node other : cluster.nodes().stream().filter(_ -> world.chance(share)).toList()) {
      if (deaf) {
        cluster.network.cut(other.name(), victim.name(), time);
      }
      if (mute) {
        cluster.network.cut(victim.name(), other.name(), time);
      }
    }
  }

  private void replaceDisk(Cluster.Host host, Map<String, byte[]> image) {
    stop(host, disk -> disk.replaceWith(image));
  }

  private void rollBack() {
    Cluster.Host host = anyUnlucky();
    Map<String, byte[]> present = host.disk().image();
    replaceDisk(host, Objects.requireNonNullElse(backups.put(host.id(), present), present));
  }

  private void flipBits() {
    Disk disk = anyUnlucky().disk();
    disk.names().stream().filter(_ -> world.chance(0.5)).forEach(disk::flipBit);
  }

  /**
   * Drains only workers of the machine that may be lost anyway, so that three machines always
   * remain.
   */
  private void drain() {
    cluster
        .catalog
        .peek(new Query.ReadTopology(0))
        .orElseThrow()
        .worker(anyUnlucky().id())
        .ifPresent(known -> cluster.command(new NodeCommand.Drain(known.id(), world.chance(0.7))));
  }

  private void destroy() {
    destroyed.add(anyUnlucky().machine());
    cluster.hosts.stream().filter(cluster::isUnlucky).forEach(host -> replaceDisk(host, Map.of()));
  }

  private Cluster.Host anyHost() {
    return world.anyOf(cluster.hosts);
  }

  private Cluster.Host anyUnlucky() {
    return world.anyOf(cluster.hosts.stream().filter(cluster::isUnlucky).toList());
  }

  private Node anyCoordinator() {
    return cluster.door(world.anyOf(cluster.coordinators)).node();
  }

  private int anyMember() {
    return world.random().nextInt(cluster.catalog.size());
  }

  private Duration aWhile() {
    return world.between(SHORTEST, LONGEST);
  }
}
