package io.stowage.storage.objectstore;

import io.stowage.model.external.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Looks into a store's folders with few requests. Each URL ends in a slash. */
public interface FolderBrowser {
  /** As many files as one request gives, and whether there are more. */
  record FirstFiles(List<StoredObject> files, boolean hasMore) {}

  /** The first files at any depth. */
  FirstFiles firstFiles(String folder);

  /**
   * The URLs of all that is directly in a folder. It is empty if any of them fails the test, which
   * sees a subfolder as an empty file whose URL ends in a slash.
   */
  Optional<List<String>> children(String folder, Predicate<StoredObject> expected);
}
