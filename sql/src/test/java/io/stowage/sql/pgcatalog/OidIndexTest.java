package io.stowage.sql.pgcatalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OidIndexTest {
  /** Among so many names, some dozens of pairs have the same hash. */
  private static final List<String> NAMES =
      IntStream.range(0, 400_000).mapToObj(i -> "t" + i).toList();

  @Test
  void namesWithTheSameHashGetDifferentOidsInWhateverOrderTheyAreListed() {
    OidIndex<String> index = indexOf(NAMES);
    OidIndex<String> reversed = indexOf(NAMES.reversed());
    assertThat(
            NAMES.stream()
                .filter(name -> indexOf(List.of(name)).oidOf(name) != index.oidOf(name))
                .count())
        .isBetween(1L, 100L);
    assertThat(NAMES)
        .allMatch(name -> index.withOid(reversed.oidOf(name)).equals(Optional.of(name)));
  }

  private static OidIndex<String> indexOf(List<String> names) {
    return new OidIndex<>("relation", names.stream(), name -> name, Map.of());
  }
}
