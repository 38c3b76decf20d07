package io.stowage.storage.objectstore;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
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

  /**
   * As {@link #find}, for a URL that a user gave. Some stores answer for a folder as for an empty
   * file, and some programs mark a folder with one.
   */
  default Optional<StoredObject> findFile(String url) {
    return find(url).filter(file -> file.size() > 0 || !isFolder(url));
  }

  /** Whether a file keeps a folder from having its name. An empty one may only mark that folder. */
  default boolean occupiesName(StoredObject file) {
    return file.size() > 0 || !ExternalUrls.isS3(file.url());
  }

  /** Whether there is a folder. Some stores have one only while it holds a file. */
  boolean isFolder(String url);

  /** The URLs of up to a thousand files directly in a folder, and maybe of subfolders. */
  List<String> firstFilesIn(String folder);

  /**
   * Reports, in any order, the files at any depth whose URLs start with a prefix. A {@linkplain
   * ExternalUrls#isHidden hidden} folder may be reported as an empty file in place of its contents.
   */
  void list(String prefix, Consumer<StoredObject> found);

  /** As the others, for several prefixes of which none starts with another. */
  default void list(List<String> prefixes, Consumer<StoredObject> found, ListingObserver observer) {
    prefixes.forEach(prefix -> list(prefix, found, observer));
  }

  /** As the other, but also tells an observer what else the listing meets. */
  default void list(String prefix, Consumer<StoredObject> found, ListingObserver observer) {
    list(prefix, found);
  }

  /** The URL under the location that has the same file or folder, and no symbolic link in it. */
  default String realUrlOf(String url) {
    return url;
  }

  /** Present if listing is so slow here that it pays to choose among folders first. */
  default Optional<FolderBrowser> browser() {
    return Optional.empty();
  }

  /** Present if a folder beside a URL can take its name in one step. */
  default Optional<FolderRenamer> renamerFor(String url) {
    return Optional.empty();
  }

  ObjectReader open(StoredObject object);

  /** Starts a file that nobody sees until it is {@linkplain #publish published}. */
  PendingObject create(String url);

  /**
   * Makes a finished file appear whole, in place of any other at its URL. A token works only once,
   * so a request that is repeated because its answer was lost fails with 58P01.
   */
  void publish(String url, String token);

  /**
   * As {@link #publish}, and marks a witness as soon as the file has appeared, if it can.
   *
   * @param witness the token of another pending file for the URL, or nothing
   */
  void publish(String url, String token, String witness);

  /** Marks a witness, if there is one and the store lets it. */
  void mark(String url, String witness);

  /** Makes whatever has happened to a URL's name survive a power cut. */
  default void sync(String url) {}

  /** Whether a witness was marked. Unlike a file that is missing, no deletion can feign that. */
  boolean isMarked(String url, String witness);

  /** Frees a witness, marked or not. */
  void discardWitness(String url, String witness);

  /** As {@link #publish}, for a URL that is used once, and so shows that a lost answer was yes. */
  default void publishUnderOwnName(String url, String token) {
    try {
      publish(url, token);
    } catch (StowageException e) {
      if (e.state() != SqlState.UNDEFINED_FILE || find(url).isEmpty()) {
        throw e;
      }
    }
  }

  /**
   * As {@link #publish}, but returns false if the pending file was gone before this call.
   *
   * @throws PublishingRefusedException if it has certainly failed
   */
  boolean publishUnlessGone(String url, String token, String witness);

  /** As {@link #publish}, unless there is a file. Of several that try at once, one gets true. */
  boolean publishIfAbsent(String url, String token);

  /**
   * As {@link #publish}, but keeps any other file than the one that has just been found. False if
   * the pending file has therefore not appeared; in a file system it appears, and gives way again.
   */
  boolean publishInPlaceOf(StoredObject found, String token);

  /**
   * Finishes or undoes a {@link #publishInPlaceOf} that another process has begun, and stops that
   * process. The versions are as in {@link StoredObject#sizeAndVersion}.
   */
  default void recoverReplacement(String url, String token, String replaced, String own) {}

  /**
   * As {@link #publishIfAbsent}, for the first request with a token.
   *
   * @throws PublishingRefusedException if it has certainly failed
   */
  default boolean publishFirstIfAbsent(String url, String token) {
    return publishIfAbsent(url, token);
  }

  /** Discards a file whose publishing was refused. False if it may have appeared all the same. */
  default boolean discardRefused(String url, String token) {
    ConcurrentFileActions.cleanUp(() -> discard(url, token));
    return true;
  }

  /** A pending file with the version that it will keep, in a store that tells that beforehand. */
  default Optional<StoredObject> findPending(String url, String token) {
    return Optional.empty();
  }

  /** Whether a finished file has been neither published nor discarded. */
  boolean isPending(String url, String token);

  /** Frees one unpublished file, if it is still there. It can then never appear. */
  void discard(String url, String token);

  /**
   * Likewise for all unpublished files, and all {@linkplain #prepareDeletion prepared deletions},
   * whose URLs start with a prefix and have no further slash.
   */
  void discardPending(String prefix);

  /** As the other. Some stores can be relied on to find only files whose whole URLs are known. */
  default void discardPending(String prefix, List<String> known) {
    discardPending(prefix);
  }

  /** As the other, also for files whose names have that start in the folders below the prefix's. */
  void discardPendingAtAnyDepth(String prefix, List<String> known);

  /**
   * Prepares to delete one version of a file, for a process that may be paused for any time before
   * it does. The deletion can harm no file that is published after {@link #discardPending} of its
   * URL. If it fails with 40001, it has expired without any effect.
   */
  Runnable prepareDeletion(StoredObject version);

  /** Throws unless {@link #prepareDeletion} keeps its promise here. It may write in the folder. */
  default void requireSafeDeletion(String folder) {}

  /** Writes a small file that is yet to be published, and returns its token. */
  default String prepare(String url, byte[] contents) {
    try (PendingObject pending = create(url)) {
      pending.write(ByteBuffer.wrap(contents));
      return pending.finish();
    }
  }

  /** Does nothing if there is no such file. */
  void delete(String url);
}
