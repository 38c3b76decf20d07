# A worker that starts while the catalog has stopped for having lost its disks exits, and does not join when they are back

**Scripts.** `raft-worker-exits-at-stopped-catalog`

**How it showed.** The promise check's seed 360. Three workers that restarted during `amnesia` ended with exit code 1 and the catalog's error. Those that were running waited, and joined again. No file was lost.

**Cause.** `CoordinatorDiscovery.ask` passes on every error but a failed connection, and `WorkerNodeRunner.awaitCoordinators` does not catch the catalog's 57P03.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
