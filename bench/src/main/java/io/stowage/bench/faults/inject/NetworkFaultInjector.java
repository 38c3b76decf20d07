package io.stowage.bench.faults.inject;

import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drops packets between nodes, inside a sandbox. All nodes have the same address, so the filter
 * recognizes a sender by its Unix group id and a receiver by its ports. Clients are never cut off,
 * so they go on talking to a coordinator that cannot reach the other nodes.
 */
public final class NetworkFaultInjector {
  private static final Pattern LISTENER = Pattern.compile(":(\\d+)\\s.*pid=(\\d+),");
  private static final Pattern DROPPED = Pattern.compile("packets (\\d+)");
  private static final Duration FOR_A_FIRST_PACKET = Duration.ofSeconds(15);

  /** Which packets to drop. */
  public sealed interface DroppedTraffic {}

  /** The calls that one of {@code callers} makes to one of {@code called}. */
  public record Calls(List<SupervisedNodeProcess> callers, List<SupervisedNodeProcess> called)
      implements DroppedTraffic {}

  /** What a node sends back on the connections that others opened. */
  record Replies(SupervisedNodeProcess node) implements DroppedTraffic {}

  /** All that a node sends, or that is sent to its ports. */
  public record Everything(SupervisedNodeProcess node) implements DroppedTraffic {}

  /** Rules that drop packets, until they are closed. */
  public static final class PacketFilter implements AutoCloseable {
    private final String table;

    private PacketFilter(String name, String hook, List<String> matches) throws IOException {
      table = "inet " + name;
      StringBuilder rules =
          new StringBuilder(
              "add table %1$s; add chain %1$s lose { type filter hook %2$s priority 0; }"
                  .formatted(table, hook));
      for (String match : matches) {
        rules.append("; add rule %s lose %s counter drop".formatted(table, match));
      }
      SubprocessRunner.run("nft", rules.toString());
    }

    /** How many packets have been dropped, in words, or the empty string if none has. */
    public String observed() throws IOException {
      long dropped =
          DROPPED
              .matcher(SubprocessRunner.run("nft", "list table " + table))
              .results()
              .mapToLong(found -> Long.parseLong(found.group(1)))
              .sum();
      return dropped > 0 ? dropped + " packets dropped" : "";
    }

    private String observeFor(Duration length) throws IOException, InterruptedException {
      Thread.sleep(length);
      ConditionPoller.until(FOR_A_FIRST_PACKET, () -> !observed().isEmpty());
      return observed();
    }

    @Override
    public void close() throws IOException {
      SubprocessRunner.run("nft", "delete table " + table);
    }
  }

  private final Map<SupervisedNodeProcess, List<String>> ports;

  /** All the nodes must be listening. Their ports outlast restarts. */
  public NetworkFaultInjector(List<SupervisedNodeProcess> nodes) throws IOException {
    Map<Long, List<String>> byProcess =
        LISTENER
            .matcher(SubprocessRunner.run("ss", "--listening", "--tcp", "--numeric", "--processes"))
            .results()
            .collect(
                Collectors.groupingBy(
                    found -> Long.parseLong(found.group(2)),
                    Collectors.mapping(found -> found.group(1), Collectors.toList())));
    ports =
        nodes.stream()
            .collect(
                Collectors.toMap(
                    node -> node, node -> byProcess.getOrDefault(node.pid(), List.of())));
  }

  /**
   * Drops those packets for {@code length}, and a little longer if none has been sent yet. Returns
   * what the filter counted.
   */
  String cut(SupervisedNodeProcess victim, List<DroppedTraffic> lost, Duration length)
      throws IOException, InterruptedException {
    try (PacketFilter filter = drop(victim, lost)) {
      return filter.observeFor(length);
    }
  }

  /** A node can be the victim of one filter at a time. */
  public PacketFilter drop(SupervisedNodeProcess victim, List<DroppedTraffic> lost)
      throws IOException {
    return new PacketFilter(
        "cut" + victim.group(), "output", lost.stream().flatMap(this::matches).toList());
  }

  /**
   * Loses one in a hundred of all packets, the clients' too. They are dropped on arrival, because
   * TCP learns at once of a packet that is dropped on its way out, and does not take it for lost.
   */
  static String loseOnePercent(Duration length) throws IOException, InterruptedException {
    try (PacketFilter filter =
        new PacketFilter("loss", "input", List.of("numgen random mod 100 0"))) {
      return filter.observeFor(length);
    }
  }

  private Stream<String> matches(DroppedTraffic loss) {
    return switch (loss) {
      case Calls(List<SupervisedNodeProcess> callers, List<SupervisedNodeProcess> called) ->
          Stream.of("meta skgid %s tcp dport %s".formatted(groups(callers), ports(called)));
      case Replies(SupervisedNodeProcess node) -> Stream.of("tcp sport " + ports(List.of(node)));
      case Everything(SupervisedNodeProcess node) ->
          Stream.of(
              "meta skgid " + groups(List.of(node)),
              "tcp sport " + ports(List.of(node)),
              "tcp dport " + ports(List.of(node)));
    };
  }

  private static String groups(List<SupervisedNodeProcess> nodes) {
    return set(nodes.stream().map(node -> Integer.toString(node.group())));
  }

  private String ports(List<SupervisedNodeProcess> nodes) {
    return set(nodes.stream().flatMap(node -> ports.getOrDefault(node, List.of()).stream()));
  }

  private static String set(Stream<String> items) {
    return items.collect(Collectors.joining(", ", "{ ", " }"));
  }
}
