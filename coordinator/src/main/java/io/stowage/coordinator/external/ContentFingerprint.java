package io.stowage.coordinator.external;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/**
 * Shows a night the correction of a file that has kept its size and its time of modification, which
 * is all the version that a file system gives. A small input is read. Of a large one it takes the
 * times of the inodes' last changes, which nobody can set, but which a {@code chmod} moves too.
 */
final class ContentFingerprint {
  private static final long MOST_BYTES_READ = 32 << 20;
  private static final int MOST_FILES_READ = 1000;
  private static final int BYTES_AT_ONCE = 1 << 20;

  private ContentFingerprint() {}

  /**
   * One for each file, whose first letter tells its kind. Empty for S3, where a version stands for
   * the bytes.
   */
  static List<String> of(Location location, List<StoredObject> files) {
    if (files.isEmpty() || ExternalUrls.isS3(location.url())) {
      return Collections.nCopies(files.size(), "");
    }
    boolean isSmall =
        files.size() <= MOST_FILES_READ
            && files.stream().mapToLong(StoredObject::size).sum() <= MOST_BYTES_READ;
    return CancellableIo.call(
        () -> {
          ObjectStore store = ObjectStore.of(location);
          // A link that leaves the location has no version, and nothing is told of its target.
          return files.stream()
              .map(
                  file ->
                      file.version().isEmpty()
                          ? ""
                          : isSmall ? "b" + hashOfBytes(store, file) : "c" + lastChangeOf(file))
              .toList();
        });
  }

  private static HashCode hashOfBytes(ObjectStore store, StoredObject file) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    try (ObjectReader reader = store.open(file)) {
      for (long at = 0; at < file.size(); at += BYTES_AT_ONCE) {
        hasher.putBytes(reader.read(at, (int) Math.min(BYTES_AT_ONCE, file.size() - at)));
      }
    }
    return hasher.hash();
  }

  private static String lastChangeOf(StoredObject file) {
    try {
      return Files.getAttribute(Path.of(ExternalUrls.withoutScheme(file.url())), "unix:ctime")
          .toString();
    } catch (IOException e) {
      throw DiskErrors.of("read " + file.url(), e);
    }
  }
}
