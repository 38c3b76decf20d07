package io.stowage.protocol.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * Keeps what holds rows or credentials from the machine's other accounts, whatever the umask is.
 */
public final class OwnerOnlyFiles {
  private static final Set<PosixFilePermission> FOLDER =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> FILE = PosixFilePermissions.fromString("rw-------");

  private OwnerOnlyFiles() {}

  /** Creates a folder that only its owner can enter, or closes the one that is there. */
  public static Path folder(Path folder) throws IOException {
    Files.createDirectories(folder);
    try {
      if (!FOLDER.containsAll(Files.getPosixFilePermissions(folder))) {
        Files.setPosixFilePermissions(folder, FOLDER);
      }
    } catch (IOException e) {
      // A mounted volume may belong to another account. That is no reason to stay down.
      System.getLogger(OwnerOnlyFiles.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "other accounts may be able to read %s, and it cannot be closed: %s"
                  .formatted(folder, e));
    }
    return folder;
  }

  /** Creates a file that only its owner can read, or closes the one that is there. */
  public static void keptFile(Path file) throws IOException {
    if (!Files.exists(file)) {
      Files.createFile(file, PosixFilePermissions.asFileAttribute(FILE));
    } else if (Files.isRegularFile(file)) {
      Files.setPosixFilePermissions(file, FILE);
    }
  }

  /** Creates an empty file in place of any other, which somebody else may have open. */
  public static Path newFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    return Files.createFile(file, PosixFilePermissions.asFileAttribute(FILE));
  }
}
