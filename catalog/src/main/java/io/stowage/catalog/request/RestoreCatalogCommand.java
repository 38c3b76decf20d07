package io.stowage.catalog.request;

import com.google.protobuf.ByteString;

/**
 * The steps by which a running cluster takes over the state of another. Each names the restore, so
 * that one which broke off can be begun again.
 */
public sealed interface RestoreCatalogCommand extends CatalogCommand<Boolean> {
  /**
   * Moves all numbering past the other cluster's, and has workers keep the files that arrive.
   * Rejected unless this cluster has never had a table, or has begun to restore the same source.
   */
  record BeginRestore(long restore, String source, long lastNumber, long lastObjectId, long lastJob)
      implements RestoreCatalogCommand {}

  /** A part of the image, whose files have their holders in this cluster. Parts count from 0. */
  record StageRestore(long restore, long part, ByteString bytes) implements RestoreCatalogCommand {}

  /** Adds all the image's users and objects in one step. */
  record FinishRestore(long restore) implements RestoreCatalogCommand {}
}
