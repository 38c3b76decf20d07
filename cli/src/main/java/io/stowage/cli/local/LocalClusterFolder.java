package io.stowage.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.cli.node.ClusterBootstrapPermit;
import io.stowage.cli.node.MachineResources;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.cli.node.NodeRole;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.disk.OwnerOnlyFiles;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The files of a local cluster: its configuration and secrets, a folder for each node, and the
 * logs.
 */
public final class LocalClusterFolder {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Linux allows a few bytes more, but macOS does not. */
  private static final int LONGEST_SOCKET_PATH = 102;

  private final Path root;

  private LocalClusterFolder(Path root) {
    this.root = root;
  }

  public static LocalClusterFolder create(Path root) throws IOException {
    // A folder that is there already may have other uses. Each node closes its own within it.
    if (!Files.exists(root)) {
      var _ = OwnerOnlyFiles.folder(root);
    }
    return new LocalClusterFolder(root.toRealPath());
  }

  public static LocalClusterFolder existing(Path root) throws IOException {
    if (!Files.exists(new LocalClusterFolder(root).configFile())) {
      throw new StowageException(
          SqlState.UNDEFINED_FILE,
          "there is no cluster in %s; start one with `stowage up`, or name another with --dir"
              .formatted(root));
    }
    return new LocalClusterFolder(root.toRealPath());
  }

  /** Returns one URL for each coordinator, including the password. */
  public List<URI> urls() throws IOException {
    String password = escaped(ClusterSecrets.read(secrets()).adminPassword());
    return config().nodes(NodeRole.COORDINATOR).stream()
        .map(
            entry ->
                URI.create(
                    "postgresql://admin:%s@%s/stowage"
                        .formatted(password, NodeAddress.loopback(entry.sqlPort()))))
        .toList();
  }

  /**
   * The same for libpq's clients, through the Unix sockets, which no other account can reach or
   * take over. There are none if the folder's path is too long for a socket.
   */
  public List<String> socketUrls() throws IOException {
    String login = urls().getFirst().getRawUserInfo();
    return config().nodes(NodeRole.COORDINATOR).stream()
        .filter(entry -> socketOf(entry).isPresent())
        .map(
            entry ->
                "postgresql://%s@%s:%d/stowage"
                    .formatted(login, escaped(sockets().toString()), entry.sqlPort()))
        .toList();
  }

  private static String escaped(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** It has the name that libpq makes of a folder and a port. libpq takes a comma for a list. */
  private Optional<Path> socketOf(LocalClusterConfig.NodeEntry entry) {
    return Optional.of(sockets().resolve(".s.PGSQL." + entry.sqlPort()))
        .filter(_ -> entry.role() == NodeRole.COORDINATOR)
        .filter(
            path ->
                path.toString().getBytes(StandardCharsets.UTF_8).length <= LONGEST_SOCKET_PATH
                    && !path.toString().contains(","));
  }

  private Path sockets() {
    return root.resolve("sockets");
  }

  /**
   * The same for Stowage's own commands. If the cluster uses TLS, their login is bound to it, and
   * otherwise they connect only to the cluster's account, so that a process on a stopped
   * coordinator's port cannot relay it and keep the session.
   */
  public List<URI> urlsForCommands() throws IOException {
    String binding =
        usesTls()
            ? "?sslmode=require&channelBinding=require"
            : "?socketFactory=%s&socketFactoryArg=%s"
                .formatted(
                    OwnAccountSocketFactory.class.getName(),
                    Files.getAttribute(secrets(), "unix:uid"));
    return urls().stream().map(url -> URI.create(url + binding)).toList();
  }

  private boolean usesTls() throws IOException {
    return ClusterSecrets.read(secrets()).keyring().get().encryptLoopback();
  }

  public URI console() throws IOException {
    return URI.create(
        (usesTls() ? "https://" : "http://")
            + NodeAddress.loopback(config().nodes(NodeRole.COORDINATOR).getFirst().httpPort()));
  }

  /** Keeps other commands from starting or stopping nodes, until the result is closed. */
  FileChannel lock() throws IOException {
    FileChannel file =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    file.lock();
    return file;
  }

  LocalClusterConfig config() throws IOException {
    return Files.exists(configFile())
        ? JSON.readValue(configFile().toFile(), LocalClusterConfig.class)
        : LocalClusterConfig.EMPTY;
  }

  /**
   * Saves the configuration. Secrets are generated only with the first one, because new secrets
   * would identify another cluster.
   */
  void save(LocalClusterConfig config) throws IOException {
    if (!Files.exists(configFile()) && !Files.exists(secrets())) {
      new ClusterBootstrapPermit(secrets()).grant(Instant.now());
    }
    Path draft = root.resolve("cluster.json.part");
    Files.write(
        draft,
        JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(config),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(draft, configFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** The catalog's members first, then the coordinators, then the workers. */
  public List<NodeLaunchSpec> nodes() throws IOException {
    return nodes(config());
  }

  List<NodeLaunchSpec> nodes(LocalClusterConfig config) {
    MachineResources machine = MachineResources.here();
    List<NodeAddress> seeds =
        config.nodes(NodeRole.CATALOG).stream()
            .map(entry -> NodeAddress.loopback(entry.port()))
            .toList();
    return config.nodes().stream()
        .sorted(Comparator.comparing(LocalClusterConfig.NodeEntry::role))
        .map(
            entry ->
                new NodeLaunchSpec(
                    entry.role(),
                    entry.name(),
                    NodeAddress.loopback(entry.port()),
                    NodeAddress.loopback(entry.port()),
                    seeds,
                    Optional.of(entry.sqlPort())
                        .filter(port -> port != 0)
                        .map(NodeAddress::loopback),
                    new NodeLaunchSpec.SqlTls(
                        List.of(),
                        Optional.empty(),
                        false,
                        Optional.of(root.resolve("ldap.conf")).filter(Files::exists)),
                    Optional.of(NodeAddress.loopback(entry.httpPort())),
                    Optional.of(guardedPorts()),
                    socketOf(entry),
                    entry.machine(),
                    "",
                    "",
                    List.of(root.resolve(entry.name())),
                    secrets(),
                    config.cores(entry.role(), machine),
                    config.memory(entry.role(), machine),
                    config.maxQueued(),
                    config.copyDeadlineSeconds(),
                    Objects.requireNonNullElse(
                        config.layoutBudgetPercent(),
                        SecondLayoutJobGenerator.DEFAULT_BUDGET_PERCENT)))
        .toList();
  }

  /** Tells the nodes, also those that run, which ports to guard. */
  void listGuardedPorts() throws IOException {
    List<String> ports =
        nodes().stream()
            .flatMap(node -> node.loginAddresses().stream())
            .map(NodeAddress::toString)
            .toList();
    // Restarting a node writes nothing here, so that a full disk does not prevent it.
    if (!Files.exists(guardedPorts()) || !Files.readAllLines(guardedPorts()).equals(ports)) {
      Path draft = Files.write(root.resolve("guarded-ports.part"), ports);
      Files.move(draft, guardedPorts(), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private Path guardedPorts() {
    return root.resolve("guarded-ports");
  }

  Path log(NodeLaunchSpec node) {
    return root.resolve("logs").resolve(node.name() + ".log");
  }

  Path secrets() {
    return root.resolve("secrets");
  }

  private Path configFile() {
    return root.resolve("cluster.json");
  }
}
