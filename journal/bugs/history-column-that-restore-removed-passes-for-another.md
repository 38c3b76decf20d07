# A column that RESTORE removed passed for a later one

**Found by.** A model that tested the fixes of history and backups.

**How it showed.** After ADD, a RESTORE that undid it, another ADD and a RESTORE back, a view of the second column showed the first one's values.

**Cause.** `ColumnChangePropagation.restore` did not end the columns that the version lacks, so the next column of such a name had the same id.

**Fix.** It ends them, as a DROP does. Restoring a version that had one gives it its id back.

**Cost.** Such a column loses its comment. A CREATE OR REPLACE that brings its name back no longer mends its views.

**Test.** `TableHistoryTest.aColumnThatARestoreRemovesEndsUntilItIsRestored`, and the script of this name.
