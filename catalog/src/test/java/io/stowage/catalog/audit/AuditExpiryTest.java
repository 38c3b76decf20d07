package io.stowage.catalog.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.auditrecord.AuditRecord;
import io.stowage.catalog.auditrecord.AuditStatus;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.WildClocks;
import io.stowage.model.access.UserIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AuditExpiryTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long KEPT = AuditLog.DEFAULT_RETENTION.toMillis();

  private AuditLog log = new AuditLog(AuditLog.Image.EMPTY);

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noDayEndsBeforeItsNewestRecordIsTrulyOldEnough(int seed) {
    var clocks = new WildClocks(seed);
    Map<Long, Long> trueTimeByDay = new HashMap<>();
    for (int step = 0; step < 200; step++) {
      CatalogTime now = clocks.next();
      append(now);
      trueTimeByDay.put(now.millis() / DAY, clocks.trueMillis());
      log = new AuditLog(log.image());

      AuditStatus status = log.image().status();
      trueTimeByDay.forEach(
          (day, written) ->
              assertThat(status.hasExpired(day) && written + KEPT > clocks.trueMillis()).isFalse());
    }

    append(CatalogTime.exactly(clocks.trueMillis() + 3000 * DAY));
    assertThat(trueTimeByDay.keySet()).allMatch(log.image().status()::hasExpired);
  }

  @Test
  void aRecordFromTheFutureHoldsNoOthersUp() {
    long now = 20_000 * DAY;
    append(new CatalogTime(now + 700 * DAY, now, now + 700 * DAY));
    append(CatalogTime.exactly(now));
    append(CatalogTime.exactly(now + KEPT + DAY));

    assertThat(log.image().status().dueThrough()).isEqualTo(2);
  }

  private void append(CatalogTime now) {
    var read = new AuditRecord.Access(AuditRecord.Action.READ, "t", "");
    log.append(
        new AuditRecord(0, now.millis(), UserIdentity.ADMIN, 0, 0, "", "", List.of(read)), now);
  }
}
