package io.stowage.catalog.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.paging.PagedSortedMap;
import org.junit.jupiter.api.Test;

class ForgottenNamesTest {
  @Test
  void aNameThatHasLeftTheQueueMayStillHaveBeenUsed() {
    var names = new ForgottenNames(new PagedSortedMap());
    names.add("s.t", 100);
    assertThat(names.mayHaveBeenUsedAfter("s.never", 99)).isFalse();

    for (int i = 0; i < ForgottenNames.MOST_NAMES; i++) {
      names.add("other_" + i, 200);
    }

    assertThat(names.mayHaveBeenUsedAfter("s.t", 99)).isTrue();
    assertThat(names.mayHaveBeenUsedAfter("s.t", 100)).isFalse();
  }
}
