package io.stowage.storage.objectstore;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.external.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemListingTest {
  @Test
  void aFileThatGoesWhileItsFolderIsListedIsMissing(@TempDir Path folder) throws IOException {
    String url = "file://" + folder.toRealPath();
    ObjectStore store = ObjectStore.of(new Location("lake", url, Map.of()));
    List<String> names = List.of("a.csv", "b.csv");
    for (String name : names) {
      Files.createFile(folder.resolve(name));
    }
    assertThatThrownBy(
            () -> store.list(url + "/", _ -> names.forEach(name -> store.delete(url + "/" + name))))
        .hasMessageContaining(".csv does not exist");
  }
}
