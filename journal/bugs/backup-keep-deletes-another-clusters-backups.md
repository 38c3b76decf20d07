# `--keep` deleted another cluster's backups

**Scripts.** `backup-keep-deletes-another-clusters-backups`

**Found by.** A model that tested backups and history.

**How it showed.** After a disaster, an empty cluster's scheduled `backup --keep 1` deleted the only backup, with all its files.

**Cause.** Every image in the folder counted as this cluster's.

**Fix.** A backup is refused if the folder's latest one has another origin, unless the cluster was restored from there. `BackupPruner` deletes only images of its own origin.

**Cost.** A backup reads the latest image, and `--keep` reads all. The source's backups must be deleted by hand. The catalog stores one more name.

**Test.** `BackupFolderSharingTest.aFolderOfVersionSixIsContinuedOnlyByAClusterThatHasRestoredIt`.

The script stays too, since it has cases that those tests lack.
