package io.stowage.bench.systems;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A cluster on this machine, run through the {@code stowage} command as a user would run it. */
public final class LocalClusterController implements AutoCloseable {
  private final Path launcher;
  private final Path folder;
  private final Thread stopOnExit = new Thread(this::stopQuietly);

  /** The cluster whose files are, or will be, in {@code folder}. */
  public LocalClusterController(Path launcher, Path folder) {
    this.launcher = launcher.toAbsolutePath();
    this.folder = folder;
  }

  /** Starts the nodes with the options of {@code stowage up}. Only then does closing stop them. */
  public void start(List<String> options) throws IOException {
    Runtime.getRuntime().addShutdownHook(stopOnExit);
    grow(options);
  }

  /** Starts the nodes that these options add to a running cluster. */
  public void grow(List<String> options) throws IOException {
    stowage("up", options);
  }

  public Path secrets() {
    return folder.resolve("secrets");
  }

  /** A node as {@code stowage status} lists it. */
  public record Node(String name, String role, String address, long pid, Path dir, String state) {}

  /** What {@code stowage status} says. There is one URL for each coordinator. */
  public record Status(List<URI> urls, URI console, List<Node> nodes) {
    /** Of the chosen nodes that are running. */
    public List<ProcessHandle> processes(Predicate<Node> chosen) {
      return nodes.stream()
          .filter(node -> node.pid() > 0 && chosen.test(node))
          .flatMap(node -> ProcessHandle.of(node.pid()).stream())
          .toList();
    }
  }

  public Status status() throws IOException {
    JsonNode status = new ObjectMapper().readTree(stowage("status", List.of("--json")));
    return new Status(
        status.path("urls").valueStream().map(url -> URI.create(url.asText())).toList(),
        URI.create(status.path("console").asText()),
        status.path("nodes").valueStream().map(LocalClusterController::node).toList());
  }

  /** The {@code host:port} at which each worker serves {@code /metrics}. */
  public List<String> workerHttpAddresses() throws IOException {
    return new ObjectMapper()
        .readTree(folder.resolve("cluster.json").toFile())
        .path("seats")
        .valueStream()
        .filter(seat -> seat.path("role").asText().equals("WORKER"))
        .map(seat -> "127.0.0.1:" + seat.path("httpPort").asInt())
        .toList();
  }

  public List<Node> nodes() throws IOException {
    return status().nodes();
  }

  public List<NodeAddress> addressesOf(String role) throws IOException {
    return nodes().stream()
        .filter(node -> node.role().equals(role))
        .map(node -> NodeAddress.parse(node.address()))
        .toList();
  }

  /** One for each coordinator. */
  public List<URI> urls() throws IOException {
    return status().urls();
  }

  private static Node node(JsonNode node) {
    return new Node(
        node.path("name").asText(),
        node.path("role").asText(),
        node.path("address").asText(),
        node.path("pid").asLong(),
        Path.of(node.path("dir").asText()),
        node.path("state").asText());
  }

  @Override
  public void close() throws IOException {
    if (Runtime.getRuntime().removeShutdownHook(stopOnExit)) {
      stowage("down", List.of());
    }
  }

  private void stopQuietly() {
    try {
      stowage("down", List.of());
    } catch (IOException e) {
      System.err.println("The cluster in " + folder + " may still be running: " + e.getMessage());
    }
  }

  private String stowage(String verb, List<String> options) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(launcher.toString(), verb, "--dir", folder.toString()));
    command.addAll(options);
    return SubprocessRunner.run(command);
  }
}
