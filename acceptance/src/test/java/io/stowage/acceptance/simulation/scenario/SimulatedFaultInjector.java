package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.machine.SimulatedDisk;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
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
final class SimulatedFaultInjector {
  private static final Duration SHORTEST = Duration.ofMillis(20);
  private static final Duration LONGEST = Duration.ofSeconds(30);
  private static final Duration LONGEST_WITHOUT_CATALOG = Duration.ofSeconds(8);

  private record Fault(String name, Runnable inject) {}

  private final SimulationEventLoop simulation;
  private final SimulatedCluster cluster;
  private final List<Fault> faults;
  private final Map<WorkerId, Map<String, byte[]>> backups = new HashMap<>();
  private final Set<String> destroyed = new HashSet<>();
  private final Duration longestGap;

  /** Each run leaves some kinds of fault out, so that the others are frequent enough to overlap. */
  SimulatedFaultInjector(SimulationEventLoop simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.longestGap = simulation.between(Duration.ofSeconds(1), Duration.ofSeconds(15));
    this.faults =
        Stream.of(
                new Fault("coordinator killed", () -> kill(simulation.anyOf(cluster.coordinators))),
                new Fault(
                    "coordinator killed with a commit under way",
                    () -> cluster.catalog.delayedCommits().delayNextCommit(this::killOwner)),
                new Fault("worker killed", () -> stop(anyHost(), _ -> {})),
                new Fault("power cut of a machine", () -> cutPower(anyHost().machine())),
                new Fault("power cut during a sync", this::cutPowerDuringSync),
                new Fault("power cut of everything", this::cutAllPower),
                new Fault("catalog member killed", () -> killMember(anyMember())),
                new Fault("catalog member killed with another cut off", this::splitCatalog),
                new Fault(
                    "process paused", () -> simulation.anyOf(cluster.nodes()).pause(aWhile())),
                new Fault("coordinator paused", () -> anyCoordinator().pause(aWhile())),
                new Fault(
                    "partition", () -> isolate(simulation.anyOf(cluster.nodes()), true, true)),
                new Fault("one-way partition", this::partitionOneWay),
                new Fault(
                    "worker on an empty disk",
                    () -> stop(anyHostThatMayLoseData(), SimulatedDisk::empty)),
                new Fault("worker on an old disk", this::rollBack),
                new Fault("bit flipped", this::flipBits),
                new Fault("disk full", () -> anyHost().disk().fill(aWhile())),
                new Fault("worker drained or let back", this::drain),
                new Fault("worker paused briefly", this::pauseBriefly),
                new Fault("heartbeats to one coordinator lost", this::raiseFalseAlarm),
                new Fault("worker cordoned", this::cordon),
                new Fault("worker stopped in order", this::stopInOrder),
                new Fault("machine destroyed", this::destroy))
            .filter(_ -> simulation.chance(0.5))
            .toList();
  }

  /** Keeps injecting faults until the simulation ends them. */
  void start() {
    if (!faults.isEmpty() && !simulation.faultsHaveEnded()) {
      Fault fault = simulation.anyOf(faults);
      simulation.note(() -> "FAULT " + fault.name());
      simulation.count(fault.name());
      fault.inject().run();
      simulation.after(simulation.between(SHORTEST, longestGap), this::start);
    }
  }

  private void kill(String coordinator) {
    SimulatedProcess process = cluster.coordinator(coordinator).node();
    if (process.isAlive()) {
      simulation.note(() -> process + " stops");
      process.crash();
      simulation.after(aWhile(), () -> cluster.startCoordinator(coordinator));
    }
  }

  private void killOwner(long job) {
    cluster
        .catalog
        .peek(new CatalogQuery.ReadJob(job))
        .ifPresent(found -> kill(found.owner().name()));
  }

  private void stop(SimulatedCluster.WorkerHost host, Consumer<SimulatedDisk> harm) {
    stop(host, harm, aWhile());
  }

  private void stop(SimulatedCluster.WorkerHost host, Consumer<SimulatedDisk> harm, Duration away) {
    simulation.note(() -> host.id() + " stops");
    cluster.worker(host).ifPresent(SimulatedProcess::crash);
    harm.accept(host.disk());
    simulation.after(
        away,
        () -> {
          if (!destroyed.contains(host.machine())) {
            cluster.startWorker(host);
          }
        });
  }

  /** Mostly for long enough to be silent, and not to be declared dead. */
  private void pauseBriefly() {
    Duration time = simulation.between(Duration.ofSeconds(1), Duration.ofSeconds(6));
    cluster.worker(anyHost()).ifPresent(process -> process.pause(time));
  }

