package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.iceberg.IcebergCommit;
import io.stowage.iceberg.IcebergWrite;
import io.stowage.iceberg.ProvisionalTable;
import io.stowage.iceberg.TableRegistration;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.Location;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.type.ScaleRange;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The files that an attempt writes to an Iceberg table. They first appear in the store, where no
 * reader of the table looks for them yet, and are then committed.
 */
public final class IcebergSink implements ExternalSink {
  private final List<Integer> partitionColumns;
  private final String urlPrefix;
  private final String job;
  private final ObjectStore store;
  private final Optional<ProvisionalTable> provisional;

  /** A cancelled job does not wait for its preparation, but abandoning that must. */
  private final ReentrantLock preparing = new ReentrantLock();

  private volatile IcebergWrite write;
  private Optional<Publication> prepared = Optional.empty();

  /** {@code partitionColumns} are as in {@link ExternalOutput}. */
  public IcebergSink(IcebergWrite write, List<Integer> partitionColumns, String job) {
    Location location = write.name().location();
    this.write = write;
    this.partitionColumns = partitionColumns;
    this.urlPrefix = write.urlPrefix();
    this.job = job;
    this.store = ObjectStore.of(location);
    this.provisional = ProvisionalTable.beside(write.name(), job).filter(_ -> write.creates());
  }

  @Override
  public List<Integer> fieldsWithoutScale() {
    return write.fieldsWithoutScale();
  }

  @Override
  public void chooseScales(Map<Integer, ScaleRange> measured) {
    write = CancellableIo.call(() -> write.withScales(measured));
  }

  @Override
  public ExternalOutput outputOf(int task) {
    var target =
        new ExternalSource(
            write.name().location().withoutCatalog(), ExternalFileFormat.PARQUET, write.columns());
    return new ExternalOutput(
        target, "%s%05d".formatted(urlPrefix, task), ".parquet", false, "", partitionColumns);
  }

  @Override
  public Optional<Publication> prepare(List<WrittenObject> files) {
    preparing.lock();
    try {
      if (write.creates() || !files.isEmpty()) {
        ConcurrentFileActions.forEach(
            files, file -> store.publishUnderOwnName(file.url(), file.token()));
        prepared = Optional.of(publicationOf(files));
      }
      return prepared;
    } finally {
      preparing.unlock();
    }
  }

  private Publication publicationOf(List<WrittenObject> files) {
    IcebergCommit commit =
        write.describe(files, job, provisional.map(ProvisionalTable::name).orElse(write.name()));
    var snapshot =
        new Publication.IcebergSnapshot(
            write.name().location().name(),
            urlPrefix,
            files.stream().mapToLong(WrittenObject::rows).sum(),
            commit.name().path(),
            commit.tableId(),
            commit.baseSnapshot(),
            commit.description());
    return provisional.isEmpty()
        ? snapshot
        : new Publication.IcebergRename(snapshot, write.name().path(), "");
  }

  @Override
  public StartedPublication.Outcome publish(Runnable requireOwner, Runnable noteAppeared) {
    Publication publication = prepared.orElseThrow();
    Location location = write.name().location();
    return publication instanceof Publication.IcebergRename rename
        ? new IcebergRenamePublication(rename, location, job, requireOwner).publish()
        : new IcebergPublication(
                (Publication.IcebergSnapshot) publication, location, job, requireOwner)
            .publish();
  }

  @Override
  public void abandon() {
    preparing.lock();
    try {
      ConcurrentFileActions.cleanUp(() -> store.delete(write.descriptionUrl()));
      ConcurrentFileActions.cleanUp(
          () ->
              TableRegistration.of(write.name(), write.descriptionUrl())
                  .ifPresent(TableRegistration::delete));
      IcebergPublication.deleteFiles(store, urlPrefix);
    } finally {
      preparing.unlock();
    }
  }

  @Override
  public void discardPending() {
    ConcurrentFileActions.cleanUp(() -> store.discardPending(urlPrefix));
  }
}
