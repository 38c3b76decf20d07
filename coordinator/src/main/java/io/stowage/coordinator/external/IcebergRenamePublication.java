package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.catalog.job.Publication;
import io.stowage.iceberg.IcebergCommit;
import io.stowage.iceberg.IcebergTableName;
import io.stowage.iceberg.ProvisionalTable;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.Optional;

/**
 * Creates a {@link ProvisionalTable} and gives it its name. The catalog knows of it beforehand, so
 * the job cannot end without somebody having renamed or dropped it.
 *
 * <p>Only the first owner creates it, and then notes its id in a file. From then on every owner may
 * rename it. Whoever gives up deletes the commit's description before dropping the table, so that a
 * later owner knows why it is gone, and so does a first owner that was paused and creates it late.
 */
final class IcebergRenamePublication implements StartedPublication {
  private final Publication.IcebergRename rename;
  private final IcebergCommit commit;
  private final ProvisionalTable provisional;
  private final IcebergTableName name;
  private final ObjectStore store;
  private final Runnable requireOwner;

  IcebergRenamePublication(
      Publication.IcebergRename rename, Location location, String job, Runnable requireOwner) {
    this.rename = rename;
    this.commit = IcebergPublication.commitOf(rename.commit(), location, job);
    this.provisional = new ProvisionalTable(commit.name());
    this.name = new IcebergTableName(location, rename.table());
    this.store = ObjectStore.of(location);
    this.requireOwner = requireOwner;
  }

  /** The first try. */
  Outcome publish() {
    IcebergCommit.Outcome created = commit.tryCommit();
    if (created instanceof IcebergCommit.Outcome.Refused(StowageException error)) {
      // Nothing needs dropping, so the job can fail although the Iceberg catalog is down.
      store.delete(commit.description());
      IcebergPublication.deleteFiles(store, rename.url());
      return new Outcome.NotPublished(error);
    }
    try {
      if (created instanceof IcebergCommit.Outcome.Failure failure) {
        throw failure.error();
      }
      String id = provisional.name().findId().orElseThrow(this::dropped);
      store.publishUnderOwnName(idUrl(), store.prepare(idUrl(), id.getBytes(UTF_8)));
      requireOwner.run();
    } catch (RuntimeException e) {
      ConcurrentFileActions.cleanUp(this::dropIfGivenUp);
      throw e;
    }
    return settle();
  }

  private void dropIfGivenUp() {
    if (isGivenUp() && provisional.drop()) {
      store.delete(idUrl());
    }
  }

  @Override
  public Outcome settle() {
    if (notedId().isEmpty() || isGivenUp()) {
      return withdraw(Outcome.INTERRUPTED);
    }
    try {
      provisional.renameTo(name);
      return Outcome.PUBLISHED;
    } catch (StowageException e) {
      if (provisional.name().findId().isEmpty()) {
        return outcomeOnceGone();
      }
      Outcome outcome =
          withdraw(new Outcome.NotPublished(name.findId().isPresent() ? name.alreadyExists() : e));
      // Where publications are not recorded, another attempt of the job may have been first.
      return IcebergCommit.committedRows(name, commit.job()).isPresent()
          ? Outcome.PUBLISHED
          : outcome;
    }
  }

  /** A table whose id has not been noted has not been renamed, and now never will be. */
  private Outcome withdraw(Outcome notPublished) {
    requireOwner.run();
    store.delete(commit.description());
    if (!provisional.drop() && notedId().isPresent()) {
      return outcomeOnceGone();
    }
    requireOwner.run();
    IcebergPublication.deleteFiles(store, rename.url());
    ConcurrentFileActions.cleanUp(() -> store.delete(idUrl()));
    return notPublished;
  }

  private Outcome outcomeOnceGone() {
    Optional<String> id = name.findId();
    if (id.isPresent() && id.equals(notedId())) {
      return Outcome.PUBLISHED;
    }
    return isGivenUp() ? Outcome.INTERRUPTED : new Outcome.Unknowable(dropped());
  }

  private boolean isGivenUp() {
    return store.find(commit.description()).isEmpty();
  }

  private Optional<String> notedId() {
    if (!rename.tableId().isEmpty()) {
      return Optional.of(rename.tableId());
    }
    return store
        .find(idUrl())
        .map(
            found -> {
              try (ObjectReader reader = store.open(found)) {
                return new String(reader.read(0, Math.toIntExact(found.size())), UTF_8);
              }
            });
  }

  private String idUrl() {
    return commit.description() + ".id";
  }

  private StowageException dropped() {
    return name.error(SqlState.SERIALIZATION_FAILURE, "was dropped or replaced while the job ran");
  }

  @Override
  public void forget() {
    ConcurrentFileActions.cleanUp(() -> store.delete(commit.description()));
    ConcurrentFileActions.cleanUp(() -> provisional.dropAllOf(commit.job()));
    ConcurrentFileActions.cleanUp(() -> store.delete(idUrl()));
  }
}
