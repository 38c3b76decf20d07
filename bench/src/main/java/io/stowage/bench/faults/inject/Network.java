package io.stowage.bench.faults.inject;

import io.stowage.bench.systems.Commands;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drops packets between nodes, in a sandbox. All have one address, so a sender is known by its
 * group id and a receiver by its ports. Clients are never cut off: they go on talking to a
 * coordinator that has lost the rest.
 */
final class Network {
  private static final Pattern LISTENER = Pattern.compile(":(\\d+)\\s.*pid=(\\d+),");
  private static final Pattern DROPPED = Pattern.compile("packets (\\d+)");
  private static final Duration FOR_A_FIRST_PACKET = Duration.ofSeconds(15);

  /** Packets that can be lost. */
  sealed interface Loss {}

  /** The calls that one of {@code callers} makes to one of {@code called}. */
  record Calls(List<Node> callers, List<Node> called) implements Loss {}

  /** What a node sends back on the connections that others opened. */
  record Answers(Node node) implements Loss {}

  private final Map<Node, List<String>> ports;

  /** All the nodes must be listening. Their ports outlast restarts. */
  Network(List<Node> nodes) throws IOException {
    Map<Long, List<String>> byProcess =
        LISTENER
            .matcher(Commands.run("ss", "--listening", "--tcp", "--numeric", "--processes"))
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
   * Loses those packets for a while, and a little longer if none was sent. Returns what the filter
   * counted.
   */
  String cut(Node victim, List<Loss> lost, Duration length)
      throws IOException, InterruptedException {
    String table = "inet cut" + victim.group();
    StringBuilder rules =
        new StringBuilder(
            "add table %1$s; add chain %1$s out { type filter hook output priority 0; }"
                .formatted(table));
    for (Loss loss : lost) {
      rules.append("; add rule %s out %s counter drop".formatted(table, match(loss)));
    }
    Commands.run("nft", rules.toString());
    try {
      Thread.sleep(length);
      return Waiting.until(FOR_A_FIRST_PACKET, () -> dropped(table) > 0)
          ? dropped(table) + " packets dropped"
          : "";
    } finally {
      Commands.run("nft", "delete table " + table);
    }
  }

  private static long dropped(String table) throws IOException {
    return DROPPED
        .matcher(Commands.run("nft", "list table " + table))
        .results()
        .mapToLong(found -> Long.parseLong(found.group(1)))
        .sum();
  }

  private String match(Loss loss) {
    return switch (loss) {
      case Calls(List<Node> callers, List<Node> called) ->
          "meta skgid %s tcp dport %s".formatted(groups(callers), ports(called));
      case Answers(Node node) -> "tcp sport " + ports(List.of(node));
    };
  }

  private static String groups(List<Node> nodes) {
    return set(nodes.stream().map(node -> Integer.toString(node.group())));
  }

  private String ports(List<Node> nodes) {
    return set(nodes.stream().flatMap(node -> ports.getOrDefault(node, List.of()).stream()));
  }

  private static String set(Stream<String> items) {
    return items.collect(Collectors.joining(", ", "{ ", " }"));
  }
}
