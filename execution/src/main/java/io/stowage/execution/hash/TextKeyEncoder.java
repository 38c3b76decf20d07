package io.stowage.execution.hash;

import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a text key as one lane of ids from a {@link StringInternTable}. For dictionary-encoded
 * input, each dictionary entry is looked up only once, however many rows and batches use it.
 */
final class TextKeyEncoder implements KeyColumnEncoder {
  private static final int LARGEST_DICTIONARY = 1 << 20;
  private static final int UNKNOWN = 0;

  /** A batch with fewer rows than this does not replace the cached dictionary. */
  private static final int FEWEST_ROWS = 64;

  private final StringInternTable table;
  private final boolean insertsNewKeys;
  private @Nullable TextEntryBuffer dictionary;

  /** The ids of the dictionary's entries. Empty until the dictionary has proved to repeat. */
  private int[] known = new int[0];

  TextKeyEncoder(StringInternTable table, boolean insertsNewKeys) {
    this.table = table;
    this.insertsNewKeys = insertsNewKeys;
  }

  @Override
  public void encode(Vector keys, List<long[]> lanes) {
    TextVector text = (TextVector) keys;
    int[] codes = text.codes();
    lanes.add(codes != null && cachesDictionary(text) ? idsByCode(text, codes) : idsByRow(text));
  }

  private boolean cachesDictionary(TextVector text) {
    int entries = text.entries().count();
    boolean again = text.entries().equals(dictionary);
    if (!again) {
      if (text.size() < FEWEST_ROWS) {
        return false;
      }
      dictionary = text.entries();
      known = new int[0];
    }
    if (known.length == 0
        && entries <= LARGEST_DICTIONARY
        && (again || entries <= text.size() / 2)) {
      known = new int[entries];
    }
    return known.length > 0;
  }

  private long[] idsByCode(TextVector text, int[] codes) {
    boolean[] nulls = text.nulls();
    long[] ids = new long[text.size()];
    for (int row = 0; row < ids.length; row++) {
      if (nulls == null || !nulls[row]) {
        int id = known[codes[row]];
        if (id == UNKNOWN) {
          id = idOf(text, row, StringInternTable.hash(text, row));
          known[codes[row]] = id;
        }
        ids[row] = id;
      }
    }
    return ids;
  }

  private long[] idsByRow(TextVector text) {
    long[] ids = new long[text.size()];
    int[] hashes = new int[Math.min(ids.length, LinearProbingIndex.STRIDE)];
    int[] guesses = new int[hashes.length];
    for (int from = 0; from < ids.length; from += hashes.length) {
      int rows = Math.min(hashes.length, ids.length - from);
      for (int i = 0; i < rows; i++) {
        hashes[i] = StringInternTable.hash(text, from + i);
      }
      table.guess(hashes, rows, guesses);
      for (int i = 0, row = from; i < rows; i++, row++) {
        if (!text.isNull(row)) {
          ids[row] = table.isAt(guesses[i], text, row) ? guesses[i] : idOf(text, row, hashes[i]);
        }
      }
    }
    return ids;
  }

  private int idOf(TextVector text, int row, int hash) {
    return insertsNewKeys ? table.insert(text, row, hash) : table.find(text, row, hash);
  }

  @Override
  public Vector decode(Iterator<long[]> lanes, int rows) {
    long[] ids = HashKeyEncoder.values(lanes.next(), rows);
    int[] codes = new int[rows];
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      codes[row] = (int) ids[row];
      nulls[row] = ids[row] == StringInternTable.NULL;
    }
    return new TextVector(table.entries(), codes, NullMasks.ifAny(nulls, rows), rows);
  }

  @Override
  public KeyColumnEncoder reader() {
    return new TextKeyEncoder(table, false);
  }

  /**
   * Keeps the strings while a dictionary's ids are cached, because the next rows will use them
   * again.
   */
  @Override
  public void clear() {
    if (known.length == 0) {
      table.clear();
    }
  }

  @Override
  public long bytes() {
    return table.bytes() + (long) Integer.BYTES * known.length;
  }

  @Override
  public long growthBytes() {
    return table.growthBytes();
  }
}
