package io.stowage.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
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

  /** A disk is slow beside another if a call takes so many times as long, and this much more. */
  private static final double SLOW_FACTOR = 3;

  private static final double SLOW_SECONDS = 0.1;

  /**
   * A slow disk counts as this much fuller, and so gets hardly any files while others have room.
   */
  private static final double WEIGHT_IF_SLOW = 0.001;

  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-call").daemon().factory());

  private final Set<AwaitedWork> awaited = ConcurrentHashMap.newKeySet();
  private final AtomicInteger choices = new AtomicInteger();

  /** For each disk whose check is under way, how many have been due without any sync. */
  private final Map<Disk, Integer> checking = new ConcurrentHashMap<>();

  /** Why the last check of a disk has failed. */
  private final Map<Disk, IOException> errors = new ConcurrentHashMap<>();

  private volatile List<Disk> working;
  private final int count;

  private record AwaitedWork(CompletableFuture<?> result, Collection<Disk> used) {}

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
        least = Math.min(least, disk.currentFreeBytes().orElse(0));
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

  /** The most that files could take, if the disks had nothing else. */
  public long capacity() {
    return working.stream().mapToLong(Disk::capacity).sum();
  }

  /**
   * Should be called every second, and never waits for a disk. Returns how many seconds the slowest
   * disk has lately taken for a call.
   */
  public double measurePace() {
    List<Disk> disks = working;
    disks.forEach(disk -> disk.samplePace(threads));
    return disks.stream().mapToDouble(disk -> disk.pace().callSeconds()).max().orElseThrow();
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
    double quickest = disks.stream().mapToDouble(it -> it.pace().callSeconds()).min().orElseThrow();
    double slow = SLOW_SECONDS + SLOW_FACTOR * quickest;
    double[] weights =
        disks.stream()
            .mapToDouble(
                it ->
                    (it.freeBytes() + 1.0) * (it.pace().callSeconds() > slow ? WEIGHT_IF_SLOW : 1))
            .toArray();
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
        results.add(untilGivenUp(List.of(disk), () -> operation.apply(disk)));
      } catch (IOException e) {
        if (!giveUp(disk, e)) {
          throw e;
        }
      }
    }
    return results;
  }

  /**
   * Waits for work that uses some disks, but throws as soon as one of them has been given up. A
   * thread of its own does the work, and is left behind if that hangs.
   */
  public <T> T untilGivenUp(Collection<Disk> used, DiskWork<T> work) throws IOException {
    if (count == 1) {
      return work.run();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    var entry = new AwaitedWork(result, used);
    awaited.add(entry);
    try {
      if (!working.containsAll(used)) {
        throw givenUp();
      }
      return result.completeAsync(() -> unchecked(work), threads).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      awaited.remove(entry);
    }
  }

  private static <T> T unchecked(DiskWork<T> work) {
    try {
      return work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static IOException givenUp() {
    return new IOException("the disk has been given up");
  }

  /** Starts a check of every disk. It should be called every few seconds. */
  public CompletableFuture<Void> check() {
    List<Disk> disks = working;
    // A check may wait for long in the queue of a disk that is only slow.
    List<Disk> moving = disks.stream().filter(Disk::hasSyncedSinceLastCheck).toList();
    // Volumes of one storage system stall together, and that shows no fault of any one of them.
    boolean allStall =
        moving.isEmpty()
            && disks.size() > 1
            && disks.stream()
                .allMatch(it -> it.pace().syncs().isBusy() || checking.containsKey(it));
    return CompletableFuture.allOf(
        disks.stream()
            .map(disk -> check(disk, allStall || moving.contains(disk)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Boolean> check(Disk disk, boolean isExcused) {
    int due = checking.merge(disk, 1, (before, _) -> isExcused ? 2 : before + 1);
    if (due > 1) {
      return CompletableFuture.completedFuture(
          due > CHECKS_BEFORE_HUNG && failCheck(disk, new IOException("it does not answer")));
    }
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
        threads);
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
      awaited.stream()
          .filter(work -> work.used().contains(disk))
          .forEach(
              work -> work.result().completeExceptionally(new UncheckedIOException(givenUp())));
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

  /** Something that may wait for disks. */
  public interface DiskWork<T> {
    T run() throws IOException;
  }
}
