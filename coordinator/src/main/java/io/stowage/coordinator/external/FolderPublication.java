package io.stowage.coordinator.external;

import static io.stowage.storage.external.FolderMarkers.INCOMPLETE;
import static io.stowage.storage.external.FolderMarkers.SUCCESS;

import com.google.common.collect.Lists;
import io.stowage.catalog.job.Publication;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of a folder cannot appear in one step, so it goes through these states:
 *
 * <pre>
 *   old, _SUCCESS
 *   old, _INCOMPLETE                    which notes what it takes to finish or undo
 *   old, some of new, _INCOMPLETE       up to here it is undone
 *   old, all of new, _INCOMPLETE        from here on it is finished
 *   new, _INCOMPLETE, _SUCCESS
 *   new, _SUCCESS
 * </pre>
 *
 * A {@link StagedFolder} goes from nothing to the fourth in one step.
 *
 * <p>A coordinator that wakes from a pause must do no harm with its next request. Data files have
 * names of their own. Every change to a marker is first prepared in the store, then the catalog
 * confirms that the job is still this coordinator's, and only then is the change made. A new owner
 * starts by discarding all that was prepared, so the old one either is refused by the catalog or
 * holds nothing that the store would accept.
 *
 * <p>A consumer that has seen {@code _SUCCESS} may take everything away, which leaves the folder as
 * it was before the first step. So the catalog records that all files have appeared when it
 * confirms the owner for that marker.
 */
final class FolderPublication implements StartedPublication {
  /** What the folder was before, as the third line of {@code _INCOMPLETE} says. */
  private enum Before {
    UNMARKED,
    COMPLETE,
    HALF_PUBLISHED
  }

  /** The last line of a claim that came with its folder, whose new name may not be synced yet. */
  private static final String STAGED = "staged";

  private final Publication.Folder publication;
  private final ObjectStore store;
  private final CopyFolder folder;
  private final String job;
  private final Runnable requireOwner;
  private final Runnable noteAppeared;

  FolderPublication(
      Publication.Folder publication,
      ObjectStore store,
      String job,
      Runnable requireOwner,
      Runnable noteAppeared) {
    this.publication = publication;
    this.store = store;
    this.folder = new CopyFolder(store, publication.url());
    this.job = job;
    this.requireOwner = requireOwner;
    this.noteAppeared = noteAppeared;
  }

  /** {@code check} may throw, and is run once no other COPY can change the folder. */
  Outcome publish(List<WrittenObject> files, boolean overwrite, Runnable check) {
    Optional<CopyFolder.Marker> incomplete = folder.marker(INCOMPLETE);
    if (incomplete.isPresent() && folder.mayReplace(incomplete, Optional.empty(), overwrite, job)) {
      settleOther(incomplete.get());
      incomplete = folder.marker(INCOMPLETE);
    }
    Optional<CopyFolder.Marker> success = folder.marker(SUCCESS);
    boolean mayReplace = folder.mayReplace(incomplete, success, overwrite, job);
    Before before =
        incomplete.isPresent()
            ? Before.HALF_PUBLISHED
            : success.isPresent() ? Before.COMPLETE : Before.UNMARKED;
    String claim = folder.prepareMarker(INCOMPLETE, claimOf(before, success, files));
    Optional<Runnable> deleteSuccess = success.map(this::prepareDeletion);
    requireOwner.run();
    try {
      publishClaim(claim, incomplete);
    } catch (StowageException e) {
      // The refusal may be that of a repeated request, after the answer to the first was lost.
      if (e.state() == SqlState.IO_ERROR
          || folder.marker(INCOMPLETE).filter(this::isOwn).isEmpty()) {
        throw e;
      }
    }
    folder.requireReplaceable(mayReplace);
    check.run();
    deleteSuccess.ifPresent(Runnable::run);
    ConcurrentFileActions.forEach(
        files, file -> store.publishUnderOwnName(folder.urlOf(pathOf(file)), file.token()));
    noteAppeared.run();
    return finishOrUndo(true);
  }

  /** If the folder cannot appear in one step after all, its files appear one by one. */
  Outcome publishStaged(
      StagedFolder staged, List<WrittenObject> files, boolean overwrite, Runnable check) {
    staged.fill(files, claimOf(Before.UNMARKED, Optional.empty(), files) + "\n" + STAGED);
    requireOwner.run();
    if (staged.takeTargetsName()) {
      noteAppeared.run();
      return finishOrUndo(true);
    }
    requireOwner.run();
    staged.handOver(files);
    return publish(files, overwrite, check);
  }

  private String claimOf(
      Before before, Optional<CopyFolder.Marker> success, List<WrittenObject> files) {
    return String.join(
        "\n",
        publication.id(),
        job,
        before.name(),
        success.map(CopyFolder.Marker::id).orElse(""),
        Integer.toString(publication.files()),
        files.stream().map(FolderPublication::pathOf).collect(Collectors.joining(" ")));
  }

  private void publishClaim(String claim, Optional<CopyFolder.Marker> earlier) {
    if (earlier.isPresent()) {
      // No job that the catalog knows of is publishing here.
      discardFiles(earlier.get().id(), earlier);
      store.publish(folder.urlOf(INCOMPLETE), claim);
    } else if (!store.publishIfAbsent(folder.urlOf(INCOMPLETE), claim)) {
      throw folder.inUse();
    }
  }

  /**
   * The COPY that left a marker may be dead, or running in another cluster or under another URL for
   * this folder. Settling it first leaves a whole output to go back to, on which both agree. A
   * marker of an older release does not say how many files that takes.
   */
  private void settleOther(CopyFolder.Marker claim) {
    if (claim.line(4).matches("\\d{1,9}")) {
      requireOwner.run();
      var other =
          new Publication.Folder(
              publication.location(),
              publication.url(),
              0,
              claim.id(),
              Integer.parseInt(claim.line(4)),
              false);
      var _ = new FolderPublication(other, store, claim.job(), requireOwner, () -> {}).settle();
    }
  }

