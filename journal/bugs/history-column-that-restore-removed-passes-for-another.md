# A column that RESTORE removed passes for a later one (open)

**Found by.** A model that tested the fixes of history and backups.

**How it showed.** After ADD, a RESTORE that undid it, another ADD and a RESTORE back, a view of the second column showed the first one's values.

**Cause.** `ColumnChangePropagation.restore` does not end the columns that the version lacks.

**Fix.** None has been tried.

**Test.** The script of this name, which is expected to fail.
