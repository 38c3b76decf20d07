package io.stowage.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.storage.disk.DiskSet;
import io.stowage.storage.store.LocalDataFileStore;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessedNumbersTest {
  private static final UUID CLUSTER = new UUID(0, 0);

  @TempDir Path folder;

  /** The thread that writes the marks also registers the worker. */
  @Test
  void aMarkOnAHungDiskIsNotWaitedForOnceTheDiskHasBeenGivenUp() throws Exception {
    List<Path> folders = List.of(folder.resolve("hung"), folder.resolve("sound"));
    var store = LocalDataFileStore.on(DiskSet.of(folders), "files");
    var joined =
        JoinedCatalogIdentityFile.mirrored(
            folders.stream().map(it -> JoinedCatalogIdentityFile.in(it, CLUSTER)).toList());
    joined.remember(new CatalogOrigin(1, "o"));
    var witnessed = new WitnessedNumbers(joined);
    witnessed.follow(store);
    // Opening a named pipe waits for its other end.
    String pipe = folder.resolve("hung", "witnessed").toString();
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();

    var answers =
        CompletableFuture.runAsync(
            () -> List.of(70L, 80L).forEach(number -> witnessed.verified(List.of(), number)),
            Thread.ofPlatform()::start);
    while (!isAMarkBeingOpened()) {
      Thread.sleep(10);
    }
    Path moved = Files.move(folders.getFirst(), folder.resolve("moved"));
    try {
      store.disks().check().join();

      answers.get(1, TimeUnit.MINUTES);
      var afterRestart = JoinedCatalogIdentityFile.in(folders.getLast(), CLUSTER);
      assertThat(new WitnessedNumbers(afterRestart).toPresent()).containsExactly(80L);
    } finally {
      FileChannel.open(
              moved.resolve("witnessed"), StandardOpenOption.READ, StandardOpenOption.WRITE)
          .close();
    }
  }

  private static boolean isAMarkBeingOpened() {
    return Thread.getAllStackTraces().values().stream()
        .filter(stack -> stack.length > 0 && stack[0].getMethodName().equals("open0"))
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().endsWith("HighWaterMarkFile"));
  }
}
