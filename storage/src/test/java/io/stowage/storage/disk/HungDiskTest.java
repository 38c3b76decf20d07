package io.stowage.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.table.FileId;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first of two disks answers questions from memory, but never ends the sync of a probe. */
class HungDiskTest {
  private static final int CHECKS_IN_75_SECONDS = 15;

  @TempDir Path folder;
  private final CompletableFuture<Void> healed = new CompletableFuture<>();
  private DiskSet disks;
  private LocalDataFileStore store;
  private Disk hung;

  @BeforeEach
  void hang() throws Exception {
    disks = DiskSet.of(List.of(folder.resolve("a"), folder.resolve("b")));
    store = LocalDataFileStore.on(disks, "files");
    hung = disks.working().getFirst();
    disks.check().join();
    // Opening a named pipe waits for its other end.
    assertThat(new ProcessBuilder("mkfifo", probe().toString()).start().waitFor()).isZero();
    hung.pace().syncs().begin();
  }

  @AfterEach
  void heal() throws IOException {
    healed.complete(null);
    FileChannel.open(probe(), StandardOpenOption.READ, StandardOpenOption.WRITE).close();
  }

  @Test
  void itIsGivenUpAndNoSyncWaitsForItAnyLonger() {
    List<FileId> files = List.of(new FileId(1, 0, 0), new FileId(1, 0, 1), new FileId(1, 0, 2));
    files.forEach(id -> store.create(id).complete());
    var syncing = new CompletableFuture<Void>();
    store.beforeSyncingNames(
        (disk, _) -> {
          if (disk.equals(hung.folder())) {
            syncing.complete(null);
            healed.join();
          }
        });
    var synced = CompletableFuture.runAsync(() -> store.sync(files), Thread::startVirtualThread);
    syncing.join();

    checkForAWhile(() -> {});

    assertThat(disks.working()).hasSize(1).doesNotContain(hung);
    assertThatThrownBy(synced::join).hasCauseInstanceOf(DamagedFileException.class);
    assertThat(store.inventory()).isNotEmpty().hasSizeLessThan(3).allMatch(it -> it.synced());
  }

  @Test
  void itIsKeptIfItsOtherSyncsShowThatItIsOnlySlow() {
    checkForAWhile(
        () -> {
          hung.suspect();
          hung.pace().syncs().begin();
          hung.pace().syncs().end();
        });

    assertThat(disks.failures()).isZero();
  }

  @Test
  void itIsKeptWhileAllDisksStall() throws Exception {
    Path other = folder.resolve("b", "probe");
    assertThat(new ProcessBuilder("mkfifo", other.toString()).start().waitFor()).isZero();
    disks.working().getLast().pace().syncs().begin();

    for (int check = 0; check < CHECKS_IN_75_SECONDS; check++) {
      var _ = disks.check();
    }

    int failures = disks.failures();
    FileChannel.open(other, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
    assertThat(failures).isZero();
  }

  @Test
  void itShowsInThePaceAndGetsHardlyAnyFilesLongBefore() throws Exception {
    double seconds = 0;
    for (int beat = 0; beat < 3; beat++) {
      Thread.sleep(300);
      hung.pace().sample();
      seconds = hung.pace().callSeconds();
    }

    int filesOnIt = 0;
    for (int file = 0; file < 100; file++) {
      filesOnIt += disks.createOnAny(disk -> disk.equals(hung) ? 1 : 0);
    }
    assertThat(filesOnIt).isLessThan(3);
    assertThat(seconds).isGreaterThanOrEqualTo(0.3);
    assertThat(disks.measurePace()).isGreaterThanOrEqualTo(0.3);
  }

  /** The sound disk's syncs go on, so that it stays however late its checks end. */
  private void checkForAWhile(Runnable beforeEach) {
    DiskCallTimer sound = disks.working().getLast().pace().syncs();
    for (int check = 0; check < CHECKS_IN_75_SECONDS; check++) {
      beforeEach.run();
      sound.begin();
      sound.end();
      var _ = disks.check();
    }
  }

  private Path probe() {
    return folder.resolve("a", "probe");
  }
}
