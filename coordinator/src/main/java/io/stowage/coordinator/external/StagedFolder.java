package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.FolderRenamer;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;

/**
 * A hidden folder beside that of a COPY, which takes its name once it has all the files. So other
 * programs never see a part of them. Only the publication's first owner creates it, and only once:
 * the tasks, which may be late, write their pending files beside it.
 *
 * @param id that in the names of the files
 */
record StagedFolder(CopyFolder target, FolderRenamer renamer, String id) {
  /** Empty where a folder cannot be renamed to the target. */
  static Optional<StagedFolder> of(CopyFolder target, String id) {
    return target.store().renamerFor(target.url()).map(it -> new StagedFolder(target, it, id));
  }

  /** The start of the URLs for which the tasks write. */
  String partPrefix() {
    return above().partPrefix(id);
  }

  private CopyFolder above() {
    return new CopyFolder(target.store(), ExternalUrls.folderOf(target.url()));
  }

  private String hidden(String state) {
    return above().urlOf("." + ExternalUrls.nameOf(partPrefix()) + state + ".pending");
  }

  private String url() {
    return hidden("staged");
  }

  /** Creates it, with the files and with the text of {@code _INCOMPLETE}. */
  void fill(List<WrittenObject> files, String claim) {
    renamer.createFolder(url());
    take(target.store().prepare(partPrefix(), claim.getBytes(UTF_8)), FolderMarkers.INCOMPLETE);
    ConcurrentFileActions.forEach(
        files, file -> take(file.token(), ExternalUrls.nameOf(file.url())));
  }

  private void take(String token, String name) {
    renamer.move(above().urlOf(token), url() + "/" + name);
  }

  boolean takeTargetsName() {
    return renamer.renameIfFree(url(), ExternalUrls.nameOf(target.url()));
  }

  /** Makes the files pending in the target, under the same tokens. */
  void handOver(List<WrittenObject> files) {
    renamer.createFolder(target.url());
    ConcurrentFileActions.forEach(
        files,
        file ->
            renamer.move(
                url() + "/" + ExternalUrls.nameOf(file.url()), target.urlOf(file.token())));
  }

  /** It loses its name first, so that a paused owner cannot publish what is left of it. */
  void discard() {
    ObjectStore store = target.store();
    String discarded = hidden("discarded");
    if (store.isFolder(url())) {
      renamer.move(url(), discarded);
    }
    ConcurrentFileActions.cleanUp(
        () -> {
          store.list(discarded + "/", file -> store.delete(file.url()));
          store.discardPending(partPrefix());
        });
  }
}
