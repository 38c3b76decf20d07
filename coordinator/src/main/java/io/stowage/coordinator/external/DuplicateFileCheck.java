package io.stowage.coordinator.external;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.external.ExternalFileSummary;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a listing that has both a file and its copy, whose rows would be read twice.
 *
 * <p>The name of a backup, such as {@code a.csv.old}, is enough. A second download is called {@code
 * a (1).csv} or {@code a.csv.1}, but so are another day's report and a rotated log. There the bytes
 * decide: it equals another of those files, or it and {@code a.csv} agree as far as both go.
 */
final class DuplicateFileCheck {
  static final String DATA_ENDING = "\\.(?:parquet|[ct]sv|txt|(?:nd)?jsonl?)(?:\\.gz|\\.zst)?";

  /** A name, and one of the usual endings of a backup, or any word after that of a data file. */
  private static final List<Pattern> NAMES_OF_BACKUPS =
      List.of(
          Pattern.compile(
              "(?s)(.*)(~|\\.(?:bak|orig|tmp|part|partial|filepart|crdownload|_COPYING_))"),
          Pattern.compile("(?is)(.*" + DATA_ENDING + ")([._ -]+\\p{L}[^/]*)"));

  /** What browsers, file managers and wget add to a name that is taken. 2025 is a year. */
  private static final Pattern MARK_OF_REPEAT =
      Pattern.compile(
          "(?i)(?: ?\\((?:\\d{1,3}|copy)\\)|(?: -)? copy(?: \\d+)?){1,8}(?=(?:\\.\\w+){0,3}$)|(?<=\\p{L})\\.\\d+$");

  /** So many bytes are compared at either end, which keeps planning quick for files of any size. */
  private static final int BYTES_AT_AN_END = 1 << 16;

  /** Stands for the first {@code length} bytes of a file. */
  private record Sample(long length, HashCode ends) {}

  private DuplicateFileCheck() {}

  static void requireNone(ObjectStore store, Map<String, StoredObject> files) {
    Map<String, List<StoredObject>> byFirstName = new HashMap<>();
    for (StoredObject file : files.values()) {
      requireNoBackup(file.url(), files);
      if (MARK_OF_REPEAT.matcher(file.url()).find()) {
        byFirstName.computeIfAbsent(firstNameOf(file), _ -> new ArrayList<>()).add(file);
      }
    }
    List<StoredObject> compared = new ArrayList<>();
    byFirstName.forEach(
        (name, repeats) -> {
          StoredObject first = files.get(name);
          compared.addAll(first != null ? repeats : withSharedSize(repeats));
        });
    Map<Map.Entry<String, Sample>, StoredObject> seen = new ConcurrentHashMap<>();
    ConcurrentFileActions.forEach(
        compared,
        file -> {
          String name = firstNameOf(file);
          Optional<Sample> whole = sampleOf(store, file, file.size());
          if (whole.isPresent()) {
            requireDistinct(store, file, seen.putIfAbsent(Map.entry(name, whole.get()), file));
          }
          StoredObject first = files.get(name);
          if (first != null && startAlike(store, first, file)) {
            requireDistinct(store, file, first);
          }
        });
  }

  private static String firstNameOf(StoredObject file) {
    return MARK_OF_REPEAT.matcher(file.url()).replaceAll("");
  }

  private static List<StoredObject> withSharedSize(List<StoredObject> files) {
    return files.stream().collect(Collectors.groupingBy(StoredObject::size)).values().stream()
        .filter(alike -> alike.size() > 1)
        .flatMap(Collection::stream)
        .toList();
  }

  /** One download may have broken off, or the file may have grown between the two. */
  private static boolean startAlike(ObjectStore store, StoredObject one, StoredObject other) {
    long length = Math.min(one.size(), other.size());
    Optional<Sample> start = sampleOf(store, one, length);
    return start.isPresent() && start.equals(sampleOf(store, other, length));
  }

  /** Empty for an empty file, and for a link that leaves the location, which has no version. */
  private static Optional<Sample> sampleOf(ObjectStore store, StoredObject file, long length) {
    if (length == 0 || file.version().isEmpty()) {
      return Optional.empty();
    }
    int end = (int) Math.min(length, BYTES_AT_AN_END);
    try (ObjectReader reader = store.open(file)) {
      byte[] head = reader.read(0, end);
      byte[] tail = length == end ? new byte[0] : reader.read(length - end, end);
      return Optional.of(
          new Sample(length, Hashing.murmur3_128().hashBytes(Bytes.concat(head, tail))));
    }
  }

  /** The reports of days on which nothing happened are equal, but double no row. */
  private static boolean mayHaveRows(ObjectStore store, StoredObject file) {
    return file.size() > BYTES_AT_AN_END
        || Stream.of(ExternalFileFormat.PARQUET, new CsvReadOptions(Map.of()))
            .noneMatch(format -> isEmptyAs(format, store, file));
  }

  private static boolean isEmptyAs(
      ExternalFileFormat format, ObjectStore store, StoredObject file) {
    try {
      return ExternalFileSummary.read(store, file, format, 0).rows() == 0;
    } catch (StowageException e) {
      if (!e.state().code().matches("22...|0A000")) {
        throw e;
      }
      return false;
    }
  }

  private static void requireDistinct(
      ObjectStore store, StoredObject file, @Nullable StoredObject twin) {
    if (twin != null && mayHaveRows(store, file) && mayHaveRows(store, twin)) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s repeats the contents of %s, as a second download does, so rows would be read twice; delete one, or name each file that you mean with a URL of its own"
              .formatted(file.url(), twin.url()));
    }
  }

  private static void requireNoBackup(String file, Map<String, StoredObject> files) {
    for (Pattern copy : NAMES_OF_BACKUPS) {
      Matcher name = copy.matcher(file);
      if (name.matches() && files.containsKey(name.group(1))) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "%s may be a copy of the file without the ending %s, whose rows would be read twice; delete it, or choose the files with a glob such as *.csv, or with a URL for each"
                .formatted(file, name.group(2)));
      }
    }
  }
}
