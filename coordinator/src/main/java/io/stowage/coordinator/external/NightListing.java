package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.FolderMarkers;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a night which files of an input its own COPYs write, and gives those fingerprints apart
 * from that of the others. No file is parsed, since an export need not fit the files beside it.
 *
 * <p>It is the answer to an EXPLAIN whose {@link ReceiptRequest#discardable} has {@linkplain
 * #markOf marks}.
 */
public final class NightListing {
  /** The start of a line with a mark, a space, and the fingerprint of that target's files. */
  public static final String EXPORTED = "Fingerprint of an export: ";

  /** The first line, which a coordinator that knows no marks does not give. */
  public static final String HEADING = "The files were only listed.";

  private static final String MARK = "^";

  private final Set<String> marks;
  private final Map<String, List<StoredObject>> listed = new TreeMap<>();
  private final StringBuilder contents = new StringBuilder();

  private NightListing(Set<String> marks) {
    this.marks = marks;
  }

  /** Stands for the canonical target of a COPY. */
  public static String markOf(String url, boolean isSingleFile) {
    String name = JobReceipt.nameOfExport(url, isSingleFile);
    return MARK + Long.toHexString(Hashing.murmur3_128().hashString(name, UTF_8).asLong());
  }

  public static Optional<NightListing> askedForBy(ReceiptRequest request) {
    Set<String> marks =
        request.discardable().stream()
            .filter(it -> it.startsWith(MARK))
            .collect(Collectors.toSet());
    return marks.isEmpty() ? Optional.empty() : Optional.of(new NightListing(marks));
  }

  /** Lists the files of a call, and returns a table that only lets its statement be bound. */
  Table list(String call, Location location, List<String> urls, LongSupplier nanos) {
    if (!listed.containsKey(call)) {
      List<StoredObject> files =
          urls.stream().flatMap(url -> filesOf(location, url, nanos).stream()).toList();
      listed.put(call, files);
      contents.append(
          ContentFingerprint.lineFor(
              location, files.stream().filter(it -> markAbove(it.url()).isEmpty()).toList()));
    }
    return Table.external(
        call,
        List.of(new Field("file", DataType.TEXT)),
        ExternalTable.unclaimedLayout(0),
        TableStatistics.empty(1));
  }

  /** A consumer may have taken an export away. */
  private static List<StoredObject> filesOf(Location location, String url, LongSupplier nanos) {
    try {
      return CancellableIo.call(() -> ExternalFileLister.list(location, List.of(url), nanos));
    } catch (StowageException e) {
      if (e.state() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
      return List.of();
    }
  }

  /** If no file is exported, the fingerprint is that of a plain EXPLAIN. */
  public String text() {
    List<StoredObject> files = listed.values().stream().flatMap(List::stream).toList();
    Map<String, Hasher> hashers = new TreeMap<>();
    for (StoredObject file : files) {
      String start =
          markAbove(file.url()).map(it -> EXPORTED + it + " ").orElse(ExternalTable.FINGERPRINT);
      ExternalTableResolver.putVersion(
          hashers.computeIfAbsent(start, _ -> Hashing.murmur3_128().newHasher()),
          ExternalFile.of(file));
    }
    StringBuilder text = new StringBuilder(HEADING + "\n");
    hashers.forEach((start, hasher) -> text.append(start).append(hasher.hash()).append('\n'));
    return text + ExternalTableResolver.urlHashesOf(files.stream()) + contents;
  }

  private Optional<String> markAbove(String file) {
    return Stream.concat(withoutLinks(file).stream(), Stream.of(file))
        .flatMap(
            url ->
                FolderMarkers.isPartOfCopy(ExternalUrls.nameOf(url))
                    ? Stream.of(markOf(url, true), markOf(ExternalUrls.folderOf(url), false))
                    : Stream.of(markOf(url, true)))
        .filter(marks::contains)
        .findFirst();
  }

  private static Optional<String> withoutLinks(String url) {
    if (ExternalUrls.isS3(url)) {
      return Optional.empty();
    }
    try {
      Path real = Path.of(ExternalUrls.withoutScheme(url)).toRealPath();
      return Optional.of(ExternalUrls.canonical(real.toString()));
    } catch (IOException | InvalidPathException _) {
      return Optional.empty();
    }
  }
}
