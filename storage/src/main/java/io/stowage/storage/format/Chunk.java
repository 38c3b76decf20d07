package io.stowage.storage.format;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Describes a column chunk, which is one field's pages in one row group. The n-th page of every
 * field holds the same rows.
 */
public record Chunk(Optional<Page> dictionary, List<Page> pages) {
  public Bounds bounds() {
    return pages.stream().map(Page::bounds).reduce(Bounds.EMPTY, Bounds::plus);
  }

  /** The position after the last page. */
  public long end() {
    return pages.getLast().body().end();
  }

  /** Every page in the order of the file, where the dictionary comes first. */
  public List<Page> allPages() {
    return Stream.concat(dictionary.stream(), pages.stream()).toList();
  }
}
