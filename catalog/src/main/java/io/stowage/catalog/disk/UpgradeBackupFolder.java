package io.stowage.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A copy of a member's files as an earlier release left them, in its folder {@code before-upgrade}.
 * The bytes are copied and not read, so that release can open them whatever this one gets wrong.
 */
public record UpgradeBackupFolder(Path member) {
  private static final String NAME = "before-upgrade";

  public boolean exists() {
    return Files.exists(member.resolve(NAME)) || Files.exists(unfinished());
  }

  /**
   * Replaces any earlier copy by one of these files and folders. It appears whole, or not at all.
   */
  void save(List<Path> originals) throws IOException {
    delete();
    Path draft = Files.createDirectory(unfinished());
    for (Path original : originals.stream().filter(Files::exists).toList()) {
      try (Stream<Path> tree = Files.walk(original)) {
        for (Path each : tree.toList()) {
          Files.copy(each, draft.resolve(member.relativize(each)));
        }
      }
    }
    DurableFileOperations.syncTree(draft);
    DurableFileOperations.move(draft, member.resolve(NAME));
  }

  /** It is renamed first, so that no part of it can pass for the whole. */
  public void delete() throws IOException {
    deleteUnfinished();
    if (Files.exists(member.resolve(NAME))) {
      DurableFileOperations.move(member.resolve(NAME), unfinished());
      deleteUnfinished();
    }
  }

  private void deleteUnfinished() throws IOException {
    if (Files.exists(unfinished())) {
      MoreFiles.deleteRecursively(unfinished());
    }
  }

  private Path unfinished() {
    return member.resolve(NAME + ".part");
  }
}
