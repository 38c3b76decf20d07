package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.FolderMarkers;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a night the files of an input, each with its version. No file is parsed, since an export
 * need not fit the files beside it. It is the answer to an EXPLAIN with the label {@link #LABEL}.
 */
public final class NightListing {
  public static final String LABEL = "list";

  /**
   * The start of a line with four parts, which tabs separate: a file's URL, the same without links,
   * its size and version, and its {@link ContentFingerprint}. Each is escaped as in a URL's query.
   */
  public static final String FILE = "File: ";

  private final Map<String, String> listed = new TreeMap<>();

  /** Lists the files of a call, and returns a table that only lets its statement be bound. */
  Table list(String call, Location location, List<String> urls, LongSupplier nanos) {
    listed.computeIfAbsent(
        call,
        _ -> {
          List<StoredObject> files =
              urls.stream().flatMap(url -> filesOf(location, url, nanos).stream()).toList();
          return Streams.zip(
                  files.stream(),
                  ContentFingerprint.of(location, files).stream(),
                  NightListing::lineOf)
              .collect(Collectors.joining());
        });
    return Table.external(
        call,
        List.of(new Field("file", DataType.TEXT)),
        ExternalTable.unclaimedLayout(0),
        TableStatistics.empty(1));
  }

  /** A COPY's files get other names each time, so their folder stands for them. */
  public static String placeOf(String url) {
    return FolderMarkers.isPartOfCopy(ExternalUrls.nameOf(url))
        ? FolderMarkers.folderOfCopy(url) + "/"
        : url;
  }

  /** A consumer may have taken an export away. */
  private static List<StoredObject> filesOf(Location location, String url, LongSupplier nanos) {
    return ExternalFileLister.listIfAny(location, url, PinnedFiles.neverRead(), nanos);
  }

  public String text() {
    return "The files were only listed.\n" + String.join("", listed.values());
  }

  private static String lineOf(StoredObject file, String contents) {
    return Stream.of(
            file.url(), withoutLinks(file).orElse(file.url()), file.sizeAndVersion(), contents)
        .map(part -> URLEncoder.encode(part, UTF_8))
        .collect(Collectors.joining("\t", FILE, "\n"));
  }

  /** A link that leaves the location has no version, and nothing is told of its target. */
  private static Optional<String> withoutLinks(StoredObject file) {
    if (ExternalUrls.isS3(file.url()) || file.version().isEmpty()) {
      return Optional.empty();
    }
    try {
      Path real = Path.of(ExternalUrls.withoutScheme(file.url())).toRealPath();
      return Optional.of(ExternalUrls.canonical(real.toString()));
    } catch (IOException | InvalidPathException _) {
      return Optional.empty();
    }
  }
}
