package io.stowage.protocol.origin;

import java.time.Instant;

/**
 * Identifies one founding of a catalog. Backups include it, so a restored catalog has the same
 * origin as the one that was lost, whereas a catalog that was founded again on empty disks has a
 * different one.
 *
 * @param token drawn at random
 */
public record CatalogOrigin(long foundedAtMillis, String token) {
  public boolean precedes(CatalogOrigin other) {
    return foundedAtMillis <= other.foundedAtMillis && !equals(other);
  }

  @Override
  public String toString() {
    return "the catalog founded at " + Instant.ofEpochMilli(foundedAtMillis);
  }
}
