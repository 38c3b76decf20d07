# A job that was run again kept a file of its output that nobody could read

**Scripts.** `patch-keeps-unreadable-output`

**Found by.** A model that tested plans and limits.

**How it showed.** All three copies of a file were damaged. CREATE OR REPLACE was patched, reported as done, and mended nothing.

**Cause.** If no holder can read a file, all keep it, and the catalog was told nothing.

**Fix.** The job that finds such a file reports it as intact nowhere. The catalog keeps the replicas and ends the recipe of each table that has the file, so the next run is a full one. Damage that no job has met [was fixed later](patch-keeps-unread-damage.md).

**Test.** `CatalogCommitTest.aFileThatNoHolderCanReadIsKeptButEndsTheRecipe`.

**Cost.** Format: `ReplicaReport.intact_nowhere`, in version 7.
