package io.stowage.storage.objectstore;

import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.disk.DiskErrors;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Walks the folders of a file system, through the symbolic links that stay under the location. */
record FileSystemListing(
    FileSystemObjectStore store, Consumer<StoredObject> found, ListingObserver observer) {
  /** {@code ancestors} are the real paths of the folders above, to which a link might lead back. */
  void listFolder(String folder, String start, List<Path> ancestors) {
    Path real = store.realPathOf(folder);
    if (ancestors.contains(real)) {
      observer.unfollowed(folder);
      return;
    }
    List<Path> chain = Stream.concat(ancestors.stream(), Stream.of(real)).toList();
    try (PathHandle opened = PathHandle.open(real)) {
      if (opened.attributes().isDirectory()) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(opened.path())) {
          for (Path entry : entries) {
            String name = entry.getFileName().toString();
            try {
              if (name.startsWith(start)) {
                listEntry(folder + "/" + name, entry, chain);
              }
            } catch (NoSuchFileException _) {
              noteRemoval(folder + "/" + name);
            }
          }
        }
      }
    } catch (NoSuchFileException _) {
      if (!ancestors.isEmpty()) {
        noteRemoval(folder);
      }
    } catch (IOException e) {
      throw DiskErrors.of("list " + folder, e);
    } catch (DirectoryIteratorException e) {
      throw DiskErrors.of("list " + folder, Objects.requireNonNull(e.getCause()));
    }
  }

  private void noteRemoval(String url) {
    if (!observer.allowsRemovals()) {
      throw ObjectStoreErrors.missing(url);
    }
  }

  private void listEntry(String url, Path entry, List<Path> ancestors) throws IOException {
    String name = ExternalUrls.nameOf(url);
    // A glob may ask for such a file. Markers come and go, and are never opened.
    boolean mayBeData =
        name.startsWith("_")
            && name.contains(".")
            && Files.isRegularFile(entry, LinkOption.NOFOLLOW_LINKS);
    if (ExternalUrls.isHidden(name) && !mayBeData) {
      found.accept(new StoredObject(url, 0, ""));
      return;
    }
    BasicFileAttributes own =
        Files.readAttributes(entry, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!isNamedBy(entry, name)) {
      observer.unnamed(url, !own.isRegularFile());
      found.accept(new StoredObject(url, own.isRegularFile() ? own.size() : 0, ""));
      return;
    }
    Optional<BasicFileAttributes> attributes =
        own.isSymbolicLink() ? store.targetInside(url) : Optional.of(own);
    if (attributes.isEmpty()) {
      // Nothing is told of its target. A job fails only if it goes on to open the link.
      found.accept(new StoredObject(url, 1, ""));
      observer.unfollowed(url);
      return;
    }
    if (own.isSymbolicLink()) {
      observer.followed(url, store.realUrlOf(url));
    }
    if (attributes.get().isDirectory()) {
      listFolder(url, "", ancestors);
    } else {
      found.accept(FileSystemObjectStore.describe(url, attributes.get()));
    }
  }

  /** False if the text has lost bytes of the entry's name, as of one in Latin-1. */
  private static boolean isNamedBy(Path entry, String name) {
    try {
      return entry.getFileName().equals(Path.of(name));
    } catch (InvalidPathException _) {
      return false;
    }
  }
}
