# A second coordinator could be started on the folder of a running one

**Scripts.** None. A review read it from the code.

**Found by.** [A review of the fixes to stored files](replica-review.md), by reading.

**How it showed.** It then deletes the spooled input of the first one's COPYs, as the leftovers of a crash.

**Cause.** Only workers and catalog members locked their folders.

**Fix.** `CoordinatorNode` takes a `FolderLock` before it reads anything.

**Test.** `CoordinatorStartupTest.aFolderHasOneCoordinatorAtATime`.
