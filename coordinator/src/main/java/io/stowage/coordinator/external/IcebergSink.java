package io.stowage.coordinator.external;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.iceberg.IcebergWrite;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.Location;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.objectstore.ObjectStore;
import java.time.Duration;
import java.util.List;

/**
 * Publishes the files that an attempt has written to an Iceberg table: first in the store, where no
 * reader of the table looks for them yet, and then in one commit. They are deleted again only if it
 * is certain that no commit names them.
 */
public final class IcebergSink implements ExternalSink {
  private static final int MOST_TRIES = 20;
  private static final int MOST_TRIES_IN_DOUBT = 5;
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final IcebergWrite write;
  private final ExternalSource target;
  private final List<Integer> partitionColumns;
  private final String urlPrefix;
  private final boolean creates;
  private final ObjectStore store;

  /** {@code partitionColumns} are as in {@link ExternalOutput}. */
  public IcebergSink(
      IcebergWrite write, Location location, List<Integer> partitionColumns, boolean creates) {
    this.write = write;
    this.target =
        new ExternalSource(location.withoutCatalog(), ExternalFileFormat.PARQUET, write.columns());
    this.partitionColumns = partitionColumns;
    this.urlPrefix = write.urlPrefix();
    this.creates = creates;
    this.store = ObjectStore.of(location);
  }

  @Override
  public ExternalOutput outputOf(int task) {
    return new ExternalOutput(
        target, "%s%05d".formatted(urlPrefix, task), ".parquet", false, "", partitionColumns);
  }

  @Override
  public void commit(List<WrittenObject> files) {
    if (creates || !files.isEmpty()) {
      Uninterrupted.run(() -> publish(files));
    }
  }

  private void publish(List<WrittenObject> files) {
    boolean needed = false;
    try {
      ConcurrentFileActions.forEach(files, file -> store.publish(file.url(), file.token()));
      needed = true;
      needed = commitUntilKnown(files);
    } catch (CatalogUnreachableException e) {
      throw e;
    } catch (StowageException e) {
      needed = false;
      throw e;
    } finally {
      if (!needed) {
        ConcurrentFileActions.cleanUp(
            () -> ConcurrentFileActions.forEach(files, file -> store.delete(file.url())));
      }
    }
  }

  /** Returns whether the job's snapshot has these files, and not those of another attempt. */
  private boolean commitUntilKnown(List<WrittenObject> files) {
    int triesInDoubt = 0;
    for (int tries = 1; ; tries++) {
      IcebergWrite.Outcome outcome = write.tryCommit(files);
      if (!(outcome instanceof IcebergWrite.Outcome.Failure failure)) {
        return outcome instanceof IcebergWrite.Outcome.Committed;
      }
      // Once a commit may be on its way, no refusal of a later one shows that the job has failed.
      if (triesInDoubt > 0 || failure instanceof IcebergWrite.Outcome.Unknown) {
        if (++triesInDoubt >= MOST_TRIES_IN_DOUBT) {
          throw CatalogUnreachableException.ofIceberg(failure.error());
        }
      } else if (failure instanceof IcebergWrite.Outcome.Refused || tries >= MOST_TRIES) {
        throw failure.error();
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(tries));
    }
  }

  @Override
  public void discardPending() {
    ConcurrentFileActions.cleanUp(() -> store.discardPending(urlPrefix));
  }
}
