package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The folder of a COPY, with its files and its markers. */
record CopyFolder(ObjectStore store, String url) {
  /** A claim names its files, and this holds 400,000 names. */
  private static final int LONGEST_MARKER = 16 << 20;

  /** A marker's first lines are the id of its files and the job that wrote them. */
  record Marker(StoredObject file, List<String> lines) {
    String id() {
      return line(0);
    }

    String job() {
      return line(1);
    }

    String line(int number) {
      return number < lines.size() ? lines.get(number) : "";
    }
  }

  String urlOf(String name) {
    return url + "/" + name;
  }

  String partPrefix(String id) {
    return urlOf("part-" + id.replace("/", "") + "-");
  }

  Optional<Marker> marker(String name) {
    return store
        .find(urlOf(name))
        .map(
            found -> {
              try (ObjectReader reader = store.open(found)) {
                byte[] text = reader.read(0, (int) Math.min(found.size(), LONGEST_MARKER));
                return new Marker(found, new String(text, UTF_8).lines().toList());
              }
            });
  }

  /** Writes a marker that is yet to be published, and returns its token. */
  String prepareMarker(String name, String... lines) {
    return store.prepare(urlOf(name), String.join("\n", lines).getBytes(UTF_8));
  }

  /** The paths of the files that readers see, from the folder on. */
  List<String> files() {
    List<String> paths = new ArrayList<>();
    store.list(
        url + "/",
        file -> {
          String path = file.url().substring(url.length() + 1);
          if (Stream.of(path.split("/", -1)).noneMatch(ExternalUrls::isHidden)) {
            paths.add(path);
          }
        });
    return paths;
  }

  /** The ids in the names of the files that COPYs have written, in order. */
  List<String> partIds() {
    return files().stream()
        .filter(FolderMarkers::isOwnPart)
        .map(path -> ExternalUrls.nameOf(path).split("-", 3)[1])
        .distinct()
        .sorted()
        .toList();
  }

  /** Throws unless a COPY may replace all that is in the folder. */
  void requireReplaceable(boolean mayReplace) {
    if (store.find(url).filter(store::occupiesName).isPresent()) {
      throw new StowageException(
          SqlState.DUPLICATE_OBJECT,
          url + " is a file; name a folder, or a file that has the ending of the format");
    }
    for (String path : files()) {
      if (!mayReplace || !FolderMarkers.isOwnPart(path)) {
        throw new StowageException(
            SqlState.DUPLICATE_OBJECT,
            "the folder %s already has the file %s; %s"
                .formatted(
                    url,
                    path,
                    FolderMarkers.isOwnPart(path)
                        ? "name an empty folder, or add the option OVERWRITE"
                        : "name an empty folder, since COPY replaces only files that it wrote"));
      }
    }
  }

  /**
   * Whether a job may replace the files of an earlier COPY. It throws if that one has not finished,
   * and the job may not. Where publications are not recorded, a job may meet its own output.
   */
  boolean mayReplace(
      Optional<Marker> incomplete, Optional<Marker> success, boolean overwrite, String job) {
    boolean may =
        overwrite || incomplete.or(() -> success).filter(it -> it.job().equals(job)).isPresent();
    if (incomplete.isPresent() && !may) {
      throw inUse();
    }
    return may;
  }

  StowageException inUse() {
    return new StowageException(
        SqlState.OBJECT_IN_USE,
        "another COPY into %s is finishing, or died while it was; name another folder, or add the option OVERWRITE"
            .formatted(url));
  }
}
