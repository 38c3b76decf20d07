# Nothing showed that a worker could not write

**Scripts.** None.

**Found by.** A model that tested full disks (K60).

**How it showed.** A worker whose only disk was full or broken looked like any other, in the system tables and in the console.

**Cause.** A failed check of a disk was forgotten unless the disk was given up, and a full disk or the last one never is.

**Fix.** The error stays until a check succeeds, and travels with the heartbeat. `system.worker_load.disk_error` has it, and the console shows it in place of `up`.
`system.nodes.state` stays `up`, as the manual says: the worker still serves its files, and programs count such workers by that word.

**Test.** `SpareDiskSpaceTest.aFullDiskIsReportedUntilItTakesWritesAgain`

**Cost.** One more column. A disk that fails is probed every few seconds.
