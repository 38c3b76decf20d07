package io.stowage.coordinator.external;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.job.Publication;
import io.stowage.iceberg.IcebergCommit;
import io.stowage.iceberg.IcebergTableName;
import io.stowage.iceberg.TableRegistration;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A commit that is on its way to an Iceberg catalog cannot be called back. So it is never undone:
 * every owner of the job makes the same commit, which takes effect once. Its files are deleted only
 * when it is certain that no commit names them, or ever will.
 */
final class IcebergPublication implements StartedPublication {
  private static final int MOST_TRIES = 20;
  private static final int MOST_TOKENS = 3;
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final IcebergCommit commit;
  private final ObjectStore store;
  private final Runnable requireOwner;

  IcebergPublication(
      Publication.IcebergSnapshot recorded, Location location, String job, Runnable requireOwner) {
    this.store = ObjectStore.of(location);
    this.requireOwner = requireOwner;
    this.commit = commitOf(recorded, location, job);
  }

  static IcebergCommit commitOf(
      Publication.IcebergSnapshot recorded, Location location, String job) {
    return new IcebergCommit(
        new IcebergTableName(location, recorded.table()),
        job,
        recorded.url(),
        recorded.tableId(),
        recorded.baseSnapshot(),
        recorded.description());
  }

  /** The first tries, before which no commit can be on its way. It throws once one may be. */
  Outcome publish() {
    for (int tries = 1, tokens = 0; ; tries++) {
      IcebergCommit.Outcome outcome = commit.tryCommit();
      if (!(outcome instanceof IcebergCommit.Outcome.Failure failure)) {
        return published(outcome, true);
      }
      if (failure instanceof IcebergCommit.Outcome.Unknown) {
        throw failure.error();
      }
      boolean mayPass =
          failure instanceof IcebergCommit.Outcome.LostRace
              || (failure instanceof IcebergCommit.Outcome.TokenRefused && ++tokens < MOST_TOKENS);
      if (!mayPass || tries >= MOST_TRIES) {
        return withdraw(failure.error());
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(tries));
      requireOwner.run();
    }
  }

  @Override
  public Outcome settle() {
    IcebergCommit.Renaming renaming = commit.findRenaming();
    if (renaming == IcebergCommit.Renaming.FOUND) {
      return Outcome.PUBLISHED;
    }
    IcebergCommit.Outcome outcome = commit.commitOrCallOff();
    return switch (outcome) {
      case IcebergCommit.Outcome.Committed _, IcebergCommit.Outcome.CommittedByAnother _ ->
          published(
              outcome,
              renaming == IcebergCommit.Renaming.NONE
                  && commit.findRenaming() == IcebergCommit.Renaming.NONE);
      case IcebergCommit.Outcome.Impossible(StowageException error) -> withdraw(error);
      case IcebergCommit.Outcome.Barred(StowageException error) -> {
        deleteDescription();
        yield new Outcome.NotPublished(error);
      }
      case IcebergCommit.Outcome.Forgotten(StowageException error) -> new Outcome.Unknowable(error);
      case IcebergCommit.Outcome.NotRegistered(StowageException error) ->
          new Outcome.Unknowable(error);
      case IcebergCommit.Outcome.Failure failure -> throw failure.error();
    };
  }

  /** A table that was registered twice, and renamed in between, still needs the registered file. */
  private Outcome published(IcebergCommit.Outcome outcome, boolean isOnlyTable) {
    if (outcome instanceof IcebergCommit.Outcome.CommittedByAnother) {
      deleteFiles(store, commit.filePrefix());
    }
    if (isOnlyTable) {
      ConcurrentFileActions.cleanUp(commit::refuseLateRequests);
    }
    return Outcome.PUBLISHED;
  }

  /** If the job is still ours once the description is gone, no later owner can make the commit. */
  private void deleteDescription() {
    requireOwner.run();
    store.delete(commit.description());
    requireOwner.run();
  }

  private Outcome withdraw(StowageException reason) {
    deleteDescription();
    TableRegistration.of(commit.name(), commit.description()).ifPresent(TableRegistration::delete);
    deleteFiles(store, commit.filePrefix());
    return new Outcome.NotPublished(reason);
  }

  static void deleteFiles(ObjectStore store, String prefix) {
    ConcurrentFileActions.cleanUp(
        () -> {
          List<String> urls = new ArrayList<>();
          store.list(prefix, file -> urls.add(file.url()));
          ConcurrentFileActions.forEach(urls, store::delete);
        });
  }

  @Override
  public void forget() {
    ConcurrentFileActions.cleanUp(() -> store.delete(commit.description()));
  }
}
