package io.stowage.catalog.state;

import io.stowage.catalog.reply.BackupSummary;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Keeps the versions of tables that backups name. A backup holds no rows, so restoring it needs
 * their files, whatever has replaced them since. They are pinned as a job's inputs are, and so are
 * repaired, scrubbed and moved like all others.
 *
 * <p>A backup may fail half way. So the one before it stays pinned until it has been saved. One
 * that has been given a name stays until it is released, or another gets that name.
 */
final class BackupPins {
  /** The oldest is the last that is known to have been saved. The others may have failed. */
  private static final int MOST_BACKUPS = 4;

  private static final int MOST_NAMED = 100;

  record PinnedBackup(long backup, List<Long> versions, Optional<String> name, long takenAt) {
    BackupSummary summary() {
      return new BackupSummary(name, takenAt, !versions.isEmpty());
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

  List<PinnedBackup> image() {
    return List.copyOf(backups);
  }

  int pin(long backup, long now) {
    if (indexOf(backup) >= 0) {
      return 0;
    }
    if (unnamed().size() == MOST_BACKUPS) {
      unpin(unnamed().subList(1, 2));
    }
    backups.add(new PinnedBackup(backup, tables.currentVersions(), Optional.empty(), now));
    tables.pinVersions(backups.getLast().versions());
    return 1;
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
    if (namesakes.isEmpty() && backups.size() - unnamed().size() >= MOST_NAMED) {
      // One that keeps no files is only the record of a copy elsewhere.
      backups.remove(
          backups.stream()
              .filter(each -> each.name.isPresent() && each.versions.isEmpty())
              .findFirst()
              .orElseThrow(
                  () ->
                      new StowageException(
                          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                          "%d backups are kept by name already; release one"
                              .formatted(MOST_NAMED))));
    }
    backups.set(
        indexOf(old.backup),
        new PinnedBackup(
            old.backup,
            command.keepsFiles() ? old.versions : List.of(),
            Optional.of(command.name()),
            old.takenAt));
    if (!command.keepsFiles()) {
      tables.unpinVersions(old.versions);
    }
    return unpin(namesakes.stream().filter(other -> other.backup != old.backup).toList());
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
