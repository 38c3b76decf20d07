package io.stowage.storage.objectstore;

import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The files under one location. It takes {@linkplain ExternalUrls canonical URLs}, refuses any that
 * lead outside the location, and names the URL in every error. It is safe to share.
 */
public interface ObjectStore {
  /** This is cheap, and loads the S3 client's classes only for a location in S3. */
  static ObjectStore of(Location location) {
    return ExternalUrls.isS3(location.url())
        ? S3ObjectStore.of(location)
        : new FileSystemObjectStore(location);
  }

  /** The current version of a file. A folder is not one. */
  Optional<StoredObject> find(String url);

  /** Whether there is a folder. Some stores have one only while it holds a file. */
  boolean isFolder(String url);

  /**
   * Reports, in any order, the files at any depth whose URLs start with a prefix. A {@linkplain
   * ExternalUrls#isHidden hidden} folder may be reported as an empty file in place of its contents.
   */
  void list(String prefix, Consumer<StoredObject> found);

  ObjectReader open(StoredObject object);

  /** Starts a file that nobody sees until it is {@linkplain #publish published}. */
  PendingObject create(String url);

  /** Makes a finished file appear whole, in place of any other at its URL. */
  void publish(String url, String token);

  /** Frees the unpublished files whose URLs start with a prefix, and have no further slash. */
  void discardPending(String prefix);

  /** Writes a small file unless there is one. Of several that try at once, one gets true. */
  boolean putIfAbsent(String url, byte[] contents);

  /** Does nothing if there is no such file. */
  void delete(String url);
}
