# Forgotten changes that had written no file went unnoticed

**Scripts.** `raft-rollback-without-files-goes-unnoticed`

**Found by.** A model that tested the catalog.

**How it showed.** A single member and the coordinator came back on old folders, and the workers restarted on their own. The rows of a confirmed TRUNCATE were served again.

**Cause.** Only coordinators stored the highest number that they had been given. A restarted worker had nothing but its files' names.

**Fix.** Workers store it too, on each disk, from every answer about garbage. They present it before they register ([the same mechanism](raft-stray-file-stops-catalog.md) replaces the names).
They ask every 4 s, and less often beyond 800 workers. A change without files that came later than that is known only to coordinators.

**Test.** `WorkerMembershipStateMachineTest` and `CatalogRollbackTest`. The script stays, because it alone joins a real worker to the catalog.

**Cost.** A worker writes 16 bytes to each disk, without a sync, whenever the number has risen.
