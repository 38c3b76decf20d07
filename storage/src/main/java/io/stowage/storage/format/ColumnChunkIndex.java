package io.stowage.storage.format;

import java.util.List;
import java.util.Optional;

/**
 * Describes a column chunk of a Parquet file, which is one field's pages in one row group. The n-th
 * page of every field holds the same rows.
 */
public record ColumnChunkIndex(Optional<PageDescriptor> dictionary, List<PageDescriptor> pages) {
  /** The position after the last page. */
  public long end() {
    return pages.getLast().body().end();
  }
}
