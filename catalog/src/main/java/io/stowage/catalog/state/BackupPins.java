package io.stowage.catalog.state;

import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps the versions of tables that the latest backup names. A backup holds no rows, so restoring
 * it needs their files, whatever has replaced them since. They are pinned as a job's inputs are,
 * and so are repaired, scrubbed and moved like all others.
 *
 * <p>A backup may fail half way. So the one before it stays pinned until it has been saved.
 */
final class BackupPins {
  /** The oldest is the last that is known to have been saved. The others may have failed. */
  private static final int MOST_BACKUPS = 4;

  record PinnedBackup(long backup, List<Long> versions) {}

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

  int pin(long backup) {
    if (indexOf(backup) >= 0) {
      return 0;
    }
    if (backups.size() == MOST_BACKUPS) {
      unpin(backups.subList(1, 2));
    }
    backups.add(new PinnedBackup(backup, tables.currentVersions()));
    tables.pinVersions(backups.getLast().versions());
    return 1;
  }

  int release(OptionalLong before) {
    int count = before.isPresent() ? indexOf(before.getAsLong()) : backups.size();
    if (count < 0) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the files of this backup are not kept, because another backup or a release came in between; take it again");
    }
    unpin(backups.subList(0, count));
    return count;
  }

  private void unpin(List<PinnedBackup> stretch) {
    stretch.forEach(each -> tables.unpinVersions(each.versions()));
    stretch.clear();
  }

  private int indexOf(long backup) {
    return backups.stream().map(PinnedBackup::backup).toList().indexOf(backup);
  }
}
