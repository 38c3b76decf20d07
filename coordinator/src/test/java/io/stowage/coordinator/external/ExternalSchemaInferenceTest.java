package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.limit.ListingLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalSchemaInferenceTest {
  private static final int FILES = 1000;

  @TempDir Path folder;

  @Test
  void aCoordinatorThatStallsRefusesNoFiles() throws IOException {
    AtomicLong readings = new AtomicLong();
    assertThat(
            filesSeenWith(
                () -> readings.incrementAndGet() / 500 * Duration.ofSeconds(10).toNanos()))
        .isEqualTo(FILES);
  }

  @Test
  void aStoreThatIsSlowForEveryFileIsSampled() throws IOException {
    AtomicLong nanos = new AtomicLong();
    assertThat(filesSeenWith(() -> nanos.addAndGet(Duration.ofMillis(200).toNanos())))
        .isBetween(128, 257);
  }

  private int filesSeenWith(LongSupplier nanos) throws IOException {
    for (int i = 0; i < FILES; i++) {
      Files.writeString(folder.resolve(i + ".csv"), "k\n1\n");
    }
    Location location = new Location("lake", "file://" + folder.toRealPath(), Map.of());
    List<String> urls = List.of(location.url());
    List<StoredObject> files = ExternalFileLister.list(location, urls, ListingLimit.UNTIMED);
    var options = ExternalReadOptions.of(new ExternalTableName("read_csv", urls, Map.of()));
    var inference = new ExternalSchemaInference(location, files, options, nanos);
    inference.readUntil(() -> true, false);
    return inference.filesSeen();
  }
}
