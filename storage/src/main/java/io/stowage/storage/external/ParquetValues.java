package io.stowage.storage.external;

import dev.hardwood.internal.reader.Page;
import org.jspecify.annotations.Nullable;

/** Consecutive values of a decoded page. */
record ParquetValues(Page page, int from, int count) {
  boolean isNull(int row) {
    return page.isNull(from + row);
  }

  /** The value of a row that is not NULL. That of a dictionary is copied by each call. */
  byte[] bytes(int row) {
    return ((Page.BinaryPage) page).get(from + row);
  }

  /** The length of {@link #bytes}, or zero for NULL. */
  int length(int row) {
    if (isNull(row)) {
      return 0;
    }
    if (page instanceof Page.DictionaryByteArrayPage coded) {
      int[] offsets = coded.dictionary().entryOffsets();
      return offsets[code(row) + 1] - offsets[code(row)];
    }
    return bytes(row).length;
  }

  /** A number that the rows of one dictionary entry share, and -1 for NULL. */
  int code(int row) {
    if (isNull(row)) {
      return -1;
    }
    return page instanceof Page.DictionaryByteArrayPage coded
        ? coded.dictIndices()[from + row]
        : row;
  }

  boolean @Nullable [] nulls() {
    boolean[] nulls = null;
    for (int row = 0; row < count && !page.allPresent(); row++) {
      if (isNull(row)) {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[row] = true;
      }
    }
    return nulls;
  }
}
