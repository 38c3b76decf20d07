package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.PublishingRefusedException;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * One file appears in one step, which its token allows only once. So every owner of the job tries
 * to publish the same token.
 *
 * <p>A pending file that is gone has either appeared or been deleted, and a consumer may take it
 * from its URL at once. So whoever sees it appear marks a second pending file, the witness. Without
 * that mark or a new file at the URL, the job ends in doubt. It runs again only if the file that it
 * was to replace is still there, which proves that nothing has changed.
 */
record FilePublication(Publication.SingleFile file, ObjectStore store)
    implements StartedPublication {
  /** For a link that leads outside the location, or credentials that may only write. */
  private static final String UNREADABLE = "unreadable";

  /** For a COPY that may replace no file. */
  private static final String NONE_ALLOWED = "none allowed";

  private static final String DELETED = "somebody has deleted it or its pending file";

  /** Returns the token of a new witness, or nothing if it could show nothing. */
  static String newWitness(ObjectStore store, WrittenObject file, String replacedVersion) {
    if (replacedVersion.equals(UNREADABLE)) {
      return "";
    }
    String witness = store.prepare(file.url(), new byte[0]);
    if (store.isPending(file.url(), file.token())) {
      return witness;
    }
    store.discard(file.url(), witness);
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

  /** As {@link #versionAt}, for a COPY that may replace no file. */
  static String requireAbsent(ObjectStore store, String url) {
    if (store.find(url).isPresent()) {
      throw taken(url);
    }
    return NONE_ALLOWED;
  }

  private static StowageException taken(String url) {
    return new StowageException(
        SqlState.DUPLICATE_OBJECT,
        url + " exists, and OVERWRITE is false; name another file, or leave that option out");
  }

  private boolean mayReplace() {
    return !file.replacedVersion().equals(NONE_ALLOWED) && !file.replacesNoOther();
  }

  /** What {@link Publication.SingleFile#ownVersion} is for a pending file. */
  static String versionOf(ObjectStore store, WrittenObject file) {
    return asVersion(store.findPending(file.url(), file.token()));
  }

  static String readVersion(ObjectStore store, String url) {
    return asVersion(store.find(url));
  }

  private static String asVersion(Optional<StoredObject> file) {
    return file.map(StoredObject::sizeAndVersion).orElse("");
  }

  /** The first try, before which no other owner can have published the file. */
  Outcome publish(Runnable requireOwner) {
    try {
      if (!mayReplace()) {
        return publishUnlessTaken(store::publishFirstIfAbsent)
            ? Outcome.PUBLISHED
            : outcomeOnceTaken(requireOwner);
      }
      if (store.publishUnlessGone(file.url(), file.token(), file.witness())) {
        return Outcome.PUBLISHED;
      }
    } catch (PublishingRefusedException e) {
      requireOwner.run();
      if (!store.discardRefused(file.url(), file.token())) {
        throw e.reason();
      }
      requireOwner.run();
      forget();
      return new Outcome.NotPublished(e.reason());
    } catch (StowageException e) {
      if (e.state() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
      // The request was repeated, and the first may have succeeded.
      requireOwner.run();
      return outcomeOnceGone(file.replacedVersion(), DELETED);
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

  private boolean publishUnlessTaken(BiPredicate<String, String> publishIfAbsent) {
    Optional<StoredObject> found =
        file.replacesNoOther() ? store.find(file.url()) : Optional.empty();
    boolean isPublished =
        found.isEmpty()
            ? publishIfAbsent.test(file.url(), file.token())
            : asVersion(found).equals(file.replacedVersion())
                && store.publishInPlaceOf(found.get(), file.token());
    if (isPublished) {
      store.mark(file.url(), file.witness());
      store.sync(file.url());
    }
    return isPublished;
  }

  /** The file that has the name may be this one, whose first request went unanswered. */
  private Outcome outcomeOnceTaken(Runnable requireOwner) {
    requireOwner.run();
    String version = readVersion(store, file.url());
    if (!store.isPending(file.url(), file.token())) {
      return outcomeOnceGone(file.replacedVersion(), DELETED);
    }
    boolean isOwn = !version.isEmpty() && file.ownVersion().equals(version);
    store.discard(file.url(), file.token());
    if (isOwn || (!file.witness().isEmpty() && store.isMarked(file.url(), file.witness()))) {
      store.sync(file.url());
      return Outcome.PUBLISHED;
    }
    // S3 also refuses a request while another for that name is under way.
    if ((version.isEmpty() || version.equals(file.replacedVersion()))
        && hasAppearedSince(version, readVersion(store, file.url()))) {
      return unknowable(SqlState.DUPLICATE_OBJECT, "it was given up just as a file took that name");
    }
    forget();
    return new Outcome.NotPublished(
        file.replacesNoOther() ? ReceiptRequest.overtakenAt(file.url()) : taken(file.url()));
  }

  @Override
  public Outcome settle() {
    recoverReplacement();
    StowageException failure;
    try {
      if (!mayReplace()) {
        return publishUnlessTaken(store::publishIfAbsent)
            ? Outcome.PUBLISHED
            : outcomeOnceTaken(() -> {});
      }
      store.publish(file.url(), file.token(), file.witness());
      return Outcome.PUBLISHED;
    } catch (StowageException e) {
      failure = e;
    }
    // An earlier owner may have woken and begun one only now.
    recoverReplacement();
    if (!store.isPending(file.url(), file.token())) {
      return outcomeOnceGone(file.replacedVersion(), DELETED);
    }
    if (file.replacedVersion().equals(UNREADABLE)) {
      throw failure;
    }
    // An earlier request may publish the file until it is discarded, and no store tells which
    // came first. If it is pending after this look, what was at the URL was another's.
    String earlier = readVersion(store, file.url());
    if (!store.isPending(file.url(), file.token())) {
      throw failure;
    }
    store.discard(file.url(), file.token());
    return outcomeOnceGone(earlier, "it was given up after this error: " + failure.getMessage());
  }

  private void recoverReplacement() {
    if (file.replacesNoOther()) {
      store.recoverReplacement(file.url(), file.token(), file.replacedVersion(), file.ownVersion());
    }
  }

  private Outcome outcomeOnceGone(String earlier, String whyGone) {
    // It may be the sync that has failed, after the file had moved.
    store.sync(file.url());
    if (earlier.equals(UNREADABLE)) {
      return unknowable(SqlState.INSUFFICIENT_PRIVILEGE, "its location may not read it");
    }
    String version = readVersion(store, file.url());
    if (hasAppearedSince(earlier, version)
        || (!file.witness().isEmpty() && store.isMarked(file.url(), file.witness()))) {
      return Outcome.PUBLISHED;
    }
    if (version.isEmpty() || !version.equals(file.replacedVersion())) {
      return unknowable(SqlState.UNDEFINED_FILE, whyGone);
    }
    forget();
    return Outcome.INTERRUPTED;
  }

  private Outcome unknowable(SqlState state, String why) {
    return new Outcome.Unknowable(
        new StowageException(
            state, "nothing shows whether %s has appeared, since %s".formatted(file.url(), why)));
  }

  /** A store that gives equal bytes one version may hide the file, but then nothing has changed. */
  private boolean hasAppearedSince(String earlier, String version) {
    return !version.isEmpty()
        && !version.equals(earlier)
        && (file.ownVersion().isEmpty() || file.ownVersion().equals(version));
  }

  void discard() {
    discardWitness();
    store.discard(file.url(), file.token());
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
