# A backup to a wrong path stopped all deletion of files, and did not say so

**Scripts.** None; [a review](outcome-last-review.md) of [the fix that caused it](replica-backup-before-upgrade-keeps-no-files.md) found it by reading, and the test shows it.

**Found by.** [A second review of the last fixes to sessions, keys and the catalog](outcome-last-review.md).

**How it showed.** At cluster version 4, the command said only that it cannot write the backup. From then on no dead file was deleted.

**Cause.** Collection was suspended before the file was first touched.

**Fix.** The command first creates and deletes its draft.

**Test.** `CatalogServerTest.aBackupToAPlaceThatCannotBeWrittenSuspendsNothing`.

**Cost.** A backup that fails half way still leaves collection suspended, as one at version 5 leaves its pins. It cannot resume, since an earlier backup or a restore may rely on the suspension.
