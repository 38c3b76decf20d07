package io.stowage.storage.write;

import io.stowage.columns.vector.Vector;
import io.stowage.storage.format.ParquetPhysicalType;
import java.util.Optional;

/** Builds the dictionary of one Parquet column chunk, for as long as that saves space. */
abstract sealed class DictionaryEncoder permits DoubleDictionaryEncoder, TextDictionaryEncoder {

  static final int MAX_ENTRIES = 1 << 14;

  /** If this many leading values are all distinct, dictionary encoding is given up. */
  private static final int TRIAL_ROWS = 256;

  private int kept;

  /**
   * Returns an encoder for the types that gain from a dictionary. Integers are packed as tightly
   * without one.
   */
  static Optional<DictionaryEncoder> of(ParquetPhysicalType physicalType) {
    return switch (physicalType) {
      case FLOAT, DOUBLE -> Optional.of(new DoubleDictionaryEncoder());
      case TEXT, UUID -> Optional.of(new TextDictionaryEncoder());
      case BOOLEAN, INT32, INT64, INT128 -> Optional.empty();
    };
  }

  /**
   * Finds the code of each value of a vector without NULLs. If that would not save space, it
   * returns false and keeps the entries as they were. No more pages may be tried after that.
   */
  final boolean tryEncode(Vector present, long[] codes) {
    int count = present.size();
    int trial = kept == 0 ? Math.min(count, TRIAL_ROWS) : 0;
    boolean pays =
        encode(present, 0, trial, codes)
            && (kept > 0 || size() < trial)
            && encode(present, trial, count, codes)
            && (kept > 0 || size() <= count - count / 8);
    kept = pays ? size() : kept;
    return pays;
  }

  /** The number of entries that pages use. */
  final int entries() {
    return kept;
  }

  /** The entries that pages use, in the order of their codes. */
  abstract Vector values();

  /**
   * Returns the values of the page just encoded, in a form whose minimum and maximum are quick to
   * find.
   */
  abstract Vector reduce(Vector present, long[] codes);

  /** Encodes the rows from {@code from} up to {@code to}; false if the dictionary is full. */
  abstract boolean encode(Vector present, int from, int to, long[] codes);

  /** The number of entries, including those of a page that was given up. */
  abstract int size();

  abstract long retainedBytes();
}
