package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.FolderBrowser;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The {@code name=value} folders of a folder with very many files, found without listing those.
 * With {@code year=/month=/day=/hour=} for ten years, it lists the years, their months and their
 * days, and stops there because the days are too many to look into.
 *
 * @param folders all those of one depth, in the order of their names. Every file is in one of them.
 * @param sample some files of a few folders, in the order of their names
 */
record PartitionFolderSurvey(List<String> folders, List<StoredObject> sample) {
  private static final int MOST_FOLDERS_ENTERED = 128;
  private static final int SAMPLED_FOLDERS = 16;
  private static final int FILES_OF_A_FOLDER = 4;

  /** Empty if the files are few enough to list and open, or do not all lie in such folders. */
  static Optional<PartitionFolderSurvey> of(FolderBrowser store, String url, LongSupplier nanos) {
    if (!store.firstFiles(url + "/").hasMore()) {
      return Optional.empty();
    }
    List<String> folders = List.of();
    for (List<String> deeper = foldersIn(store, List.of(url + "/"));
        !deeper.isEmpty();
        deeper = foldersIn(store, folders)) {
      folders = deeper;
    }
    AtomicLong quickest = new AtomicLong(Long.MAX_VALUE);
    List<List<StoredObject>> seen =
        each(
            spread(folders, SAMPLED_FOLDERS),
            folder -> {
              long start = nanos.getAsLong();
              List<StoredObject> files = store.firstFiles(folder).files();
              quickest.accumulateAndGet(nanos.getAsLong() - start, Math::min);
              return files.stream()
                  .filter(
                      file ->
                          file.size() > 0
                              && !ExternalFileLister.isHidden(
                                  file.url().substring(folder.length())))
                  .toList();
            });
    long files =
        Math.round(folders.size() * seen.stream().mapToInt(List::size).average().orElse(0));
    return ExternalSchemaInference.areTooManyToOpen(files, quickest.get())
        ? Optional.of(
            new PartitionFolderSurvey(
                folders,
                seen.stream().flatMap(some -> spread(some, FILES_OF_A_FOLDER).stream()).toList()))
        : Optional.empty();
  }

  /** The next depth, or nothing if there is more in it than such folders. */
  private static List<String> foldersIn(FolderBrowser store, List<String> parents) {
    Function<String, Optional<List<String>>> list =
        parent -> store.children(parent, PartitionFolderSurvey::isExpected);
    if (parents.size() > MOST_FOLDERS_ENTERED
        || (parents.size() > 1 && list.apply(parents.getFirst()).isEmpty())) {
      return List.of();
    }
    List<Optional<List<String>>> children = each(parents, list);
    return children.contains(Optional.<List<String>>empty())
        ? List.of()
        : children.stream()
            .flatMap(urls -> urls.orElseThrow().stream())
            .filter(url -> url.endsWith("/") && !ExternalUrls.isHidden(nameOf(url)))
            .sorted()
            .toList();
  }

  /** A marker is left to the whole listing, which refuses its folder. */
  private static boolean isExpected(StoredObject child) {
    String name = nameOf(child.url());
    if (ExternalUrls.isHidden(name)) {
      return !name.equals(FolderMarkers.INCOMPLETE)
          && !name.equals(FolderMarkers.TEMPORARY)
          && !FolderMarkers.TABLE_LOGS.containsKey(name);
    }
    return child.url().endsWith("/") && name.indexOf('=') > 0;
  }

  private static String nameOf(String url) {
    return ExternalUrls.nameOf(url.endsWith("/") ? url.substring(0, url.length() - 1) : url);
  }

  /** So many items at equal distances, with the first and the last. */
  private static <T> List<T> spread(List<T> items, int count) {
    return items.size() <= count
        ? items
        : IntStream.range(0, count)
            .mapToObj(i -> items.get(i * (items.size() - 1) / (count - 1)))
            .toList();
  }

  private static <T> List<T> each(List<String> folders, Function<String, T> request) {
    return folders.stream().gather(Gatherers.mapConcurrent(2 * SAMPLED_FOLDERS, request)).toList();
  }

  /** For each folder, a URL that a file in it could have. */
  List<String> exampleUrls() {
    String file = sample.getFirst().url();
    String rest =
        file.substring(
            folders.stream().filter(file::startsWith).findFirst().orElseThrow().length());
    return folders.stream().map(folder -> folder + rest).toList();
  }
}
