package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.storage.store.DiskErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The files to import, which all have one format, found under the paths that a user gave.
 *
 * @param paths at least one, and none without bytes. A folder's files are in the order of their
 *     names.
 */
public record ImportFileList(ImportFileFormat format, List<Path> paths) {

  public ImportFileList {
    paths = List.copyOf(paths);
  }

  /** Searches folders to any depth. Refuses files that are neither Parquet nor text. */
  public static ImportFileList under(List<Path> filesAndFolders) {
    filesAndFolders.forEach(ImportFileList::requireNoTableAbove);
    List<Path> paths =
        FolderMarkers.listWhole(
            () -> {
              List<Path> found = new ArrayList<>();
              filesAndFolders.forEach(path -> collect(path, found));
              return found;
            },
            path -> path.toAbsolutePath().toString(),
            folders ->
                folders.forEach(
                    folder -> requireNone(Path.of(folder), Set.of(FolderMarkers.INCOMPLETE))));
    if (paths.isEmpty()) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "%s is empty, so its columns are unknown".formatted(filesAndFolders.getFirst()));
    }
    ImportFileFormat format = ImportFileFormat.of(paths.getFirst());
    for (Path path : paths) {
      ImportFileFormat own = ImportFileFormat.of(path);
      if (own != format) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "%s is %s, but %s is %s; import them separately"
                .formatted(path, own, paths.getFirst(), format));
      }
    }
    return new ImportFileList(format, paths);
  }

  private static void collect(Path path, List<Path> files) {
    if (!Files.exists(path)) {
      throw new StowageException(SqlState.UNDEFINED_FILE, path + " does not exist");
    }
    try {
      if (Files.isDirectory(path)) {
        entriesOf(path).forEach(entry -> collect(entry, files));
      } else if (!Files.isRegularFile(path)) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            path
                + " is a pipe or device, which cannot be read twice; save it to a file, or use COPY");
      } else if (Files.size(path) > 0) {
        files.add(path);
      }
    } catch (IOException e) {
      throw DiskErrors.of("read " + path, e);
    }
  }

  private static List<Path> entriesOf(Path folder) throws IOException {
    requireNone(folder, FolderMarkers.TABLE_LOGS.keySet());
    requireNone(folder, Set.of(FolderMarkers.INCOMPLETE));
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .filter(entry -> !ExternalUrls.isHidden(entry.getFileName().toString()))
          .sorted()
          .toList();
    }
  }

  private static void requireNoTableAbove(Path path) {
    for (Path above = path.toAbsolutePath().normalize().getParent();
        above != null;
        above = above.getParent()) {
      requireNone(above, FolderMarkers.TABLE_LOGS.keySet());
    }
  }

  private static void requireNone(Path folder, Set<String> markers) {
    for (String marker : markers) {
      if (Files.exists(folder.resolve(marker))) {
        throw FolderMarkers.refusal(folder.toString(), marker);
      }
    }
  }
}
