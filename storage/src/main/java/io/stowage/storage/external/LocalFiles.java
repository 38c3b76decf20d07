package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;

/** The files of a client's own machine, for which it needs no location. */
public final class LocalFiles {
  public static final Location LOCATION =
      new Location("local", ExternalUrls.canonical("/"), Map.of());

  static final ObjectStore STORE = ObjectStore.of(LOCATION);

  private LocalFiles() {}

  /** The URL of a file or folder that exists. */
  static String urlOf(Path path) {
    try {
      return ExternalUrls.canonical(path.toRealPath().toString());
    } catch (NoSuchFileException e) {
      throw new StowageException(SqlState.UNDEFINED_FILE, path + " does not exist", e);
    } catch (IOException e) {
      throw DiskErrors.of("read " + path, e);
    }
  }

  static StoredObject find(Path path) {
    return STORE
        .find(urlOf(path))
        .orElseThrow(() -> new StowageException(SqlState.UNDEFINED_FILE, path + " is not a file"));
  }
}
