package io.stowage.catalog.request;

import com.google.protobuf.ByteString;
import java.util.Optional;

/**
 * The steps by which a running cluster takes over the state of another. Each names the restore, so
 * that one which broke off can be begun again.
 */
public sealed interface RestoreCatalogCommand extends CatalogCommand<Boolean> {
  /**
   * Moves all numbering past the other cluster's, and has workers keep the files that arrive.
   * Rejected unless this cluster has never had a table, or has begun to restore the same source.
   *
   * @param origin the other cluster's token. Until something is created here, any backup of that
   *     cluster may take the place of one whose restore broke off.
   */
  record BeginRestore(
      long restore,
      String source,
      long lastNumber,
      long lastObjectId,
      long lastJob,
      Optional<String> origin)
      implements RestoreCatalogCommand {}

  /** A part of the image, whose files have their holders in this cluster. Parts count from 0. */
  record StageRestore(long restore, long part, ByteString bytes) implements RestoreCatalogCommand {}

  /**
   * Adds all the image's users and objects in one step.
   *
   * @param url the backup's folder, which an erasure must name
   * @param latestBackup of that folder, after which this cluster may add its own
   */
  record FinishRestore(long restore, Optional<String> url, Optional<String> latestBackup)
      implements RestoreCatalogCommand {}
}
