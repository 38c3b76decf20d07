package io.stowage.catalog.auditrecord;

import java.time.Duration;
import java.util.List;

/**
 * How far the audit has been archived.
 *
 * @param dueThrough the rows after {@code archivedThrough} and up to this one should move now
 * @param expiredBefore by the catalog's clock, so that no coordinator's can end records early
 * @param recentBytes the size of the rows that the catalog holds
 * @param heldDays since 1970. Some of their rows may be newer than their dates, and have not
 *     expired.
 */
public record AuditStatus(
    long lastId,
    long archivedThrough,
    long dueThrough,
    long retentionMillis,
    long expiredBefore,
    long recentBytes,
    List<Long> heldDays) {
  /** Whether the rows that are dated on a day since 1970 may be dropped. */
  public boolean hasExpired(long day) {
    return day < firstKeptDay() && !heldDays.contains(day);
  }

  public long firstKeptDay() {
    return Math.floorDiv(expiredBefore, Duration.ofDays(1).toMillis());
  }
}
