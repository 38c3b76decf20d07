package io.stowage.storage.store;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Files that claim to be replicas, and are kept out of the store until that is proven. Nothing can
 * read, list or sync them meanwhile, and a restart deletes them. For one thread at a time.
 */
public final class StagedFiles implements DataFileSink, AutoCloseable {
  private final LocalDataFileStore store;
  private final Map<FileId, Staged> complete = new HashMap<>();

  private record Staged(UnsyncedFile draft, String digest) {}

  public StagedFiles(LocalDataFileStore store) {
    this.store = store;
  }

  /** The strong checksum of a file in a store, which is read for that. */
  public static String digestOf(DataFile file, LocalDataFileStore store) {
    MessageDigest digest = newDigest();
    store.readWhole(file, digest::update);
    return finish(digest);
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  private static String finish(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }

  @Override
  public LocalFileWriter create(FileId id) {
    MessageDigest digest = newDigest();
    return store.create(
        id, digest::update, draft -> complete.put(id, new Staged(draft, finish(digest))));
  }

  @Override
  public void delete(FileId id) {
    Staged staged = complete.remove(id);
    if (staged != null) {
      staged.draft().discard();
    }
  }

  /**
   * Adds the files to the store if they are exactly those with these {@linkplain #digestOf
   * digests}, and tells whether they were. They are not yet synced.
   */
  public boolean admitIfEqual(Map<FileId, String> originals) {
    boolean equal =
        originals.keySet().equals(complete.keySet())
            && complete.values().stream()
                .allMatch(staged -> staged.digest().equals(originals.get(staged.draft().id())));
    if (equal) {
      List<Staged> admitted = List.copyOf(complete.values());
      complete.clear();
      admitted.forEach(staged -> store.add(staged.draft()));
    }
    return equal;
  }

  /** Deletes the files that were not admitted. */
  @Override
  public void close() {
    List.copyOf(complete.keySet()).forEach(this::delete);
  }
}