  /** One coordinator takes a worker for silent, which goes on working for the others. */
  private void raiseFalseAlarm() {
    cluster.network.cut(anyHost().id().name(), anyCoordinator().name(), aWhile());
  }

  private void cordon() {
    SimulatedCluster.WorkerHost host = anyHost();
    cluster.withCordon(host, cordon -> cordon.setCordoned(true));
    simulation.after(aWhile(), () -> cluster.withCordon(host, cordon -> cordon.setCordoned(false)));
  }

  private void stopInOrder() {
    SimulatedCluster.WorkerHost host = anyHost();
    cluster.withCordon(
        host,
        cordon -> {
          cordon.prepareToStop();
          simulation.after(Duration.ZERO, () -> endOrderlyStop(host));
        });
  }

  /** The wait for its jobs may have outlasted the faults, and then it is back at once. */
  private void endOrderlyStop(SimulatedCluster.WorkerHost host) {
    stop(host, _ -> {}, simulation.faultsHaveEnded() ? SHORTEST : aWhile());
  }

  private void cutPower(String machine) {
    cluster.hosts.stream()
        .filter(host -> host.machine().equals(machine))
        .forEach(host -> stop(host, SimulatedDisk::cutPower));
  }

  private void cutPowerDuringSync() {
    SimulatedCluster.WorkerHost host = anyHost();
    host.disk()
        .beforeNextForce(
            () -> {
              if (!simulation.faultsHaveEnded()) {
                cutPower(host.machine());
              }
            });
  }

  private void cutAllPower() {
    cluster.coordinators.forEach(this::kill);
    cluster.hosts.forEach(host -> stop(host, SimulatedDisk::cutPower));
    IntStream.range(0, cluster.catalog.size()).forEach(this::killMember);
  }

  private void killMember(int number) {
    cluster.catalog.crash(number, simulation.between(SHORTEST, LONGEST_WITHOUT_CATALOG));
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
    simulation.after(
        simulation.between(SHORTEST, Duration.ofSeconds(2)), () -> killMember(forgetful));
  }

  private void partitionOneWay() {
    boolean deaf = simulation.chance(0.5);
    isolate(simulation.anyOf(cluster.nodes()), deaf, !deaf);
  }

  /** Cuts a process off from all the others, or from some of them. */
  private void isolate(SimulatedProcess victim, boolean deaf, boolean mute) {
    Duration time = aWhile();
    double share = simulation.anyOf(List.of(0.3, 1.0));
    simulation.note(() -> victim + " is cut off for " + time);
    for (SimulatedProcess other :
        cluster.nodes().stream().filter(_ -> simulation.chance(share)).toList()) {
      if (deaf) {
        cluster.network.cut(other.name(), victim.name(), time);
      }
      if (mute) {
        cluster.network.cut(victim.name(), other.name(), time);
      }
    }
  }

  private void replaceDisk(SimulatedCluster.WorkerHost host, Map<String, byte[]> image) {
    stop(host, disk -> disk.replaceWith(image));
  }

  private void rollBack() {
    SimulatedCluster.WorkerHost host = anyHostThatMayLoseData();
    Map<String, byte[]> present = host.disk().image();
    replaceDisk(host, Objects.requireNonNullElse(backups.put(host.id(), present), present));
  }

  private void flipBits() {
    SimulatedDisk disk = anyHostThatMayLoseData().disk();
    disk.names().stream().filter(_ -> simulation.chance(0.5)).forEach(disk::flipBit);
  }

  /**
   * Drains only workers of the machine that may be lost anyway, so that three machines always
   * remain.
   */
  private void drain() {
    cluster
        .catalog
        .peek(new CatalogQuery.ReadTopology(0))
        .orElseThrow()
        .worker(anyHostThatMayLoseData().id())
        .ifPresent(
            known ->
                cluster.command(
                    new MembershipCatalogCommand.Drain(known.id(), simulation.chance(0.7))));
  }

  private void destroy() {
    destroyed.add(anyHostThatMayLoseData().machine());
    cluster.hosts.stream()
        .filter(cluster::mayLoseData)
        .forEach(host -> replaceDisk(host, Map.of()));
  }

  private SimulatedCluster.WorkerHost anyHost() {
    return simulation.anyOf(cluster.hosts);
  }

  private SimulatedCluster.WorkerHost anyHostThatMayLoseData() {
    return simulation.anyOf(cluster.hosts.stream().filter(cluster::mayLoseData).toList());
  }

  private SimulatedProcess anyCoordinator() {
    return cluster.coordinator(simulation.anyOf(cluster.coordinators)).node();
  }

  private int anyMember() {
    return simulation.random().nextInt(cluster.catalog.size());
  }

  private Duration aWhile() {
    return simulation.between(SHORTEST, LONGEST);
  }
}
