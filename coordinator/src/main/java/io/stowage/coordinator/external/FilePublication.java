package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.Optional;

/**
 * One file appears in one step, which its token allows only once. So every owner of the job tries
 * to publish the same token.
 *
 * <p>A pending file that is gone has either appeared or been deleted, and a consumer may take it
 * from its URL at once. So whoever sees it appear marks a second pending file, the witness. Without
 * that mark or a new file at the URL, the job runs again only if the witness is gone too: an owner
 * that gives up discards that first, and whatever clears away all pending files takes it.
 */
record FilePublication(Publication.SingleFile file, ObjectStore store)
    implements StartedPublication {
  /** For a link that leads outside the location, or credentials that may only write. */
  private static final String UNREADABLE = "unreadable";

  /** Returns the token of a new witness, or nothing if it could show nothing. */
  static String newWitness(ObjectStore store, WrittenObject file, String replacedVersion) {
    if (replacedVersion.equals(UNREADABLE)) {
      return "";
    }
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

  /** What {@link Publication.SingleFile#ownVersion} is for a pending file. */
  static String versionOf(ObjectStore store, WrittenObject file) {
    return asVersion(store.findPending(file.url(), file.token()));
  }

  private static String readVersion(ObjectStore store, String url) {
    return asVersion(store.find(url));
  }

  private static String asVersion(Optional<StoredObject> file) {
    return file.map(found -> found.size() + " " + found.version()).orElse("");
  }

  /** The first try, before which no other owner can have published the file. */
  Outcome publish(Runnable requireOwner) {
    try {
      if (store.publishUnlessGone(file.url(), file.token(), file.witness())) {
        return Outcome.PUBLISHED;
      }
    } catch (StowageException e) {
      if (e.state() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
      // The request was repeated, and the first may have succeeded.
      requireOwner.run();
      return outcomeOnceGone();
    }
    requireOwner.run();
    forget();
    return file.replacedVersion().equals(UNREADABLE)
            || !hasAppearedSince(file.replacedVersion(), readVersion(store, file.url()))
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
      store.publish(file.url(), file.token(), file.witness());
      return Outcome.PUBLISHED;
    } catch (StowageException e) {
      if (store.isPending(file.url(), file.token())) {
        return withdraw(e);
      }
    }
    // It may be the sync that has failed, after the file had moved.
    store.sync(file.url());
    return outcomeOnceGone();
  }

  private Outcome outcomeOnceGone() {
    if (file.replacedVersion().equals(UNREADABLE)) {
      return unknowable(SqlState.INSUFFICIENT_PRIVILEGE, "its location may not read it");
    }
    String version = readVersion(store, file.url());
    if (hasAppearedSince(file.replacedVersion(), version)) {
      return Outcome.PUBLISHED;
    }
    // In this order, since a witness that is marked meanwhile may no longer be pending.
    boolean hasWitness = hasWitness();
    if (!file.witness().isEmpty() && store.isMarked(file.url(), file.witness())) {
      return Outcome.PUBLISHED;
    }
    if (hasWitness && !isReplacedFile(version)) {
      return vanished();
    }
    forget();
    return Outcome.INTERRUPTED;
  }

  private boolean isReplacedFile(String version) {
    return !version.isEmpty() && version.equals(file.replacedVersion());
  }

  private Outcome vanished() {
    return unknowable(SqlState.UNDEFINED_FILE, "somebody has deleted it or its pending file");
  }

  private Outcome unknowable(SqlState state, String why) {
    return new Outcome.Unknowable(
        new StowageException(
            state, "nothing shows whether %s has appeared, since %s".formatted(file.url(), why)));
  }

  private boolean hasWitness() {
    return !file.witness().isEmpty() && store.isPending(file.url(), file.witness());
  }

  /** An earlier request may yet publish the file, which only reading it would show. */
  private Outcome withdraw(StowageException refusal) {
    if (file.replacedVersion().equals(UNREADABLE)) {
      throw refusal;
    }
    String earlier = readVersion(store, file.url());
    if (!store.isPending(file.url(), file.token())) {
      throw refusal;
    }
    discardWitness();
    // Both are asked, since a store may accept the abort of an upload that it has completed.
    boolean wasPending =
        store.isPending(file.url(), file.token()) && store.discard(file.url(), file.token());
    store.sync(file.url());
    String version = readVersion(store, file.url());
    if (hasAppearedSince(earlier, version)) {
      return Outcome.PUBLISHED;
    }
    return wasPending || isReplacedFile(version) ? Outcome.INTERRUPTED : vanished();
  }

  /** A store that gives equal bytes one version may hide the file, but then nothing has changed. */
  private boolean hasAppearedSince(String earlier, String version) {
    return !version.isEmpty()
        && !version.equals(earlier)
        && (file.ownVersion().isEmpty() || file.ownVersion().equals(version));
  }

  void discard() {
    discardWitness();
    var _ = store.discard(file.url(), file.token());
  }

  private void discardWitness() {
    if (!file.witness().isEmpty()) {
      store.discardWitness(file.url(), file.witness());
    }
  }

  @Override
  public void forget() {
    ConcurrentFileActions.cleanUp(this::discardWitness);
  }
}
