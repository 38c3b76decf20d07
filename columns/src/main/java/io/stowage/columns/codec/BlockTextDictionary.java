package io.stowage.columns.codec;

import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.layout.KeyHash;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The dictionary encoding of a block's text column: its distinct values in order of appearance, and
 * each row's code.
 */
record BlockTextDictionary(TextVector values, LongVector codes) {
  private static final int MAX_VALUES = 4096;

  /** If nearly all of this many leading rows are distinct, dictionary encoding is given up. */
  private static final int TRIAL_ROWS = 256;

  /**
   * Builds a dictionary if each value occurs at least twice on average. The text must have no
   * NULLs.
   */
  static Optional<BlockTextDictionary> ifRepetitive(TextVector text) {
    int size = text.size();
    CodeAssigner assigner = new CodeAssigner(text, Math.min(size / 2, MAX_VALUES));
    long[] codes = new long[size];
    for (int row = 0; row < size; row++) {
      codes[row] = assigner.codeOf(row);
      boolean hopeless = row == TRIAL_ROWS && assigner.count > TRIAL_ROWS - TRIAL_ROWS / 16;
      if (hopeless || assigner.count == assigner.firstRows.length) {
        return Optional.empty();
      }
    }
    return Optional.of(
        new BlockTextDictionary(
            text.gather(assigner.firstRows, assigner.count), LongVector.of(codes)));
  }

  /**
   * Assigns codes to values with a hash table. Both the table and the memo hold a code plus one, so
   * that zero means empty.
   */
  private static final class CodeAssigner {
    private final TextVector text;
    private final int[] slots;
    private final int @Nullable [] memoByEntry;
    final int[] firstRows;
    int count;

    CodeAssigner(TextVector text, int limit) {
      this.text = text;
      slots = new int[Integer.highestOneBit(limit + 1) * 4];
      memoByEntry = text.entries().count() < text.size() ? new int[text.entries().count()] : null;
      firstRows = new int[limit + 1];
    }

    int codeOf(int row) {
      if (memoByEntry == null) {
        return lookUp(row) - 1;
      }
      int entry = text.entry(row);
      if (memoByEntry[entry] == 0) {
        memoByEntry[entry] = lookUp(row);
      }
      return memoByEntry[entry] - 1;
    }

    private int lookUp(int row) {
      byte[] bytes = text.bytes();
      int from = text.start(row);
      int to = text.end(row);
      int mask = slots.length - 1;
      int slot = (int) KeyHash.word(bytes, from, to) & mask;
      for (; slots[slot] != 0; slot = (slot + 1) & mask) {
        int first = firstRows[slots[slot] - 1];
        if (ValueComparators.equal(bytes, from, to, bytes, text.start(first), text.end(first))) {
          return slots[slot];
        }
      }
      firstRows[count++] = row;
      slots[slot] = count;
      return count;
    }
  }
}
