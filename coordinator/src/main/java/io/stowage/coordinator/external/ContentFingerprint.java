package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.List;

/**
 * Shows a night the correction of a file that has kept its size and its time of modification, which
 * is all the version that a file system gives. A small input is read. Of a large one it takes the
 * times of the inodes' last changes, which nobody can set, but which a {@code chmod} moves too.
 */
public final class ContentFingerprint {
  /** The start of its line in EXPLAIN. */
  public static final String LINE = "Fingerprint of the contents: ";

  private static final long MOST_BYTES_READ = 32 << 20;
  private static final int MOST_FILES_READ = 1000;
  private static final int BYTES_AT_ONCE = 1 << 20;

  private ContentFingerprint() {}

  /** Empty for S3, where a version stands for the bytes. */
  static String lineFor(Location location, List<StoredObject> files) {
    if (files.isEmpty() || ExternalUrls.isS3(location.url())) {
      return "";
    }
    boolean isSmall =
        files.size() <= MOST_FILES_READ
            && files.stream().mapToLong(StoredObject::size).sum() <= MOST_BYTES_READ;
    return CancellableIo.call(
        () -> {
          ObjectStore store = ObjectStore.of(location);
          Hasher hasher = Hashing.murmur3_128().newHasher();
          // A link that leaves the location has no version, and nothing is told of its target.
          for (StoredObject file : files.stream().filter(it -> !it.version().isEmpty()).toList()) {
            if (isSmall) {
              putBytes(hasher, store, file);
            } else {
              hasher.putString(lastChangeOf(file), UTF_8);
            }
          }
          return LINE + hasher.hash() + "\n";
        });
  }

  private static void putBytes(Hasher hasher, ObjectStore store, StoredObject file) {
    try (ObjectReader reader = store.open(file)) {
      for (long at = 0; at < file.size(); at += BYTES_AT_ONCE) {
        hasher.putBytes(reader.read(at, (int) Math.min(BYTES_AT_ONCE, file.size() - at)));
      }
    }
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
