package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The hidden names which say that the files beside and below them must not be read as they are. */
public final class FolderMarkers {
  public static final String INCOMPLETE = ExternalUrls.INCOMPLETE_MARKER;
  public static final String SUCCESS = ExternalUrls.SUCCESS_MARKER;

  /** Where Spark and Hadoop keep the files of an output until they have finished it. */
  public static final String TEMPORARY = "_temporary";

  /** Folders in which a log says which files count, and why their other files must not be read. */
  public static final Map<String, String> TABLE_LOGS =
      Map.of(
          "_delta_log", "a Delta Lake table, whose files may hold deleted rows",
          ".hoodie", "a Hudi table, whose files may hold deleted rows",
          "_spark_metadata", "the sink of a Spark stream, which may hold files of failed batches");

  private static final Pattern PART =
      Pattern.compile("part-\\p{XDigit}{12}-\\d+-(?:(\\d{1,4})_\\d+-)?\\d+\\.[a-z.]+");

  private static final Map<Character, String> DELIMITER_MARKS =
      Map.of(';', ".semicolon", '\t', ".tab", '|', ".bar");
  private static final int MOST_LISTINGS = 3;

  private FolderMarkers() {}

  /** Whether a file has a name that COPY gives to those of a folder. */
  public static boolean isPartOfCopy(String name) {
    return PART.matcher(name).matches();
  }

  /**
   * Whether a path from a folder on is that of a file which a COPY to just that folder has written.
   */
  public static boolean isOwnPart(String path) {
    return isPartOfCopy(ExternalUrls.nameOf(path))
        && depthOf(path) == path.chars().filter(letter -> letter == '/').count();
  }

  /** The folder that was named by the COPY of such a file, and has its markers. */
  public static String folderOfCopy(String url) {
    String folder = ExternalUrls.folderOf(url);
    for (int depth = depthOf(url);
        depth > 0 && folder.contains("/") && ExternalUrls.nameOf(folder).contains("=");
        depth--) {
      folder = ExternalUrls.folderOf(folder);
    }
    return folder;
  }

  /** How many {@code name=value} folders its COPY has put it in. */
  private static int depthOf(String path) {
    Matcher name = PART.matcher(ExternalUrls.nameOf(path));
    return name.matches() && name.group(1) != null ? Integer.parseInt(name.group(1)) : 0;
  }

  /** What COPY puts before the ending of a folder's files, so that their delimiter is known. */
  public static String markOf(char delimiter) {
    return DELIMITER_MARKS.getOrDefault(delimiter, "");
  }

  static Optional<Character> delimiterOf(String name) {
    return DELIMITER_MARKS.keySet().stream()
        .filter(delimiter -> name.contains(markOf(delimiter) + ".") && isPartOfCopy(name))
        .findAny();
  }

  /** The error for a folder that has {@link #INCOMPLETE} or one of the {@link #TABLE_LOGS}. */
  public static StowageException refusal(String folder, String marker) {
    return marker.equals(INCOMPLETE)
        ? new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%s/%s shows that a COPY into its folder has not finished; wait for it, or run it again"
                .formatted(folder, marker))
        : new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s is %s; export it as plain Parquet first".formatted(folder, TABLE_LOGS.get(marker)));
  }

  /**
   * Lists files so that none of a COPY's is missed. A listing takes time, and so may see some files
   * of a COPY and miss its marker too. But then, once the marker is seen to be gone, a second
   * listing differs from the first.
   *
   * @param list gives the files' URLs or paths
   * @param requireComplete throws if any of some folders has {@link #INCOMPLETE} now
   */
  public static <T> List<T> listWhole(
      Supplier<List<T>> list, Function<T, String> pathOf, Consumer<List<String>> requireComplete) {
    List<T> files = list.get();
    for (int tries = 1; ; tries++) {
      List<String> parts = partsIn(files, pathOf);
      if (parts.isEmpty()) {
        return files;
      }
      requireComplete.accept(parts.stream().map(FolderMarkers::folderOfCopy).distinct().toList());
      List<T> again = list.get();
      if (partsIn(again, pathOf).equals(parts)) {
        return files;
      }
      if (tries == MOST_LISTINGS) {
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the files from %s on keep changing while they are listed; wait until the COPYs there have finished"
                .formatted(parts.getFirst()));
      }
      files = again;
    }
  }

  private static <T> List<String> partsIn(List<T> files, Function<T, String> pathOf) {
    return files.stream()
        .map(pathOf)
        .filter(path -> isPartOfCopy(ExternalUrls.nameOf(path)))
        .toList();
  }
}
