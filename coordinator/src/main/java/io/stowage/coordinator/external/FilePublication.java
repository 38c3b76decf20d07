package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.objectstore.ObjectStore;

/**
 * One file appears in one step, which its token allows only once. So every owner of the job tries
 * to publish the same token.
 *
 * <p>Others may take the file away as soon as it has appeared, or write their own, so the URL does
 * not show what happened. A pending file that is gone has either appeared or been discarded, and a
 * second pending file, the witness, tells which: it is discarded first, and whatever clears away
 * pending files takes it too.
 */
record FilePublication(Publication.SingleFile file, ObjectStore store)
    implements StartedPublication {
  /** For a link that leads outside the location, or credentials that may only write. */
  private static final String UNREADABLE = "unreadable";

  /** Returns the token of a new witness, or nothing if the store does not show the file. */
  static String newWitness(ObjectStore store, WrittenObject file) {
    String witness = store.prepare(file.url(), new byte[0]);
    if (store.isPending(file.url(), file.token())) {
      return witness;
    }
    var _ = store.discard(file.url(), witness);
    return "";
  }

  /** What {@link Publication.SingleFile#replacedVersion} is for a URL. */
  static String versionAt(ObjectStore store, String url) {
    try {
      return readVersion(store, url);
    } catch (StowageException e) {
      if (e.state() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
      return UNREADABLE;
    }
  }

  private static String readVersion(ObjectStore store, String url) {
    return store.find(url).map(found -> found.size() + " " + found.version()).orElse("");
  }

  /** The first try, before which no other owner can have published the file. */
  Outcome publish(Runnable requireOwner) {
    try {
      if (store.publishUnlessGone(file.url(), file.token())) {
        return Outcome.PUBLISHED;
      }
    } catch (StowageException e) {
      // The answer was lost. Settling would miss a file with the same bytes as the one before it.
      if (e.state() == SqlState.UNDEFINED_FILE && hasWitness()) {
        return Outcome.PUBLISHED;
      }
      throw e;
    }
    requireOwner.run();
    forget();
    return file.replacedVersion().equals(UNREADABLE)
            || outcomeSince(file.replacedVersion()).equals(Outcome.INTERRUPTED)
        ? new Outcome.NotPublished(
            new StowageException(
                SqlState.UNDEFINED_FILE,
                "somebody deleted the pending file of %s before it could be published"
                    .formatted(file.url())))
        : Outcome.PUBLISHED;
  }

  @Override
  public Outcome settle() {
    try {
      store.publish(file.url(), file.token());
      return Outcome.PUBLISHED;
    } catch (StowageException e) {
      if (store.isPending(file.url(), file.token())) {
        return withdraw(e);
      }
    }
    if (hasWitness()) {
      if (!isOldFileInPlace()) {
        return Outcome.PUBLISHED;
      }
      forget();
      return Outcome.INTERRUPTED;
    }
    if (file.replacedVersion().equals(UNREADABLE)) {
      return new Outcome.Unknowable(
          new StowageException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "the pending files of %s were deleted, and it could not be read"
                  .formatted(file.url())));
    }
    return outcomeSince(file.replacedVersion());
  }

  private boolean hasWitness() {
    return !file.witness().isEmpty() && store.isPending(file.url(), file.witness());
  }

  /** That outweighs the witness, which is younger, so that a clearing by age may have spared it. */
  private boolean isOldFileInPlace() {
    String old = file.replacedVersion();
    return !old.isEmpty() && !old.equals(UNREADABLE) && old.equals(versionAt(store, file.url()));
  }

  /** An earlier request may yet publish the file, which only reading it would show. */
  private Outcome withdraw(StowageException refusal) {
    if (file.replacedVersion().equals(UNREADABLE)) {
      throw refusal;
    }
    String version = readVersion(store, file.url());
    if (!store.isPending(file.url(), file.token())) {
      throw refusal;
    }
    return discard() ? Outcome.INTERRUPTED : outcomeSince(version);
  }

  /** A store that gives equal bytes one version may hide the file, but then nothing has changed. */
  private Outcome outcomeSince(String version) {
    return readVersion(store, file.url()).equals(version) ? Outcome.INTERRUPTED : Outcome.PUBLISHED;
  }

  /** Returns true only if that shows that the file has never appeared. */
  boolean discard() {
    discardWitness();
    return store.discard(file.url(), file.token());
  }

  private void discardWitness() {
    if (!file.witness().isEmpty()) {
      var _ = store.discard(file.url(), file.witness());
    }
  }

  @Override
  public void forget() {
    ConcurrentFileActions.cleanUp(this::discardWitness);
  }
}
