package io.stowage.storage.format;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Describes a column chunk, which is one field's pages in one row group. The n-th page of every
 * field holds the same rows.
 */
public record ColumnChunkIndex(Optional<PageDescriptor> dictionary, List<PageDescriptor> pages) {
  public MinMaxStatistics bounds() {
    return pages.stream()
        .map(PageDescriptor::bounds)
        .reduce(MinMaxStatistics.EMPTY, MinMaxStatistics::plus);
  }

  /** Whether other readers of Parquet can decode every page. */
  boolean isStandard() {
    return pages.stream()
        .noneMatch(page -> page.encoding() == PageDescriptor.ValueEncoding.NUMERICS);
  }

  /** The position after the last page. */
  public long end() {
    return pages.getLast().body().end();
  }

  /** Every page in the order of the file, where the dictionary comes first. */
  public List<PageDescriptor> allPages() {
    return Stream.concat(dictionary.stream(), pages.stream()).toList();
  }
}
