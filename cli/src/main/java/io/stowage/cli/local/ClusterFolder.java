package io.stowage.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.cli.node.Founding;
import io.stowage.cli.node.Hardware;
import io.stowage.cli.node.NodeSpec;
import io.stowage.cli.node.Role;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The files of a local cluster: its configuration and secrets, a folder for each node, and the
 * logs.
 */
public final class ClusterFolder {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path root;

  private ClusterFolder(Path root) {
    this.root = root;
  }

  public static ClusterFolder create(Path root) throws IOException {
    Files.createDirectories(root.resolve("logs"));
    return new ClusterFolder(root.toRealPath());
  }

  public static ClusterFolder existing(Path root) throws IOException {
    if (!Files.exists(new ClusterFolder(root).blueprintFile())) {
      throw new StowageException(
          SqlState.UNDEFINED_FILE,
          "there is no cluster in %s; start one with `stowage up`, or name another with --dir"
              .formatted(root));
    }
    return new ClusterFolder(root.toRealPath());
  }

  /** Returns one URL for each coordinator, including the password. */
  public List<URI> urls() throws IOException {
    String password = Secrets.read(secrets()).adminPassword();
    return blueprint().seats(Role.COORDINATOR).stream()
        .map(
            seat ->
                URI.create(
                    "postgresql://admin:%s@%s/stowage"
                        .formatted(password, Address.loopback(seat.sqlPort()))))
        .toList();
  }

  public URI console() throws IOException {
    return URI.create(
        "http://" + Address.loopback(blueprint().seats(Role.COORDINATOR).getFirst().httpPort()));
  }

  /** Keeps other commands from starting or stopping nodes, until the result is closed. */
  FileChannel lock() throws IOException {
    FileChannel file =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    file.lock();
    return file;
  }

  Blueprint blueprint() throws IOException {
    return Files.exists(blueprintFile())
        ? JSON.readValue(blueprintFile().toFile(), Blueprint.class)
        : Blueprint.EMPTY;
  }

  /**
   * Saves the configuration. Secrets are generated only with the first one, because new secrets
   * would identify another cluster.
   */
  void save(Blueprint blueprint) throws IOException {
    if (!Files.exists(blueprintFile()) && !Files.exists(secrets())) {
      new Founding(secrets()).grant(Instant.now());
    }
    Path draft = root.resolve("cluster.json.part");
    Files.write(
        draft,
        JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(blueprint),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(draft, blueprintFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** The catalog's members first, then the coordinators, then the workers. */
  public List<NodeSpec> nodes() throws IOException {
    return nodes(blueprint());
  }

  List<NodeSpec> nodes(Blueprint blueprint) {
    Hardware machine = Hardware.here();
    List<Address> seeds =
        blueprint.seats(Role.CATALOG).stream().map(seat -> Address.loopback(seat.port())).toList();
    return blueprint.seats().stream()
        .sorted(Comparator.comparing(Blueprint.Seat::role))
        .map(
            seat ->
                new NodeSpec(
                    seat.role(),
                    seat.name(),
                    Address.loopback(seat.port()),
                    Address.loopback(seat.port()),
                    seeds,
                    Optional.of(seat.sqlPort()).filter(port -> port != 0).map(Address::loopback),
                    NodeSpec.SqlTls.DEFAULT,
                    Optional.of(Address.loopback(seat.httpPort())),
                    seat.machine(),
                    "",
                    root.resolve(seat.name()),
                    secrets(),
                    blueprint.cores(seat.role(), machine),
                    blueprint.memory(seat.role(), machine),
                    blueprint.maxQueued(),
                    blueprint.copyDeadlineSeconds()))
        .toList();
  }

  Path log(NodeSpec node) {
    return root.resolve("logs").resolve(node.name() + ".log");
  }

  Path secrets() {
    return root.resolve("secrets");
  }

  private Path blueprintFile() {
    return root.resolve("cluster.json");
  }
}
