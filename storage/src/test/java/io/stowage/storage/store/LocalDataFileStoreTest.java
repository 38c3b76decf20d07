package io.stowage.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stowage.model.error.SqlState;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.disk.DiskSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDataFileStoreTest {
  private static final FileId ID = new FileId(1, 2, 3);
  private static final int SIZE = 10_000;

  @TempDir Path folder;

  @Test
  void onlySyncedFilesSurviveARestart() throws IOException {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    DataFile synced = write(store, ID);
    DataFile unsynced = write(store, new FileId(1, 2, 4));
    store.sync(List.of(ID));
    try (LocalFileWriter partial = store.create(new FileId(1, 2, 5))) {
      partial.write(ByteBuffer.allocate(10));
      store.verify(unsynced);
      assertThat(store.inventory())
          .containsExactlyInAnyOrder(
              new FileInventoryEntry(ID, true), new FileInventoryEntry(unsynced.id(), false));

      LocalDataFileStore restarted = LocalDataFileStore.in(folder);
      restarted.verify(synced);
      assertThat(restarted.inventory()).containsExactly(new FileInventoryEntry(ID, true));
      assertThat(folder.toFile().list()).hasSize(1);
    }
  }

  @Test
  void aFileThatCannotBeOpenedIsDamaged() throws IOException {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    DataFile file = write(store, ID);
    store.sync(List.of(ID));
    Files.delete(store.pathOf(ID));
    Files.createSymbolicLink(store.pathOf(ID), store.pathOf(ID));
    assertThatThrownBy(() -> store.verify(file)).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void aLeftoverThatCannotBeDeletedDoesNotKeepTheStoreClosed() throws IOException {
    Files.createDirectories(folder.resolve("1-2-3.1" + UnsyncedFile.SUFFIX).resolve("occupied"));
    assertThat(LocalDataFileStore.in(folder).inventory()).isEmpty();
  }

  @Test
  void aCopyReplacesADamagedFile() throws IOException {
    LocalDataFileStore source = LocalDataFileStore.in(folder.resolve("a/files"));
    LocalDataFileStore target = LocalDataFileStore.in(folder.resolve("b/files"));
    DataFile file = write(source, ID);
    Files.write(target.pathOf(ID), new byte[SIZE]);
    assertThatThrownBy(() -> target.verify(file)).isInstanceOf(DamagedFileException.class);
    try (ReplicaFileReader from = source.send(file);
        ReplicaFileWriter to = target.receive(file.id())) {
      while (from.hasNext()) {
        to.write(from.next(3000));
      }
      to.complete(file.size(), file.checksum());
    }
    target.sync(List.of(ID));
    LocalDataFileStore.in(folder.resolve("b/files")).verify(file);
  }

  @Test
  void aCopyThatIsShortLongOrWrongIsRefused() {
    DataFile file = write(LocalDataFileStore.in(folder.resolve("a")), ID);
    LocalDataFileStore target = LocalDataFileStore.in(folder.resolve("b"));
    for (int size : List.of(SIZE - 1, SIZE, SIZE + 1)) {
      assertThatThrownBy(
              () -> {
                try (ReplicaFileWriter copy = target.receive(file.id())) {
                  copy.write(ByteBuffer.allocate(size));
                  copy.complete(file.size(), file.checksum());
                }
              })
          .hasFieldOrPropertyWithValue("state", SqlState.DATA_CORRUPTED);
    }
    assertThat(folder.resolve("b")).isEmptyDirectory();
  }

  @Test
  void aDeletedFileIsNeverReportedSynced() {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    write(store, ID);
    store.delete(ID);
    assertThatThrownBy(() -> store.sync(List.of(ID))).isInstanceOf(DamagedFileException.class);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void theRestOfABatchWhoseSyncFailedIsListedAsSyncedAndSoCanBeCollected() throws IOException {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    write(store, ID);
    try (var drafts = Files.list(folder)) {
      Files.delete(drafts.findAny().orElseThrow());
    }
    FileId other = write(store, new FileId(1, 2, 4)).id();
    assertThatThrownBy(() -> store.sync(List.of(ID, other))).hasMessageContaining("could not sync");

    assertThat(store.inventory()).containsExactly(new FileInventoryEntry(other, true));
  }

  @Test
  void filesStayReadableWhileManyThreadsSyncThem() {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    List<DataFile> files =
        IntStream.range(0, 40).mapToObj(i -> write(store, new FileId(1, 0, i))).toList();
    List<FileId> ids = files.stream().map(DataFile::id).toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      CompletableFuture<?> syncs =
          CompletableFuture.allOf(
              Stream.generate(() -> CompletableFuture.runAsync(() -> store.sync(ids), threads))
                  .limit(4)
                  .toArray(CompletableFuture<?>[]::new));
      while (!syncs.isDone()) {
        files.forEach(store::verify);
      }
      syncs.join();
    }
    assertThat(store.inventory()).hasSize(40).allMatch(FileInventoryEntry::synced);
  }

  @Test
  void aFullDiskSaysSoAndLeavesNothing() throws IOException {
    Path full = Path.of("/dev/full");
    assumeTrue(Files.isWritable(full));
    UnsyncedFile draft =
        new UnsyncedFile(
            ID,
            DiskSet.of(List.of(folder)).working().getFirst(),
            Files.createFile(folder.resolve("draft")));
    List<UnsyncedFile> completed = new ArrayList<>();
    try (LocalFileWriter file =
        new LocalFileWriter(
            draft, FileChannel.open(full, StandardOpenOption.WRITE), _ -> {}, completed::add)) {
      assertThatThrownBy(() -> file.write(ByteBuffer.allocate(10)))
          .hasFieldOrPropertyWithValue("state", SqlState.DISK_FULL);
      assertThatThrownBy(file::complete).isInstanceOf(IllegalStateException.class);
    }
    assertThat(completed).isEmpty();
    assertThat(folder).isEmptyDirectory();
  }

  private static DataFile write(LocalDataFileStore store, FileId id) {
    byte[] bytes = new byte[SIZE];
    new Random(id.sequence()).nextBytes(bytes);
    try (LocalFileWriter file = store.create(id)) {
      file.write(ByteBuffer.wrap(bytes));
      file.complete();
      return new DataFile(id, RoutingInterval.ALL, 0, 1, file.size(), file.checksum(), List.of());
    }
  }
}
