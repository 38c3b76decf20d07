package io.stowage.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/** Where temporary files go: a folder of this name on each of the disks. */
public record TempFolders(DiskSet disks, String name) {
  public static TempFolders in(Path folder) {
    return new TempFolders(DiskSet.of(List.of(folder)), "");
  }

  /** Creates a file whose name ends in {@code suffix}. */
  public TempFile create(String suffix) throws IOException {
    return disks.createOnAny(
        disk ->
            new TempFile(
                FileChannel.open(
                    Files.createDirectories(folderOn(disk)).resolve(UUID.randomUUID() + suffix),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE),
                disk));
  }

  private Path folderOn(Disk disk) {
    return disk.folder().resolve(name);
  }

  @Override
  public String toString() {
    return disks.working().stream()
        .map(disk -> folderOn(disk).toString())
        .collect(Collectors.joining(" or "));
  }
}
