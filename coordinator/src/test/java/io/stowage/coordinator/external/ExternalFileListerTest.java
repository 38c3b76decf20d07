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
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lists folders as for a ledger, for which no files are no error. */
class ExternalFileListerTest {
  @TempDir Path folder;

  @Test
  void aNameThatIsNotTextIsRefusedIfItMayBeMeant() throws Exception {
    write("in/a.csv", "in/leeds/a.csv");
    String latin = "d=$(printf 'm\\374nchen'); mkdir $d; echo 1 > $d/a.csv";
    ProcessBuilder shell = new ProcessBuilder().directory(folder.resolve("in").toFile());
    assertThat(shell.command("sh", "-c", latin).start().waitFor()).isZero();
    for (String url : List.of("in", "in/*", "in/*/a.csv", "in/**/*.csv")) {
      assertThatThrownBy(() -> list(url)).as(url).hasMessageContaining("nchen is not in UTF-8");
    }
    assertThat(list("in/*.csv")).containsExactly("in/a.csv");
    assertThat(list("in/leeds")).hasSize(1);
  }

  @Test
  void filesThatGoDuringTheListingHideNoOther() throws IOException {
    List<String> old = List.of("in/a.csv", "in/b.csv", "in/c.csv");
    write(old.toArray(String[]::new));
    write("in/new.csv");
    // The listing looks at the clock for each file.
    int[] looks = {0};
    LongSupplier deleting =
        () -> {
          if (++looks[0] == 2) {
            old.forEach(name -> assertThat(folder.resolve(name).toFile().delete()).isTrue());
          }
          return 0;
        };
    assertThat(list("in", deleting)).contains("in/new.csv").hasSizeLessThan(3);
  }

  @Test
  void anErrorIsNoEmptyFolder() throws IOException {
    assertThat(list("missing")).isEmpty();
    link("in", "unmounted");
    assertThatThrownBy(() -> list("in")).hasMessageContaining("does not exist");
  }

  @Test
  void aFileIsListedOnceWhateverLinksLeadToIt() throws IOException {
    write("in/2027/04.csv", "elsewhere/05.csv");
    link("in/0-latest.csv", "2027/04.csv");
    link("in/current", "2027");
    link("in/05.csv", "../elsewhere/05.csv");
    link("inbox", "in");
    assertThat(list("in")).containsExactly("in/05.csv", "in/2027/04.csv");
    assertThat(list("inbox")).containsExactly("inbox/05.csv", "inbox/2027/04.csv");
    assertThat(list("in/*.csv")).containsExactly("in/0-latest.csv", "in/05.csv");
    link("in/last.csv", "05.csv");
    assertThatThrownBy(() -> list("in")).hasMessageContaining("are one file");
  }

  @Test
  void aLinkDoesNotHideWhatItsTargetIsAPartOf() throws IOException {
    Map<String, String> markers =
        Map.of(
            "_delta_log/0.json", "Delta",
            "metadata/v1.metadata.json", "Iceberg",
            "_temporary/0/a", "has not finished");
    for (Map.Entry<String, String> marker : markers.entrySet()) {
      String table = "t" + marker.getKey().length();
      write(
          table + "/day=1/a.parquet", table + "/" + marker.getKey(), "of-" + table + "/b.parquet");
      link("of-" + table + "/today", "../" + table + "/day=1");
      link(table + ".parquet", table + "/day=1/a.parquet");
      for (String url : List.of("of-%s", "of-%s/today", "of-%s/*/*.parquet", "%s.parquet")) {
        assertThatThrownBy(() -> list(url.formatted(table)))
            .as(url)
            .hasMessageContaining(marker.getValue());
      }
      assertThat(list("of-" + table + "/*.parquet")).hasSize(1);
    }
  }

  private void link(String name, String target) throws IOException {
    Files.createSymbolicLink(folder.resolve(name), Path.of(target));
  }

  private void write(String... paths) throws IOException {
    for (String path : paths) {
      Files.createDirectories(folder.resolve(path).getParent());
      Files.writeString(folder.resolve(path), "1");
    }
  }

  private List<String> list(String path) throws IOException {
    return list(path, ListingLimit.UNTIMED);
  }

  private List<String> list(String path, LongSupplier nanos) throws IOException {
    String root = "file://" + folder.toRealPath();
    Location location = new Location("lake", root, Map.of());
    return ExternalFileLister.listIfAny(location, root + "/" + path, PinnedFiles.watched(), nanos)
        .stream()
        .map(file -> file.url().substring(root.length() + 1))
        .toList();
  }
}
