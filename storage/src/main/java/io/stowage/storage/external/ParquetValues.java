package io.stowage.storage.external;

import dev.hardwood.internal.reader.Page;
import org.jspecify.annotations.Nullable;

/** Consecutive values of a decoded page. */
record ParquetValues(Page page, int from, int count) {
  boolean isNull(int row) {
    return page.isNull(from + row);
  }

  /** The value of a row that is not NULL. Rows of one dictionary entry give the same array. */
  byte[] bytes(int row) {
    return ((Page.BinaryPage) page).get(from + row);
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
