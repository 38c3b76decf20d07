package io.stowage.coordinator.delivery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.BitSet;
import java.util.Optional;

/**
 * Finds the rows that a client already has among those of another run of its query. Of equal rows
 * the first ones count as sent, so the rest of an ordered result goes on in order.
 *
 * <pre>
 *   sent         b a b
 *   second run   a b c b a b
 *   positions    0 1   3        so c, a and b remain
 * </pre>
 */
final class SentRowMatcher {
  private SentRowMatcher() {}

  /**
   * Empty unless {@code result} has every row of {@code sent}, as often.
   *
   * @param rowsPerPass about how many different fingerprints may be in memory at a time
   */
  static Optional<BitSet> positionsOf(
      RowFingerprintLog sent, RowFingerprintLog result, int rowsPerPass) {
    BitSet positions = new BitSet();
    int passes = Math.ceilDiv(sent.size(), rowsPerPass);
    for (int pass = 0; pass < passes; pass++) {
      RowSizeAndCancellationGuard.checkCancelled();
      Multiset<RowFingerprint> unmatched = HashMultiset.create();
      for (var rows = sent.iterator(); rows.hasNext(); ) {
        RowFingerprint row = rows.next();
        if (Math.floorMod(row.hash(), passes) == pass) {
          unmatched.add(row);
        }
      }
      var rows = result.iterator();
      for (int position = 0; !unmatched.isEmpty(); position++) {
        if (!rows.hasNext()) {
          return Optional.empty();
        }
        RowFingerprint row = rows.next();
        if (Math.floorMod(row.hash(), passes) == pass && unmatched.remove(row)) {
          positions.set(position);
        }
      }
    }
    return Optional.of(positions);
  }
}