  @Override
  public Outcome settle() {
    // No file is published before the claim that names it, and after this no claim can appear.
    StagedFolder.of(folder, publication.id()).ifPresent(StagedFolder::discard);
    store.discardPending(folder.urlOf(INCOMPLETE));
    Optional<CopyFolder.Marker> claim = folder.marker(INCOMPLETE).filter(this::isOwn);
    if (claim.filter(it -> it.line(6).equals(STAGED)).isPresent()) {
      store.sync(folder.url());
    }
    discardFiles(publication.id(), claim);
    store.discardPending(folder.urlOf(SUCCESS));
    return finishOrUndo(publication.appeared());
  }

  /**
   * None of the files may be pending, so whoever looks decides alike. The folder is listed before
   * the marker is read, so that no file of a later COPY is taken for an earlier one's.
   *
   * @param allAppeared whether that was seen, so that any that are missing have been taken away
   */
  private Outcome finishOrUndo(boolean allAppeared) {
    Map<Boolean, List<String>> partsByOwn =
        folder.files().stream()
            .filter(FolderMarkers::isOwnPart)
            .map(folder::urlOf)
            .collect(Collectors.partitioningBy(url -> isPartOf(publication.id(), url)));
    List<String> own = partsByOwn.getOrDefault(true, List.of());
    Optional<CopyFolder.Marker> incomplete = folder.marker(INCOMPLETE);
    Optional<CopyFolder.Marker> success = folder.marker(SUCCESS);
    Optional<CopyFolder.Marker> claim = incomplete.filter(this::isOwn);
    boolean isWhole = own.size() >= publication.files() || success.filter(this::isOwn).isPresent();
    if (!isWhole && !allAppeared) {
      ConcurrentFileActions.forEach(own, store::delete);
      claim.ifPresent(this::restoreMarkers);
      return Outcome.INTERRUPTED;
    }
    // With neither marker, somebody has deleted ours.
    boolean isUnmarked = incomplete.isEmpty() && success.isEmpty();
    if (isUnmarked && !isWhole && !own.isEmpty() && !publication.appeared()) {
      // Running again would serve a consumer twice, and confirming would hide a cleaner's damage.
      return new Outcome.Unknowable(
          new StowageException(
              SqlState.UNDEFINED_FILE,
              "somebody deleted %s and some of the files beside it while they appeared"
                  .formatted(folder.urlOf(INCOMPLETE))));
    }
    if (claim.isPresent() || (isWhole && isUnmarked)) {
      noteAppeared.run();
      String token = folder.prepareMarker(SUCCESS, publication.id(), job);
      Runnable release = confirmedRelease(claim);
      ConcurrentFileActions.forEach(partsByOwn.getOrDefault(false, List.of()), store::delete);
      store.publish(folder.urlOf(SUCCESS), token);
      release.run();
    }
    return Outcome.PUBLISHED;
  }

  /** {@code _SUCCESS} gets a new text, so that no deletion of its old version can strike it. */
  private void restoreMarkers(CopyFolder.Marker claim) {
    Before before = Before.valueOf(claim.line(2));
    if (before == Before.COMPLETE) {
      String token =
          folder.prepareMarker(SUCCESS, claim.line(3), "restored after " + publication.id());
      Runnable release = confirmedRelease(Optional.of(claim));
      store.publish(folder.urlOf(SUCCESS), token);
      release.run();
    } else if (before == Before.UNMARKED) {
      confirmedRelease(Optional.of(claim)).run();
    }
  }

  /** Prepares to delete {@code _INCOMPLETE}, and confirms that with all else that is prepared. */
  private Runnable confirmedRelease(Optional<CopyFolder.Marker> claim) {
    Runnable release = claim.map(this::prepareDeletion).orElse(() -> {});
    requireOwner.run();
    return release;
  }

  /** A deletion that has expired on its way is prepared and confirmed once more. */
  private Runnable prepareDeletion(CopyFolder.Marker marker) {
    Runnable first = store.prepareDeletion(marker.file());
    return () -> {
      try {
        first.run();
      } catch (StowageException e) {
        if (e.state() != SqlState.SERIALIZATION_FAILURE) {
          throw e;
        }
        Runnable second = store.prepareDeletion(marker.file());
        requireOwner.run();
        second.run();
      }
    };
  }

  private void discardFiles(String id, Optional<CopyFolder.Marker> claim) {
    List<String> paths =
        claim.stream()
            .flatMap(marker -> Stream.of(marker.line(5).split(" ", -1)))
            .filter(FolderMarkers::isOwnPart)
            .filter(path -> isPartOf(id, path) && !("/" + path).contains("/../"))
            .toList();
    List<String> urls = Lists.transform(paths, folder::urlOf);
    if (paths.stream().anyMatch(path -> path.contains("/"))) {
      store.discardPendingAtAnyDepth(folder.partPrefix(id), urls);
    } else {
      store.discardPending(folder.partPrefix(id), urls);
    }
  }

  private boolean isPartOf(String id, String path) {
    return ExternalUrls.nameOf(path).startsWith(ExternalUrls.nameOf(folder.partPrefix(id)));
  }

  /** From the folder on. The file may have been written for a {@link StagedFolder}. */
  private static String pathOf(WrittenObject file) {
    return file.url().substring(FolderMarkers.folderOfCopy(file.url()).length() + 1);
  }

  private boolean isOwn(CopyFolder.Marker marker) {
    return marker.id().equals(publication.id());
  }
}
