package io.stowage.storage.write;

import io.stowage.columns.codec.TextDictionary;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;

/**
 * A dictionary encoder for text. Rows that are already dictionary-encoded are looked up once per
 * entry, not once per row.
 */
final class TextDictionaryEncoder extends DictionaryEncoder {
  private static final int MAX_BYTES = 1 << 18;

  private final TextDictionary dictionary = new TextDictionary(MAX_ENTRIES, MAX_BYTES);
  private int[] pageCodes = new int[0];

  @Override
  boolean encode(Vector present, int from, int to, long[] codes) {
    if (pageCodes.length < present.size()) {
      pageCodes = new int[present.size()];
    }
    int end = dictionary.encode((TextVector) present, from, to, pageCodes, from);
    for (int row = from; row < end; row++) {
      codes[row] = pageCodes[row];
    }
    return end == to;
  }

  @Override
  int size() {
    return dictionary.size();
  }

  @Override
  TextVector values() {
    return dictionary.entries(entries());
  }

  @Override
  Vector reduce(Vector present, long[] codes) {
    return TextDictionary.usedEntries(
        new TextVector(values().entries(), pageCodes, null, present.size()));
  }

  @Override
  long retainedBytes() {
    return dictionary.retainedBytes() + (long) Integer.BYTES * pageCodes.length;
  }
}
