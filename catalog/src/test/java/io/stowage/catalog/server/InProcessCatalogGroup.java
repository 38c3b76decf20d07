package io.stowage.catalog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.rejoin.RejoinProtocol;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A catalog's members in this process, on real sockets and folders. */
final class InProcessCatalogGroup implements AutoCloseable {
  /**
   * A port is free until its member starts and while it is stopped, but no other group's to take.
   * So each is claimed by holding the UDP port of its number, which other processes see too.
   */
  private static final Set<DatagramSocket> CLAIMS = ConcurrentHashMap.newKeySet();

  final ClusterSecrets secrets = ClusterSecrets.generate();
  final RpcTransport transport = new RpcTransport(secrets);
  final List<NodeAddress> seeds;
  final RemoteCatalog catalog;

  private final Path root;
  private final Map<Integer, CatalogServer> running = new ConcurrentHashMap<>();

  InProcessCatalogGroup(Path root, int members) {
    // Relative, as the folder of a local cluster usually is.
    this.root = Path.of("").toAbsolutePath().relativize(root);
    seeds =
        Stream.generate(InProcessCatalogGroup::freeAddress)
            .distinct()
            .limit(members)
            .sorted()
            .toList();
    catalog = new RemoteCatalog(transport, seeds, Duration.ofSeconds(60));
  }

  InProcessCatalogGroup found() {
    IntStream.range(0, seeds.size())
        .forEach(member -> running.put(member, CatalogServer.start(config(member, true))));
    awaitUp();
    return this;
  }

  CatalogConfig config(int member, boolean founding) {
    return new CatalogConfig(
        "member" + member,
        "machine" + member,
        seeds.get(member),
        seeds.get(member),
        seeds,
        folder(member),
        secrets,
        founding);
  }

  Path folder(int member) {
    return root.resolve("member" + member);
  }

  void start(int... members) {
    IntStream.of(members)
        .forEach(member -> running.put(member, CatalogServer.start(config(member, false))));
  }

  /** A close waits only briefly for its sockets, which the end of a process would take along. */
  void stop(int... members) {
    IntStream.of(members)
        .parallel()
        .forEach(member -> Objects.requireNonNull(running.remove(member)).close());
    await(() -> IntStream.of(members).allMatch(member -> isFree(seeds.get(member).port())));
  }

  int leader() {
    catalog.topology();
    return running.keySet().stream()
        .filter(
            member ->
                catalog
                    .describe(seeds.get(member))
                    .orElseThrow()
                    .getLeader()
                    .equals(seeds.get(member).toString()))
        .findAny()
        .orElseThrow();
  }

  StowageException awaitFatalError(int member) {
    return Objects.requireNonNull(running.get(member))
        .fatalError()
        .orTimeout(60, TimeUnit.SECONDS)
        .join();
  }

  void awaitUp() {
    await(() -> running.values().stream().allMatch(CatalogServer::isUp));
  }

  /** Waits until all other running members are witnesses that this one excludes the rest. */
  void awaitExclusionBy(int member) {
    var peers = new RejoinRpcClient(config(member, false).group(), transport);
    await(
        () -> {
          var rejoin = new RejoinProtocol(member, seeds.size(), 0, false);
          try {
            peers.ask(rejoin.awaited(), rejoin.request()).forEach(rejoin::receive);
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
          return rejoin.closeRound(false);
        });
  }

  /** Waits until a member gives this as its reason for not being up. */
  void awaitDetail(int member, String part) {
    await(
        () ->
            catalog
                .describe(seeds.get(member))
                .filter(status -> status.getDetail().contains(part))
                .isPresent());
  }

  /** The member may be running, and replace its snapshot meanwhile. */
  void damageSnapshot(int member) {
    await(
        () -> {
          try (FileChannel file =
              FileChannel.open(files(member, "snapshot.").getFirst(), StandardOpenOption.WRITE)) {
            return file.write(ByteBuffer.wrap("damage".getBytes(UTF_8)), file.size() / 2) > 0;
          } catch (IOException | NoSuchElementException _) {
            return false;
          }
        });
  }

  void wipe(int member) throws IOException {
    MoreFiles.deleteRecursively(folder(member));
  }

  /** Keeps a stopped member's folder as it is, for {@link #rollBack}. */
  void keepDisk(int member) throws IOException {
    copyTree(folder(member), root.resolve("old" + member));
  }

  static void copyTree(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  void rollBack(int member) throws IOException {
    wipe(member);
    Files.move(root.resolve("old" + member), folder(member));
  }

  /** The member's segments, snapshots and term file whose names start so. It may be running. */
  List<Path> files(int member, String prefix) throws IOException {
    Path group = folder(member).resolve("raft").resolve(secrets.clusterId().toString());
    return Stream.concat(
            MoreFiles.listFiles(group.resolve("current")).stream(),
            MoreFiles.listFiles(group.resolve("sm")).stream())
        .filter(path -> path.getFileName().toString().startsWith(prefix))
        .sorted()
        .toList();
  }

  static void flipMiddleByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  /** Damages the first entry with this text in a stopped member's log. */
  void damageEntry(int member, String text) throws IOException {
    for (Path segment : files(member, "log_")) {
      byte[] bytes = Files.readAllBytes(segment);
      int at = Bytes.indexOf(bytes, text.getBytes(UTF_8));
      if (at >= 0) {
        bytes[at] ^= 1;
        Files.write(segment, bytes);
        return;
      }
    }
    throw new AssertionError("no entry has the text " + text);
  }

  static void await(BooleanSupplier condition) {
    for (int waited = 0; !condition.getAsBoolean(); waited += 10) {
      assertThat(waited).as("milliseconds waited").isLessThan(60_000);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  @Override
  public void close() {
    stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
    transport.close();
  }

  /**
   * Below the ports of local clusters and of outgoing connections, so that it is still free after a
   * restart.
   */
  private static NodeAddress freeAddress() {
    for (int tries = 0; tries < 100; tries++) {
      int port = ThreadLocalRandom.current().nextInt(10_000, 15_000);
      try {
        // The claim comes first, since even a probe could keep another group's member from
        // starting.
        CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        if (isFree(port)) {
          return NodeAddress.loopback(port);
        }
      } catch (IOException _) {
        // Taken; draw another.
      }
    }
    throw new IllegalStateException("no free port");
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
