package io.stowage.bench.network;

import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives each worker a network namespace, and a link of its own that is capped in both directions.
 * This process's namespace routes between the links as a switch would, and holds the other nodes.
 * The process must be in network and mount namespaces of its own.
 *
 * <pre>
 *   worker 0                 this namespace                 worker 1
 *   10.1.0.2 eth0 --- link0 10.1.0.1   10.1.1.1 link1 --- eth0 10.1.1.2
 *                      catalog, coordinator: 10.0.0.1
 * </pre>
 */
public final class PerWorkerCappedLinks implements ClusterNetworkLinks {
  static final String HUB_HOST = "10.0.0.1";

  private static final int SUBNETS_PER_BLOCK = 256;

  private final int workers;
  private final double megabits;

  public PerWorkerCappedLinks(int workers, double megabits) throws IOException {
    this.workers = workers;
    this.megabits = megabits;
    SubprocessRunner.shell(
        """
        mount --mkdir -t tmpfs none /run/netns
        echo 1 > /proc/sys/net/ipv4/ip_forward
        ip address add %s/32 dev lo"""
            .formatted(HUB_HOST));
    forEachWorker(
        worker ->
            """
            ip netns add worker%1$d
            ip link add name link%1$d type veth peer name eth0 netns worker%1$d
            ip address add %2$s.1/30 dev link%1$d
            ip link set link%1$d up
            ip -n worker%1$d address add %2$s.2/30 dev eth0
            ip -n worker%1$d link set lo up
            ip -n worker%1$d link set eth0 up
            ip -n worker%1$d route add default via %2$s.1"""
                .formatted(worker, subnet(worker)));
  }

  int workers() {
    return workers;
  }

  static String host(int worker) {
    return subnet(worker) + ".2";
  }

  /** The words that run a command in a worker's namespace. */
  static List<String> enter(int worker) {
    return List.of("nsenter", "--net=/run/netns/worker" + worker);
  }

  @Override
  public OptionalDouble capacity(int workersUp) {
    return OptionalDouble.of(workersUp * ClusterNetworkLinks.bytesPerSecond(megabits));
  }

  /** Counts what the workers receive, so that a byte between two workers counts once. */
  @Override
  public Optional<Counters> counters() throws IOException {
    return Optional.of(LinuxTokenBucketFilter.counters());
  }

  @Override
  public void cap() throws IOException {
    forEachWorker(worker -> LinuxTokenBucketFilter.add("link" + worker, megabits));
    forEachWorker(worker -> inside(worker, LinuxTokenBucketFilter.add("eth0", megabits)));
  }

  @Override
  public void uncap() throws IOException {
    forEachWorker(worker -> LinuxTokenBucketFilter.delete("link" + worker));
    forEachWorker(worker -> inside(worker, LinuxTokenBucketFilter.delete("eth0")));
  }

  private void forEachWorker(IntFunction<String> commands) throws IOException {
    SubprocessRunner.shell(
        IntStream.range(0, workers).mapToObj(commands).collect(Collectors.joining("\n")));
  }

  private static String inside(int worker, String command) {
    return String.join(" ", enter(worker)) + " " + command;
  }

  private static String subnet(int worker) {
    return "10.%d.%d".formatted(1 + worker / SUBNETS_PER_BLOCK, worker % SUBNETS_PER_BLOCK);
  }
}
