# A compaction that ran beside a mend published the rows from before it

**Scripts.** `night-running-compaction-undoes-mend`

**Found by.** A model that tested nights.

**How it showed.** A night deleted row 5, and its mend row 1005 instead. A compaction or the build of a layout that had begun before the mend committed after it, and row 5 was gone again.

**Cause.** `CommitConflictDetector` took a file with as many rows as before for unchanged. A mend gives a file an old deletion vector back, and then another.

**Fix.** Every comparison now uses `LiveRowsId`, the ids of a file and of its vector. See [what changed between two versions](../version-lineage.md). Logs up to cluster version 8 keep their outcomes.

**Test.** `MendBesideRewritesTest`, which also covers stored joins.

**Cost.** None.
