package io.stowage.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.StowageException;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.disk.DiskSet;
import io.stowage.storage.disk.TempFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeveralDisksTest {
  @TempDir Path folder;

  @Test
  void aFailedDiskCostsOnlyItsOwnFiles() throws IOException {
    LocalDataFileStore store = open();
    List<DataFile> files = writeFiles(store);
    List<DataFile> lost = files.stream().filter(file -> isOn("a", store, file)).toList();
    assertThat(lost).hasSizeBetween(8, 12);

    unplug("a");
    store.disks().check().join();

    assertThat(store.disks().failures()).isOne();
    assertThat(store.inventory()).hasSize(files.size() - lost.size());
    files.stream().filter(file -> !lost.contains(file)).forEach(store::verify);
    assertThatThrownBy(() -> store.verify(lost.getFirst()))
        .isInstanceOf(DamagedFileException.class);
    assertThatThrownBy(() -> store.sync(List.of(lost.getFirst().id())))
        .isInstanceOf(DamagedFileException.class);
    writeFiles(store).forEach(open()::verify);
  }

  @Test
  void aDiskHasFailedEvenIfASpillMakesItsFolderAgain() throws IOException {
    DiskSet disks = open().disks();
    disks.check().join();
    Files.move(folder.resolve("a"), folder.resolve("unmounted"));
    for (int i = 0; i < 10; i++) {
      new TempFolders(disks, "scratch").create(".spill").close();
    }
    assertThat(folder.resolve("a")).isDirectory();

    disks.check().join();

    assertThat(disks.failures()).isOne();
  }

  @Test
  void aDiskThatComesBackLeavesOneReplicaOfEachFile() throws IOException {
    List<DataFile> files = writeFiles(open());
    unplug("b");
    var _ = writeFiles(open());
    Files.delete(folder.resolve("b"));
    Files.move(folder.resolve("b-unplugged"), folder.resolve("b"));

    LocalDataFileStore store = open();
    files.forEach(store::verify);
    files.forEach(file -> store.delete(file.id()));
    assertThat(open().inventory()).isEmpty();
  }

  @Test
  void ofAFileOnSeveralDisksTheIntactReplicaStaysHoweverOldItIs() throws IOException {
    LocalDataFileStore before = open();
    List<DataFile> files = writeFiles(before);
    for (DataFile file : files) {
      for (String disk : List.of("a", "b", "c")) {
        if (!isOn(disk, before, file)) {
          Path name = before.pathOf(file.id()).getFileName();
          Files.write(folder.resolve(disk, "files").resolve(name), new byte[100]);
        }
      }
    }

    files.forEach(open()::verify);

    try (Stream<Path> left = Files.walk(folder)) {
      assertThat(left.filter(path -> path.toString().endsWith(".parquet"))).hasSize(files.size());
    }
  }

  @Test
  void aNewReplicaReplacesADamagedOneOnAnyDisk() throws IOException {
    LocalDataFileStore store = open();
    for (DataFile file : writeFiles(store)) {
      Files.writeString(store.pathOf(file.id()), "damaged");
    }
    List<DataFile> files = writeFiles(store);

    files.forEach(store::verify);
    files.forEach(file -> store.delete(file.id()));
    assertThat(store.inventory()).isEmpty();
  }

  @Test
  void theLastDiskIsNeverGivenUp() throws IOException {
    LocalDataFileStore store = open();
    for (String disk : List.of("a", "b", "c")) {
      unplug(disk);
    }
    store.disks().check().join();

    assertThat(store.disks().working()).hasSize(1);
    assertThatThrownBy(store::inventory).isInstanceOf(StowageException.class);
  }

  private LocalDataFileStore open() {
    return LocalDataFileStore.on(
        DiskSet.of(Stream.of("a", "b", "c").map(folder::resolve).toList()), "files");
  }

  /** A link to nowhere can neither be used nor be created again. */
  private void unplug(String disk) throws IOException {
    Files.move(folder.resolve(disk), folder.resolve(disk + "-unplugged"));
    Files.createSymbolicLink(folder.resolve(disk), folder.resolve("nowhere"));
  }

  private boolean isOn(String disk, LocalDataFileStore store, DataFile file) {
    return store.pathOf(file.id()).startsWith(folder.resolve(disk));
  }

  private static List<DataFile> writeFiles(LocalDataFileStore store) {
    List<DataFile> files = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      FileId id = new FileId(1, 0, i);
      try (LocalFileWriter file = store.create(id)) {
        file.write(ByteBuffer.allocate(100).putInt(0, i));
        file.complete();
        files.add(new DataFile(id, RoutingInterval.ALL, 0, 1, 100, file.checksum(), List.of()));
      }
    }
    store.sync(files.stream().map(DataFile::id).toList());
    return files;
  }
}
