package io.stowage.coordinator.delivery;

import com.google.common.hash.Hashing;
import java.util.zip.CRC32C;

/** Two independent hashes of one encoded row. */
record RowFingerprint(long hash, int check) {
  static final int BYTES = Long.BYTES + Integer.BYTES;

  static RowFingerprint of(byte[] bytes, int from, int length) {
    var check = new CRC32C();
    check.update(bytes, from, length);
    return new RowFingerprint(
        Hashing.farmHashFingerprint64().hashBytes(bytes, from, length).asLong(),
        (int) check.getValue());
  }
}
