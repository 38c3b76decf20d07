package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.external.Location;
import io.stowage.model.limit.ListingLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinnedFilesTest {
  private final PinnedFiles pinned = new PinnedFiles();

  @TempDir Path folder;

  @Test
  void aGlobAndAFileAgreeWithTheirFolder() throws IOException {
    write("in/a.csv", "in/b.csv", "in/c.txt");
    list("in");
    write("in/late.csv");
    Files.delete(folder.resolve("in/b.csv"));
    assertThat(list("in/*.csv")).containsExactly("in/a.csv", "in/b.csv");
    assertThatThrownBy(() -> list("in/late.csv")).hasMessageContaining("does not exist");
  }

  @Test
  void aFolderAgreesWithAGlobInItAndKeepsItsOtherFiles() throws IOException {
    write("in/a.csv");
    list("in/*.csv");
    write("in/late.csv", "in/late.txt");
    assertThat(list("in")).containsExactly("in/a.csv", "in/late.txt");
  }

  @Test
  void halfOfACopyIsNotRead() throws IOException {
    write("in/part-aaaaaaaaaaaa-0-0.csv");
    list("in/*-0.csv");
    write("in/part-bbbbbbbbbbbb-0-0.csv", "in/part-bbbbbbbbbbbb-0-1.csv");
    assertThat(list("in/part-*-0.csv")).containsExactly("in/part-aaaaaaaaaaaa-0-0.csv");
    assertThatThrownBy(() -> list("in")).hasMessageContaining("a COPY changed");
  }

  @Test
  void norIfTwoEarlierUrlsHaveDividedItsFiles() throws IOException {
    write("in/part-aaaaaaaaaaaa-0-0.csv");
    list("in/*-0.csv");
    write("in/part-bbbbbbbbbbbb-0-0.csv", "in/part-bbbbbbbbbbbb-0-1.csv");
    list("in/*-1.csv");
    assertThatThrownBy(() -> list("in")).hasMessageContaining("a COPY changed");
  }

  @Test
  void whatAFolderPassesOverCanBeNamedBeforeAndAfterIt() throws IOException {
    write("in/a.csv", "in/_early/b.csv", "in/_late/b.csv");
    for (String when : List.of("early", "late")) {
      Files.createFile(folder.resolve("in/" + when + ".csv"));
      Files.createSymbolicLink(folder.resolve("in/loop-" + when), Path.of("."));
    }
    for (String when : List.of("early", "late")) {
      assertThat(list("in/_" + when)).hasSize(1);
      assertThat(list("in/" + when + ".csv")).hasSize(1);
      assertThat(list("in/loop-" + when)).hasSize(1);
      assertThat(list("in")).containsExactly("in/a.csv");
    }
  }

  private void write(String... paths) throws IOException {
    for (String path : paths) {
      Files.createDirectories(folder.resolve(path).getParent());
      Files.writeString(folder.resolve(path), "1");
    }
  }

  private List<String> list(String path) throws IOException {
    String root = "file://" + folder.toRealPath();
    Location location = new Location("lake", root, Map.of());
    return ExternalFileLister.list(
            location, List.of(root + "/" + path), pinned, ListingLimit.UNTIMED)
        .stream()
        .map(file -> file.url().substring(root.length() + 1))
        .toList();
  }
}
