package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.iceberg.IcebergCommit;
import io.stowage.iceberg.IcebergWrite;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.Location;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;

/**
 * The files that an attempt writes to an Iceberg table. They first appear in the store, where no
 * reader of the table looks for them yet, and are then committed.
 */
public final class IcebergSink implements ExternalSink {
  private final IcebergWrite write;
  private final ExternalSource target;
  private final List<Integer> partitionColumns;
  private final String urlPrefix;
  private final String job;
  private final ObjectStore store;
  private Optional<IcebergCommit> commit = Optional.empty();

  /** {@code partitionColumns} are as in {@link ExternalOutput}. */
  public IcebergSink(IcebergWrite write, List<Integer> partitionColumns, String job) {
    Location location = write.name().location();
    this.write = write;
    this.target =
        new ExternalSource(location.withoutCatalog(), ExternalFileFormat.PARQUET, write.columns());
    this.partitionColumns = partitionColumns;
    this.urlPrefix = write.urlPrefix();
    this.job = job;
    this.store = ObjectStore.of(location);
  }

  @Override
  public ExternalOutput outputOf(int task) {
    return new ExternalOutput(
        target, "%s%05d".formatted(urlPrefix, task), ".parquet", false, "", partitionColumns);
  }

  @Override
  public Optional<Publication> prepare(List<WrittenObject> files) {
    if (write.creates() || !files.isEmpty()) {
      ConcurrentFileActions.forEach(files, file -> store.publish(file.url(), file.token()));
      commit = Optional.of(write.describe(files, job));
    }
    return commit.map(
        it ->
            new Publication.IcebergSnapshot(
                target.location().name(),
                urlPrefix,
                files.stream().mapToLong(WrittenObject::rows).sum(),
                it.name().path(),
                it.tableId(),
                it.baseSnapshot(),
                it.description()));
  }

  @Override
  public StartedPublication.Outcome publish(Runnable requireOwner) {
    return new IcebergPublication(commit.orElseThrow(), requireOwner).publish();
  }

  @Override
  public void abandon() {
    ConcurrentFileActions.cleanUp(() -> store.delete(write.descriptionUrl()));
    IcebergPublication.deleteFiles(store, urlPrefix);
  }

  @Override
  public void discardPending() {
    ConcurrentFileActions.cleanUp(() -> store.discardPending(urlPrefix));
  }
}
