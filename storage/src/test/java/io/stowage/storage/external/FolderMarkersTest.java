package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class FolderMarkersTest {
  @Test
  void aListingThatOverlappedACopyIsRepeated() {
    List<String> whole =
        List.of("/out/part-aaaaaaaaaaaa-00000-0000.csv", "/out/part-aaaaaaaaaaaa-00001-0000.csv");
    Iterator<List<String>> listings = List.of(whole.subList(0, 1), whole, whole).iterator();
    assertThat(FolderMarkers.listWhole(listings::next, path -> path, _ -> {})).isEqualTo(whole);
  }
}
