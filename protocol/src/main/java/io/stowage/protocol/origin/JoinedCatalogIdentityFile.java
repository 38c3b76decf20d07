package io.stowage.protocol.origin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The origin of the catalog that a worker or a coordinator first joined, kept in its folder. */
public final class JoinedCatalogIdentityFile {
  private final Path folder;
  private final UUID cluster;
  private volatile Optional<CatalogOrigin> origin = Optional.empty();
  private volatile Optional<HighWaterMarkFile> witnessed = Optional.empty();

  private List<JoinedCatalogIdentityFile> otherDisks = List.of();

  /** The first of the disks that had the origin. */
  private volatile JoinedCatalogIdentityFile keeper = this;

  private JoinedCatalogIdentityFile(Path folder, UUID cluster) {
    this.folder = folder;
    this.cluster = cluster;
  }

  /** Refuses a folder that belongs to another cluster, whose files this one would take for dead. */
  public static JoinedCatalogIdentityFile in(Path folder, UUID cluster) {
    JoinedCatalogIdentityFile opened = new JoinedCatalogIdentityFile(folder, cluster);
    try {
      Optional<CatalogOrigin> stored = opened.read();
      if (stored.isPresent()) {
        opened.adopt(stored.get());
      }
    } catch (IOException e) {
      throw opened.unusable(e);
    }
    return opened;
  }

  /** Makes one of the files on a node's disks, each of which then keeps the same origin. */
  public static JoinedCatalogIdentityFile mirrored(List<JoinedCatalogIdentityFile> files) {
    JoinedCatalogIdentityFile first =
        files.stream().filter(file -> file.origin.isPresent()).findFirst().orElse(files.getFirst());
    for (JoinedCatalogIdentityFile file : files) {
      if (file.origin.isPresent() && !file.origin.equals(first.origin)) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "%s and %s have joined different catalogs; leave one of them out"
                .formatted(first.folder, file.folder));
      }
    }
    first.otherDisks = files.stream().filter(file -> !file.equals(first)).toList();
    return first;
  }

  /** Empty until the node has joined a catalog. */
  public Optional<CatalogOrigin> origin() {
    return keeper.origin;
  }

  /**
   * Returns once the origin is synced on every disk that takes it, and throws if none does. A full
   * one gets it at a later call. Only the first origin counts.
   */
  public void remember(CatalogOrigin joined) {
    List<JoinedCatalogIdentityFile> disks =
        Stream.concat(Stream.of(this), otherDisks.stream()).toList();
    List<StowageException> failures = new ArrayList<>();
    for (JoinedCatalogIdentityFile disk : disks) {
      try {
        disk.store(origin().orElse(joined));
        keeper = keeper.origin.isPresent() ? keeper : disk;
      } catch (StowageException e) {
        failures.add(e);
      }
    }
    if (failures.size() == disks.size()) {
      throw failures.getFirst();
    }
  }

  private void store(CatalogOrigin joined) {
    if (origin.isPresent()) {
      return;
    }
    String text = "%s\n%d\n%s\n".formatted(cluster, joined.foundedAtMillis(), joined.token());
    try {
      Path draft = Files.createDirectories(folder).resolve("origin.new");
      sync(Files.writeString(draft, text + checksum(text), ISO_8859_1));
      Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
      sync(folder);
      adopt(joined);
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /** The highest number of its sequence that the joined catalog has shown to this node. */
  public Optional<HighWaterMarkFile> witnessed() {
    return keeper.witnessed;
  }

  /** The same for each of the node's folders. */
  public Map<Path, HighWaterMarkFile> witnessedByFolder() {
    Map<Path, HighWaterMarkFile> all = new HashMap<>();
    witnessed.ifPresent(numbers -> all.put(folder, numbers));
    otherDisks.forEach(other -> all.putAll(other.witnessedByFolder()));
    return all;
  }

  private void adopt(CatalogOrigin joined) throws IOException {
    var numbers = new HighWaterMarkFile(folder.resolve("witnessed"), joined.token());
    origin = Optional.of(joined);
    witnessed = Optional.of(numbers);
  }

  /** A damaged file is treated as missing, because a wrong origin could stop a healthy catalog. */
  private Optional<CatalogOrigin> read() throws IOException {
    String all = Files.exists(file()) ? Files.readString(file(), ISO_8859_1) : "";
    String text = all.substring(0, all.lastIndexOf('\n') + 1);
    if (text.isEmpty() || !all.equals(text + checksum(text))) {
      return Optional.empty();
    }
    List<String> lines = text.lines().toList();
    if (!lines.getFirst().equals(cluster.toString())) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s belongs to cluster %s; start the node with that cluster's secrets, or on an empty folder"
              .formatted(folder, lines.getFirst()));
    }
    return Optional.of(new CatalogOrigin(Long.parseLong(lines.get(1)), lines.get(2)));
  }

  private Path file() {
    return folder.resolve("origin");
  }

  private StowageException unusable(IOException e) {
    return new StowageException(SqlState.IO_ERROR, "cannot use %s: %s".formatted(file(), e), e);
  }

  private static String checksum(String text) {
    CRC32C sum = new CRC32C();
    sum.update(text.getBytes(ISO_8859_1));
    return Long.toHexString(sum.getValue());
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
