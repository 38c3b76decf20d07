package io.stowage.catalog.request;

import io.stowage.model.table.FileId;
import java.util.List;

/**
 * A request to the catalog, whose reply is an {@code R}. Every request is idempotent: it may be
 * sent again, or arrive late, without harm.
 */
public sealed interface CatalogRequest<R> permits CatalogCommand, CatalogRead {
  /**
   * The files that this request says are on a worker's disk, whether or not the catalog knows them.
   */
  default List<FileId> storedFiles() {
    return List.of();
  }
}
