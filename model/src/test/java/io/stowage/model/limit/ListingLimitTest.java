package io.stowage.model.limit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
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
}
