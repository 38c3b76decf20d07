package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.iceberg.IcebergCommit;
import io.stowage.iceberg.IcebergTableName;
import io.stowage.iceberg.ProvisionalTable;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.Optional;

/** Gives a {@link ProvisionalTable} its name, which every owner of the job may try. */
final class IcebergRenamePublication implements StartedPublication {
  private final Publication.IcebergRename rename;
  private final ProvisionalTable provisional;
  private final IcebergTableName name;
  private final ObjectStore store;
  private final String job;
  private final Runnable requireOwner;

  IcebergRenamePublication(
      Publication.IcebergRename rename, Location location, String job, Runnable requireOwner) {
    this.rename = rename;
    this.provisional =
        new ProvisionalTable(new IcebergTableName(location, rename.commit().table()));
    this.name = new IcebergTableName(location, rename.table());
    this.store = ObjectStore.of(location);
    this.job = job;
    this.requireOwner = requireOwner;
  }

  @Override
  public Outcome settle() {
    try {
      provisional.renameTo(name);
      return Outcome.PUBLISHED;
    } catch (StowageException e) {
      if (provisional.name().findId().isEmpty()) {
        return outcomeOnceGone();
      }
      Outcome outcome = withdraw(name.findId().isPresent() ? name.alreadyExists() : e);
      // Where publications are not recorded, another attempt of the job may have been first.
      return IcebergCommit.committedRows(name, job).isPresent() ? Outcome.PUBLISHED : outcome;
    }
  }

  /** The description goes first, so that a later owner knows why the table is gone. */
  private Outcome withdraw(StowageException reason) {
    requireOwner.run();
    store.delete(rename.commit().description());
    if (!provisional.drop()) {
      return outcomeOnceGone();
    }
    IcebergPublication.deleteFiles(store, rename.url());
    return new Outcome.NotPublished(reason);
  }

  private Outcome outcomeOnceGone() {
    if (name.findId().equals(Optional.of(rename.tableId()))) {
      return Outcome.PUBLISHED;
    }
    return store.find(rename.commit().description()).isEmpty()
        ? Outcome.INTERRUPTED
        : new Outcome.Unknowable(
            name.error(
                SqlState.SERIALIZATION_FAILURE, "was dropped or replaced while the job ran"));
  }

  @Override
  public void forget() {
    ConcurrentFileActions.cleanUp(() -> provisional.dropAllOf(job));
    ConcurrentFileActions.cleanUp(() -> store.delete(rename.commit().description()));
  }
}
