package io.stowage.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentConversionsTest {
  @Test
  void valuesThatShareAPlaceNeverGetEachOthersResult() {
    RecentConversions<Integer, String> recent = RecentConversions.byEquality(String::valueOf);

    assertThat(IntStream.range(0, 50_000).parallel().map(i -> i * 64 % 4096).boxed())
        .allMatch(value -> recent.of(value).equals(value.toString()));
  }

  @Test
  void byIdentityTellsEqualValuesApart() {
    RecentConversions<Tag, Tag> recent = RecentConversions.byIdentity(tag -> tag);

    assertThat(IntStream.range(0, 2000).mapToObj(_ -> new Tag(7)))
        .allSatisfy(tag -> assertThat(recent.of(tag)).isSameAs(tag));
  }

  private record Tag(int number) {}
}
