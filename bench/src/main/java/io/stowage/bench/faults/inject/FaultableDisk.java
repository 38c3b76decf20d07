package io.stowage.bench.faults.inject;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A node's data folder, which can be emptied, rolled back to a copy or filled up. The node may
 * create and delete files meanwhile.
 */
public record FaultableDisk(Path folder) {
  private static final String ROOMY = "size=4g";
  private static final long WITNESSED_BYTES = 16;
  private static final int BALLAST_BLOCK = 4096;
  private static final long HEADROOM = 16 << 20;
  private static final Duration REFILL_INTERVAL = Duration.ofMillis(5);

  /** The size of each file, by its path within the folder. */
  SortedMap<Path, Long> files() throws IOException {
    SortedMap<Path, Long> sizes = new TreeMap<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizes.put(folder.relativize(file), attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException gone) {
            return FileVisitResult.CONTINUE;
          }
        });
    return sizes;
  }

  public long bytes() throws IOException {
    return files().values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * The size of all files but {@code origin} and {@code witnessed}, the small files in which a node
   * remembers its catalog whatever tables exist.
   */
  long bytesBesideOrigin() throws IOException {
    SortedMap<Path, Long> sizes = files();
    sizes.remove(Path.of("origin"));
    sizes.remove(Path.of("witnessed"), WITNESSED_BYTES);
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** How many files only one of the two has, or both with different contents. */
  long filesUnlike(FaultableDisk other) throws IOException {
    Set<Path> all = new HashSet<>(files().keySet());
    all.addAll(other.files().keySet());
    long unlike = 0;
    for (Path file : all) {
      try {
        unlike += Files.mismatch(folder.resolve(file), other.folder.resolve(file)) < 0 ? 0 : 1;
      } catch (NoSuchFileException _) {
        unlike++;
      }
    }
    return unlike;
  }

  void empty() throws IOException {
    MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Makes the other folder a copy of this one. This folder's node must be paused or stopped. */
  void copyTo(FaultableDisk other) throws IOException {
    Files.createDirectories(other.folder);
    other.empty();
    for (Path file : files().keySet()) {
      Path copy = other.folder.resolve(file);
      MoreFiles.createParentDirectories(copy);
      Files.copy(folder.resolve(file), copy, StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /**
   * Moves the folder onto a small file system of its own, so that it can be filled. Only inside a
   * sandbox, and while the node is down.
   */
  void mount(FaultableDisk spare) throws IOException {
    copyTo(spare);
    SubprocessRunner.run("mount", "-t", "tmpfs", "-o", ROOMY, "none", folder.toString());
    spare.copyTo(this);
  }

  void unmount() throws IOException {
    SubprocessRunner.run("umount", "--lazy", folder.toString());
  }

  /**
   * Keeps the file system full for a while, also taking any space that is freed. Returns the error
   * that writes got.
   */
  String keepFull(Duration length) throws IOException, InterruptedException {
    long used =
        Files.getFileStore(folder).getTotalSpace()
            - Files.getFileStore(folder).getUnallocatedSpace();
    SubprocessRunner.run("mount", "-o", "remount,size=" + (used + HEADROOM), folder.toString());
    long end = TimeSpan.now() + length.toMillis();
    String refusal = "";
    try (FileChannel ballast =
        FileChannel.open(
            folder.resolve("ballast"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      while (TimeSpan.now() < end) {
        try {
          ballast.write(ByteBuffer.allocate(BALLAST_BLOCK));
        } catch (IOException e) {
          refusal = String.valueOf(e.getMessage());
          Thread.sleep(REFILL_INTERVAL);
        }
      }
    }
    SubprocessRunner.run("mount", "-o", "remount," + ROOMY, folder.toString());
    return refusal;
  }
}
