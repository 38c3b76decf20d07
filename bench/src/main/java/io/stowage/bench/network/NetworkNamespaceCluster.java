package io.stowage.bench.network;

import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.StringReader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster on this machine whose workers sit behind {@link PerWorkerCappedLinks}. Since {@code
 * stowage up} knows only loopback, each node is started with {@code stowage node}, as on real
 * machines.
 */
public final class NetworkNamespaceCluster implements AutoCloseable {
  private static final int CATALOGS = 3;
  private static final String SQL_ADDRESS = "127.0.0.1:5432";
  private static final int FIRST_PORT = 7000;
  private static final int HEALTH_PORT_OFFSET = 1000;
  private static final List<String> CONTROL_NODE_SIZE = List.of("--cores=4", "--memory=2g");
  private static final Duration TO_START = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final String SEEDS =
      IntStream.range(0, CATALOGS)
          .mapToObj(member -> PerWorkerCappedLinks.HUB_HOST + ":" + (FIRST_PORT + member))
          .collect(Collectors.joining(","));

  private record NodeProcess(Process process, URI health, Path log) {}

  private final Path launcher;
  private final Path folder;
  private final List<NodeProcess> controlNodes = new ArrayList<>();
  private final List<NodeProcess> workers = new ArrayList<>();

  public NetworkNamespaceCluster(Path launcher, Path folder) {
    this.launcher = launcher.toAbsolutePath();
    this.folder = folder;
  }

  /**
   * Returns the coordinator's URL once every node is up.
   *
   * @param coordinatorOptions further options of {@code stowage node}, for the coordinator
   */
  public URI start(
      PerWorkerCappedLinks links,
      int workerCores,
      String workerMemory,
      List<String> coordinatorOptions)
      throws IOException {
    Files.createDirectories(folder.resolve("logs"));
    SubprocessRunner.run(launcher.toString(), "init", "--secrets", secrets().toString());
    for (int member = 0; member < CATALOGS; member++) {
      startControlNode("catalog", member, FIRST_PORT + member, List.of());
    }
    startControlNode("coordinator", 0, FIRST_PORT + CATALOGS, coordinatorOptions);
    List<String> size = List.of("--cores=" + workerCores, "--memory=" + workerMemory);
    for (int worker = 0; worker < links.workers(); worker++) {
      workers.add(
          launch(
              PerWorkerCappedLinks.enter(worker),
              "worker",
              worker,
              PerWorkerCappedLinks.host(worker),
              FIRST_PORT,
              size));
    }
    Instant deadline = Instant.now().plus(TO_START);
    for (NodeProcess node : nodes()) {
      awaitUp(node, deadline);
    }
    // The build under test may be one from before TLS.
    return URI.create(
        "postgresql://admin:%s@%s/stowage?sslmode=prefer".formatted(adminPassword(), SQL_ADDRESS));
  }

  public List<ProcessHandle> processes() {
    return nodes().stream().map(node -> node.process().toHandle()).toList();
  }

  public List<ProcessHandle> workerProcesses() {
    return workers.stream().map(node -> node.process().toHandle()).toList();
  }

  @Override
  public void close() {
    nodes().forEach(node -> node.process().destroyForcibly());
    nodes().forEach(node -> node.process().onExit().join());
  }

  private void startControlNode(String role, int index, int port, List<String> options)
      throws IOException {
    List<String> all = Stream.concat(CONTROL_NODE_SIZE.stream(), options.stream()).toList();
    controlNodes.add(launch(List.of(), role, index, PerWorkerCappedLinks.HUB_HOST, port, all));
  }

  private NodeProcess launch(
      List<String> prefix, String role, int index, String host, int port, List<String> options)
      throws IOException {
    String name = role + "-" + index;
    String health = host + ":" + (port + HEALTH_PORT_OFFSET);
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        List.of(
            launcher.toString(),
            "node",
            "--role=" + role,
            "--name=" + name,
            "--machine=" + name,
            "--listen=" + host + ":" + port,
            "--http=" + health,
            "--sql=" + SQL_ADDRESS,
            "--seeds=" + SEEDS,
            "--data=" + folder.resolve(name),
            "--secrets=" + secrets()));
    command.addAll(options);
    Path log = folder.resolve("logs").resolve(name + ".log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    return new NodeProcess(process, URI.create("http://" + health + "/health"), log);
  }

  private static void awaitUp(NodeProcess node, Instant deadline) throws IOException {
    while (!isUp(node)) {
      if (!node.process().isAlive() || Instant.now().isAfter(deadline)) {
        throw new IOException(
            "a node did not come up. %s says: %s"
                .formatted(node.log(), Files.readString(node.log())));
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while the nodes were starting");
      }
    }
  }

  private static boolean isUp(NodeProcess node) {
    try {
      HttpURLConnection request =
          (HttpURLConnection) node.health().toURL().openConnection(Proxy.NO_PROXY);
      request.setReadTimeout(Math.toIntExact(TO_START.toMillis()));
      return request.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  private List<NodeProcess> nodes() {
    List<NodeProcess> nodes = new ArrayList<>(controlNodes);
    nodes.addAll(workers);
    return nodes;
  }

  /** Reads only this entry, since the launcher may be of a release with other credentials. */
  private String adminPassword() throws IOException {
    Properties values = new Properties();
    values.load(new StringReader(Files.readString(secrets())));
    return values.getProperty("admin_password");
  }

  private Path secrets() {
    return folder.resolve("secrets");
  }
}
