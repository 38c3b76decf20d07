package io.stowage.storage.objectstore;

/** Is told what a listing meets in a file system, besides the files that it reports. */
public interface ListingObserver {
  ListingObserver NONE = new ListingObserver() {};

  /** A symbolic link leads to a file or a folder that has this other URL. */
  default void followed(String link, String realUrl) {}

  /** A symbolic link leads back, to nothing, or out of the location. */
  default void unfollowed(String link) {}

  /** No URL leads to a file or a folder, since its name is not text. The one given is garbled. */
  default void unnamed(String url, boolean isFolder) {}

  /** Whether the listing goes on without an entry that has just gone. Otherwise it fails. */
  default boolean allowsRemovals() {
    return false;
  }
}
