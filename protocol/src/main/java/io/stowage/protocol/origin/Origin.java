package io.stowage.protocol.origin;

import java.time.Instant;

/**
 * One founding of a catalog. Backups carry it, so a restored catalog has the origin of the one that
 * was lost, and a catalog that was founded again on empty disks has another.
 *
 * @param token drawn at random
 */
public record Origin(long foundedAtMillis, String token) {
  public boolean precedes(Origin other) {
    return foundedAtMillis <= other.foundedAtMillis && !equals(other);
  }

  @Override
  public String toString() {
    return "the catalog founded at " + Instant.ofEpochMilli(foundedAtMillis);
  }
}
