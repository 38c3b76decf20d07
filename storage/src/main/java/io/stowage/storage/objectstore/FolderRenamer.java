package io.stowage.storage.objectstore;

/** What a file system can do and S3 cannot. Each change survives a power cut once it returns. */
public interface FolderRenamer {
  /** Creates a folder and those above it, as far as they are missing. */
  void createFolder(String url);

  /** Moves a file or a folder in one step, into a folder that exists. */
  void move(String from, String to);

  /**
   * Gives a folder another name beside it, in one step. False if that name is taken, or if the file
   * system cannot refuse one that is.
   */
  boolean renameIfFree(String url, String name);
}
