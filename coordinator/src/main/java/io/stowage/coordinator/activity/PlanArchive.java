package io.stowage.coordinator.activity;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps compressed plans on a coordinator's disk, so that they outlast a restart. A file has those
 * of 256 consecutive jobs, each after its job's id and its length. Every start of the coordinator
 * has files of its own, so only a file's end can be torn. A disk that fails costs plans, and no
 * job.
 */
final class PlanArchive {
  private static final System.Logger LOGGER = System.getLogger(PlanArchive.class.getName());
  private static final int JOBS_PER_FILE = 256;
  private static final long MOST_BYTES = 2L << 30;
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})-.*\\.plans");

  private final Path folder;
  private final String suffix = "-" + UUID.randomUUID() + ".plans";

  /** By the first job that they may have. */
  private final NavigableMap<Long, Set<Path>> files = new ConcurrentSkipListMap<>();

  PlanArchive(Path folder) {
    this.folder = folder;
    try (Stream<Path> found = Files.list(Files.createDirectories(folder))) {
      found.forEach(
          file -> {
            Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
            if (name.matches()) {
              remember(Long.parseLong(name.group(1)), file);
            }
          });
    } catch (IOException e) {
      warn(e);
    }
  }

  private void remember(long firstJob, Path file) {
    files.computeIfAbsent(firstJob, _ -> ConcurrentHashMap.newKeySet()).add(file);
  }

  void add(long job, byte[] plan) {
    Path file = folder.resolve(firstBeside(job) + suffix);
    ByteBuffer entry =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + plan.length)
            .putLong(job)
            .putInt(plan.length)
            .put(plan);
    try {
      Files.write(file, entry.array(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      warn(e);
    }
    remember(firstBeside(job), file);
  }

  Optional<byte[]> find(long job) {
    return files.getOrDefault(firstBeside(job), Set.of()).stream()
        .flatMap(file -> find(job, file).stream())
        .findAny();
  }

  private static Optional<byte[]> find(long job, Path file) {
    try (var entries = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      while (entries.readLong() != job) {
        entries.skipNBytes(entries.readInt());
      }
      return Optional.of(entries.readNBytes(Math.max(0, entries.readInt())));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** The jobs whose plans it may have. */
  Stream<Long> jobs() {
    return files.keySet().stream()
        .flatMap(first -> LongStream.range(first, first + JOBS_PER_FILE).boxed());
  }

  /** Deletes the files of earlier jobs, and the oldest of those that take too much room. */
  void keepFrom(long oldestJob) {
    long bytes = 0;
    for (Map.Entry<Long, Set<Path>> group : files.descendingMap().entrySet()) {
      bytes += group.getValue().stream().mapToLong(PlanArchive::sizeOf).sum();
      if (group.getKey() < firstBeside(oldestJob) || bytes > MOST_BYTES) {
        files.remove(group.getKey());
        group.getValue().forEach(this::delete);
      }
    }
  }

  private static long sizeOf(Path file) {
    try {
      return Files.size(file);
    } catch (IOException _) {
      return 0;
    }
  }

  private void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      warn(e);
    }
  }

  private static long firstBeside(long job) {
    return job - job % JOBS_PER_FILE;
  }

  private void warn(IOException e) {
    LOGGER.log(System.Logger.Level.WARNING, "plans cannot be kept in %s: %s".formatted(folder, e));
  }
}
