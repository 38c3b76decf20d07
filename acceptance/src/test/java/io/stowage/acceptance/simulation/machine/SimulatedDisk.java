package io.stowage.acceptance.simulation.machine;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A node's disk, in memory. A file's contents are durable once the file has been synced, and its
 * creation or deletion once its folder has been synced. A change that is not durable may or may not
 * survive a power cut.
 */
public final class SimulatedDisk {
  private static final Configuration SMALL_FILES =
      Configuration.unix().toBuilder().setBlockSize(1024).build();

  private final SimulationEventLoop simulation;
  private final Map<FileChannel, Path> opened = new WeakHashMap<>();
  private final Map<Path, byte[]> forced = new HashMap<>();
  private final Set<String> everSafe = new HashSet<>();
  private FileSystem fileSystem = Jimfs.newFileSystem(SMALL_FILES);

  /** The synced contents of each file, by name, whether or not the folder has been synced since. */
  private SortedMap<String, byte[]> named = new TreeMap<>();

  private SortedMap<String, byte[]> safe = new TreeMap<>();

  /**
   * The node's identity files, beside the file store. They are written once, and last until the
   * disk is emptied.
   */
  private final Map<String, byte[]> identityFiles = new TreeMap<>();

  private Consumer<String> onDelete = _ -> {};
  private Runnable beforeForce = () -> {};
  private long fullUntil;

  public SimulatedDisk(SimulationEventLoop simulation) {
    this.simulation = simulation;
    replaceWith(Map.of());
  }

  public Path root() {
    return fileSystem.getPath("/data");
  }

  /** The names in the file store just now. */
  public List<String> names() {
    try (Stream<Path> files = Files.list(store())) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean has(String name) {
    return Files.exists(store().resolve(name));
  }

  public byte[] read(String name) {
    try {
      return Files.readAllBytes(store().resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether there was a moment when a file of this name would have outlasted a power cut. */
  public boolean wasEverSafe(String name) {
    return everSafe.contains(name);
  }

  /** What a backup of the disk would hold. */
  public Map<String, byte[]> image() {
    return new TreeMap<>(safe);
  }

  public void empty() {
    identityFiles.clear();
    replaceWith(Map.of());
  }

  public void replaceWith(Map<String, byte[]> image) {
    fileSystem = Jimfs.newFileSystem(SMALL_FILES);
    forced.clear();
    named = new TreeMap<>(image);
    safe = new TreeMap<>(image);
    try {
      Files.createDirectories(store());
      for (var paper : identityFiles.entrySet()) {
        Files.write(root().resolve(paper.getKey()), paper.getValue());
      }
      for (var file : image.entrySet()) {
        Files.write(store().resolve(file.getKey()), file.getValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void cutPower() {

    Map<String, byte[]> left = new TreeMap<>();
    for (String name : Sets.union(safe.keySet(), named.keySet())) {
      byte[] bytes = (simulation.chance(0.7) ? safe : named).get(name);
      if (bytes != null) {
        left.put(name, bytes);
      } else {
        simulation.count("file lost in a power cut");
      }
    }
    replaceWith(left);
  }

  public void flipBit(String name) {
    byte[] bytes = read(name);
    if (bytes.length > 0) {
      bytes[simulation.random().nextInt(bytes.length)] ^=
          (byte) (1 << simulation.random().nextInt(8));
      try {
        Files.write(store().resolve(name), bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      named.replace(name, bytes);
      safe.replace(name, bytes);
    }
  }

  public void fill(Duration time) {
    fullUntil = simulation.nanos() + time.toNanos();
  }

  public void onDelete(Consumer<String> observer) {
    onDelete = onDelete.andThen(observer);
  }

  /** Registers a fault that is injected once, in the middle of the next sync. */
  public void beforeNextForce(Runnable fault) {
    beforeForce = fault;
  }

  /** A folder cannot be opened in memory, so an empty file stands for it. */
  public FileChannel open(Path path, OpenOption... options) throws IOException {
    FileChannel channel =
        Files.isDirectory(path)
            ? FileChannel.open(
                fileSystem.getPath("/folder"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
            : FileChannel.open(path, options);
    opened.put(channel, path);
    return channel;
  }

  public void requireRoom() throws IOException {
    if (!simulation.faultsHaveEnded() && simulation.nanos() < fullUntil) {
      simulation.count("write to a full disk");
      throw new IOException("No space left on device");
    }
  }

  public void force(FileChannel channel) throws IOException {
    Runnable fault = beforeForce;
    beforeForce = () -> {};
    fault.run();
    while (!simulation.running().isAlive()) {
      LockSupport.park();
    }
    Path path = Objects.requireNonNull(opened.get(channel));
    if (path.equals(store())) {
      safe = new TreeMap<>(named);
      everSafe.addAll(Maps.filterValues(safe, bytes -> bytes.length > 0).keySet());
    } else if (Files.isRegularFile(path)) {
      forced.put(path, Files.readAllBytes(path));
    }
  }

  /** A file that was never forced gets a name but no bytes. */
  public Path move(Path from, Path to, CopyOption... options) throws IOException {
    (root().equals(to.getParent()) ? identityFiles : named)
        .put(
            to.getFileName().toString(),
            Objects.requireNonNullElse(forced.remove(from), new byte[0]));
    return Files.move(from, to, options);
  }

  public boolean delete(Path path) throws IOException {
    if (Files.exists(path)) {
      onDelete.accept(path.getFileName().toString());
    }
    named.remove(path.getFileName().toString());
    return Files.deleteIfExists(path);
  }

  private Path store() {
    return root().resolve("files");
  }
}
