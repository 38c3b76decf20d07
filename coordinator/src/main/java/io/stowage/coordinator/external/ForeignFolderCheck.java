package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses the files of an Iceberg table, and those of an output that Spark has not finished. No
 * single name marks either kind of folder, as {@code _delta_log} does:
 *
 * <pre>
 * legs/metadata/v3.metadata.json     so nothing below legs is read
 * out/_temporary/, no out/_SUCCESS   so out/a.csv and out/day=1/a.csv are not, but out/old/a.csv is
 * </pre>
 *
 * <p>It learns of the folders above a URL by asking, and of those below from the listing.
 */
final class ForeignFolderCheck {
  private static final String METADATA = "metadata";
  private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /** Other programs describe a file in {@code NAME.metadata.json}, so the ending is not enough. */
  private static final Pattern ICEBERG_FILE =
      Pattern.compile(
          "(?:v?\\d+|\\d+-%1$s)(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?|%1$s-m\\d+\\.avro|snap-\\d+-.*\\.avro"
              .formatted(UUID));

  private static final Pattern IN_TEMPORARY =
      Pattern.compile("/" + FolderMarkers.TEMPORARY + "(?:/|$)");
  private static final Pattern PART_OF_OUTPUT = Pattern.compile("(?:[^/=]+=[^/]*/)*+[^/]+");

  private final Set<String> icebergTables = ConcurrentHashMap.newKeySet();
  private final Set<String> beingWritten = ConcurrentHashMap.newKeySet();
  private final Set<String> finished = ConcurrentHashMap.newKeySet();

  /**
   * Comes before the listing, which could else see a part of an output that is then finished.
   *
   * @param folders URLs without a slash at the end
   */
  void lookInto(ObjectStore store, List<String> folders) {
    List<Runnable> looks = new ArrayList<>();
    for (String folder : folders) {
      looks.add(() -> store.firstFilesIn(folder + "/" + METADATA).forEach(this::see));
      looks.add(
          () -> {
            if (store.isFolder(folder + "/" + FolderMarkers.TEMPORARY)
                && store.find(folder + "/" + FolderMarkers.SUCCESS).isEmpty()) {
              beingWritten.add(folder);
            }
          });
    }
    ConcurrentFileActions.forEach(looks, ForeignFolderCheck::runIfAllowed);
  }

  /** Such ordinary names may belong to somebody else, or be links that leave the location. */
  private static void runIfAllowed(Runnable look) {
    try {
      look.run();
    } catch (StowageException e) {
      if (e.state() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
    }
  }

  /** Takes note of a listed URL, whether or not it is to be read. */
  void see(String url) {
    String name = ExternalUrls.nameOf(url);
    String folder = ExternalUrls.folderOf(url);
    Matcher temporary = IN_TEMPORARY.matcher(url);
    if (temporary.find()) {
      beingWritten.add(url.substring(0, temporary.start()));
    } else if (name.equals(FolderMarkers.SUCCESS)) {
      finished.add(folder);
    } else if (folder.endsWith("/" + METADATA) && ICEBERG_FILE.matcher(name).matches()) {
      icebergTables.add(ExternalUrls.folderOf(folder));
    }
  }

  void requireNoneOf(SortedSet<String> files) {
    for (String table : icebergTables) {
      if (below(table, files).findAny().isPresent()) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s is an Iceberg table, whose files may hold deleted rows; attach its catalog to a location and read it as location.namespace.table, or export it as plain Parquet first"
                .formatted(table));
      }
    }
    for (String output : beingWritten) {
      if (!finished.contains(output)
          && below(output, files).anyMatch(PART_OF_OUTPUT.asMatchPredicate())) {
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%s has %s and no %s, so the job of Spark or Hadoop that writes it has not finished; wait for it, or run it again"
                .formatted(output, FolderMarkers.TEMPORARY, FolderMarkers.SUCCESS));
      }
    }
  }

  /** The paths of the files below a folder. */
  private static Stream<String> below(String folder, SortedSet<String> files) {
    return files.subSet(folder + "/", folder + (char) ('/' + 1)).stream()
        .map(url -> url.substring(folder.length() + 1));
  }
}
