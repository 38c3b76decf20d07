package io.stowage.model.limit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class ListingLimitTest {
  @Test
  void onlyALongListingOfManyFilesIsRefused() {
    AtomicLong nanos = new AtomicLong();
    ListingLimit limit = new ListingLimit(nanos::get, "name fewer");
    limit.check("t", 450_000, 450_000);
    assertThatThrownBy(() -> limit.check("t", 500_001, 500_001)).hasMessageContaining("name fewer");
    nanos.set(Duration.ofSeconds(3).toNanos());
    limit.check("t", 10_000, 10_000);
    assertThatThrownBy(() -> limit.check("t", 150_000, 0))
        .hasMessageContaining("in 3 s; name fewer");
  }

  @Test
  void aSlowStoreIsRefusedButNotABusyMachine() {
    list(90_000, page -> page == 7 ? 20 : 400);
    assertThatThrownBy(() -> list(11_000, _ -> 400)).hasMessageContaining("in 3 s");
  }

  private static void list(int files, IntUnaryOperator millisOfPage) {
    AtomicLong nanos = new AtomicLong();
    ListingLimit limit = new ListingLimit(nanos::get, "name fewer");
    for (int seen = 1; seen <= files; seen++) {
      if (seen % 1000 == 1) {
        nanos.addAndGet(Duration.ofMillis(millisOfPage.applyAsInt(seen / 1000)).toNanos());
      }
      limit.check("t", seen, seen);
    }
  }
}
