package io.stowage.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * A worker's disks. One that fails is given up until the worker restarts. The last one is never
 * given up, since whatever it can still read may be needed. Safe for many threads.
 */
public final class DiskSet {
  /** It counts checks and not time, so that a pause of the whole process proves nothing. */
  private static final int CHECKS_BEFORE_HUNG = 12;

  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final AtomicInteger choices = new AtomicInteger();

  /** For each disk whose check is under way, how many have been due since it began. */
  private final Map<Disk, Integer> checking = new ConcurrentHashMap<>();

  /** Why the last check of a disk has failed. */
  private final Map<Disk, IOException> errors = new ConcurrentHashMap<>();

  private volatile List<Disk> working;
  private final int count;

  private DiskSet(List<Disk> disks) {
    working = disks;
    count = disks.size();
  }

  public static DiskSet of(List<Path> folders) {
    return new DiskSet(folders.stream().map(Path::toAbsolutePath).map(Disk::new).toList());
  }

  public List<Disk> working() {
    return working;
  }

  /** The space on the fullest disk, as it is now; none if that cannot be found out. */
  public long leastFreeBytes() {
    long least = Long.MAX_VALUE;
    for (Disk disk : working) {
      try {
        least = Math.min(least, Files.getFileStore(disk.folder()).getUsableSpace());
      } catch (IOException | UnsupportedOperationException _) {
        return 0;
      }
    }
    return least;
  }

  /** See {@link Disk#spareBytes}. It never waits for a disk. */
  public long spareBytes() {
    return working.stream().mapToLong(Disk::spareBytes).sum();
  }

  /** What is wrong with a disk that is still in use, because it is only full or is the last. */
  public Optional<String> error() {
    return working.stream()
        .flatMap(disk -> Stream.ofNullable(errors.get(disk)))
        .map(DiskSet::withoutPath)
        .findFirst();
  }

  /** Any user may read it. */
  private static String withoutPath(IOException error) {
    return Objects.requireNonNullElse(
        error instanceof FileSystemException named ? named.getReason() : error.getMessage(),
        error.getClass().getSimpleName());
  }

  /** How many disks have been given up. */
  public int failures() {
    return count - working.size();
  }

  /**
   * Creates a file on one of the disks, or on the next if that fails. Disks take turns in
   * proportion to their free space, so that they become full together.
   */
  public <T> T createOnAny(DiskOperation<T> creation) throws IOException {
    List<Disk> disks = working;
    int first = disks.size() == 1 ? 0 : choose(disks);
    for (int tried = 0; ; tried++) {
      Disk disk = disks.get((first + tried) % disks.size());
      try {
        return creation.apply(disk);
      } catch (IOException e) {
        disk.suspect();
        if (tried == disks.size() - 1) {
          throw e;
        }
      }
    }
  }

  private int choose(List<Disk> disks) {
    double[] weights = disks.stream().mapToDouble(disk -> disk.freeBytes() + 1.0).toArray();
    double share = (Integer.toUnsignedLong(choices.getAndIncrement()) * GOLDEN_RATIO) % 1;
    double point = share * Arrays.stream(weights).sum();
    int chosen = 0;
    for (; chosen < weights.length - 1 && point >= weights[chosen]; chosen++) {
      point -= weights[chosen];
    }
    return chosen;
  }

  /** Does on each disk what any sound disk can do, and gives up those that cannot. */
  public <T> List<T> onEach(DiskOperation<T> operation) throws IOException {
    List<T> results = new ArrayList<>();
    for (Disk disk : working) {
      try {
        results.add(operation.apply(disk));
      } catch (IOException e) {
        if (!giveUp(disk, e)) {
          throw e;
        }
      }
    }
    return results;
  }

  /** Starts a check of every disk. It should be called every few seconds. */
  public CompletableFuture<Void> check() {
    List<Disk> disks = working;
    return CompletableFuture.allOf(
        disks.stream().map(this::check).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Boolean> check(Disk disk) {
    int due = checking.merge(disk, 1, Integer::sum);
    if (due > 1) {
      return CompletableFuture.completedFuture(
          due > CHECKS_BEFORE_HUNG && failCheck(disk, new IOException("it does not answer")));
    }
    Thread.Builder threads = Thread.ofPlatform().name("disk-check").daemon();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            disk.check();
            errors.remove(disk);
            return false;
          } catch (IOException e) {
            return failCheck(disk, e);
          } finally {
            checking.remove(disk);
          }
        },
        threads::start);
  }

  private boolean failCheck(Disk disk, IOException cause) {
    errors.put(disk, cause);
    return giveUp(disk, cause);
  }

  /** Returns whether the disk is now out of use. */
  private synchronized boolean giveUp(Disk disk, IOException cause) {
    boolean isDisksFault = !DiskErrors.isFull(cause) && !DiskErrors.isLackOfResources(cause);
    if (isDisksFault && working.size() > 1 && working.contains(disk)) {
      working = working.stream().filter(other -> !other.equals(disk)).toList();
      System.getLogger(DiskSet.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "the disk of %s has failed (%s), and its files will be restored from other workers; replace it and restart this worker"
                  .formatted(disk.folder(), cause));
    }
    return !working.contains(disk);
  }

  /** Something that is done with one disk. */
  public interface DiskOperation<T> {
    T apply(Disk disk) throws IOException;
  }
}
