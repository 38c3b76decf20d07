package io.stowage.catalog.state;

import io.stowage.catalog.reply.BackupSummary;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.schema.UnerasedCopyFinder.KeptFiles;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Keeps the versions of tables that backups name. A backup holds no rows, so restoring it needs
 * their files, whatever has replaced them since. They are pinned as a job's inputs are, and so are
 * repaired, scrubbed and moved like all others.
 *
 * <p>A backup may fail half way. So the one before it, of the same name or likewise without one,
 * stays pinned until it has been saved.
 */
final class BackupPins {
  /** The oldest is the last that is known to have been saved. The others may have failed. */
  private static final int MOST_BACKUPS = 4;

  private static final int MOST_NAMED = 100;

  record PinnedBackup(long backup, List<Long> versions, Optional<String> name, long takenAt) {
    BackupSummary summary() {
      return new BackupSummary(name, takenAt, !versions.isEmpty());
    }

    /** The catalog does not know which older copies a location still has. */
    KeptFiles keptFiles() {
      return new KeptFiles(
          name.orElse("the latest"),
          Set.copyOf(versions),
          0,
          versions.isEmpty() ? Long.MAX_VALUE : 0);
    }

    boolean isCopyElsewhere() {
      return name.isPresent() && versions.isEmpty();
    }
  }

  private final TableMetadataStore tables;

  /** Oldest first. */
  private final List<PinnedBackup> backups;

  BackupPins(List<PinnedBackup> image, TableMetadataStore tables) {
    this.tables = tables;
    backups = new ArrayList<>(image);
    backups.forEach(each -> tables.pinVersions(each.versions()));
  }

  /** In a restored catalog, only the backup that was restored still has its files on workers. */
  static List<PinnedBackup> afterRestoring(List<PinnedBackup> image) {
    return image.stream()
        .filter(each -> each.isCopyElsewhere() || each.equals(image.getLast()))
        .toList();
  }

  List<PinnedBackup> image() {
    return List.copyOf(backups);
  }

  int pin(long backup, long now) {
    return pin(backup, Optional.empty(), now);
  }

  int pin(ReplicaCatalogCommand.PinNamedBackup command, long now) {
    if (indexOf(command.backup()) >= 0) {
      return 0;
    }
    makeRoomFor(command.name());
    if (command.replacesNamesakes()) {
      release(command.name());
    }
    return pin(command.backup(), Optional.of(command.name()), now);
  }

  private int pin(long backup, Optional<String> name, long now) {
    if (indexOf(backup) >= 0) {
      return 0;
    }
    List<PinnedBackup> earlier = name.map(this::named).orElseGet(this::unnamed);
    if (earlier.size() == MOST_BACKUPS) {
      unpin(earlier.subList(1, 2));
    }
    backups.add(new PinnedBackup(backup, tables.currentVersions(), name, now));
    tables.pinVersions(backups.getLast().versions());
    return 1;
  }

  /** Records that a URL has this cluster's rows. */
  void noteCopyAt(String url, long backup, long takenAt) {
    if (named(url).isEmpty()) {
      backups.add(new PinnedBackup(backup, List.of(), Optional.of(url), takenAt));
    }
  }

  int release(OptionalLong before) {
    before.ifPresent(this::require);
    return unpin(
        unnamed().stream()
            .takeWhile(each -> !before.equals(OptionalLong.of(each.backup)))
            .toList());
  }

  int release(String name) {
    return unpin(named(name));
  }

  int name(ReplicaCatalogCommand.NameBackup command) {
    PinnedBackup old = require(command.backup());
    List<PinnedBackup> namesakes = named(command.name());
    makeRoomFor(command.name());
    backups.set(
        indexOf(old.backup),
        new PinnedBackup(
            old.backup,
            command.keepsFiles() ? old.versions : List.of(),
            Optional.of(command.name()),
            command.lastWholeAt().orElse(old.takenAt)));
    if (!command.keepsFiles()) {
      tables.unpinVersions(old.versions);
    }
    return unpin(namesakes.stream().filter(other -> other.backup != old.backup).toList());
  }

  private void makeRoomFor(String name) {
    if (named(name).isEmpty()
        && backups.stream().flatMap(each -> each.name.stream()).distinct().count() >= MOST_NAMED) {
      backups.remove(
          backups.stream()
              .filter(PinnedBackup::isCopyElsewhere)
              .findFirst()
              .orElseThrow(
                  () ->
                      new StowageException(
                          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                          "%d backups are kept by name already; release one"
                              .formatted(MOST_NAMED))));
    }
  }

  private PinnedBackup require(long backup) {
    if (indexOf(backup) < 0) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the files of this backup are not kept, because another backup or a release came in between; take it again");
    }
    return backups.get(indexOf(backup));
  }

  private List<PinnedBackup> named(String name) {
    return backups.stream().filter(each -> each.name.equals(Optional.of(name))).toList();
  }

  private List<PinnedBackup> unnamed() {
    return backups.stream().filter(each -> each.name.isEmpty()).toList();
  }

  private int unpin(List<PinnedBackup> released) {
    released.forEach(each -> tables.unpinVersions(each.versions()));
    backups.removeAll(released);
    return released.size();
  }

  private int indexOf(long backup) {
    return backups.stream().map(PinnedBackup::backup).toList().indexOf(backup);
  }
}
