package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ObjectStore;

/**
 * A publication that some coordinator has started. That one may be dead, or only paused between any
 * two instructions, or its requests may still be on their way.
 */
public interface StartedPublication {
  /** What became of a publication, for good. */
  sealed interface Outcome {
    Outcome PUBLISHED = new Published();

    /** For one that was undone without any failure being seen. */
    Outcome INTERRUPTED =
        new NotPublished(
            new StowageException(
                SqlState.IO_ERROR, "publishing was interrupted, and has been undone"));

    record Published() implements Outcome {}

    /** The earlier output is as it was. */
    record NotPublished(StowageException reason) implements Outcome {}

    /** Others have destroyed the evidence. */
    record Unknowable(StowageException reason) implements Outcome {}
  }

  /**
   * The publication that the catalog has recorded.
   *
   * @param job a text that all attempts of the job share
   * @param requireOwner throws if the job has been taken over or has ended
   * @param noteAppeared has the next {@code requireOwner} record {@link Publication#onceAppeared}
   */
  static StartedPublication of(
      Publication publication,
      Location location,
      String job,
      Runnable requireOwner,
      Runnable noteAppeared) {
    return switch (publication) {
      case Publication.SingleFile file -> new FilePublication(file, ObjectStore.of(location));
      case Publication.Folder folder ->
          new FolderPublication(folder, ObjectStore.of(location), job, requireOwner, noteAppeared);
      case Publication.IcebergSnapshot snapshot ->
          new IcebergPublication(snapshot, location, job, requireOwner);
      case Publication.IcebergRename rename ->
          new IcebergRenamePublication(rename, location, job, requireOwner);
    };
  }

  /**
   * Makes whatever was done for it before harmless, and then finishes or undoes it. It throws if
   * that cannot be done now, and may be repeated.
   */
  Outcome settle();

  /** Frees what only settling needed, once the job has ended. */
  default void forget() {}
}
