# One disk from before a restore stopped the whole catalog

**Scripts.** `raft-disk-from-before-restore-stops-catalog`

**Found by.** A tester of the operator's tools.

**How it showed.** After a restore, one member of three came back with its earlier disk. Its log was taken for the best one, and the two with the right log
[stopped rather than be overwritten](raft-right-disk-overwritten-after-rollback.md).

**Cause.** Logs are compared by term, and a restored catalog counted its epochs from 0 again.

**Fix.** The restore promises an epoch on its member's disk, as rejoining does: the seconds since 2020. The restored catalog goes on from there, beyond all earlier logs, so such a disk is
an old one and catches up. The snapshot keeps its term, so the release before can still start from the folder.

This takes the restoring machine's clock, since nothing else outlives the disks. If that is set back to before an earlier restore, a disk from between the two can still stop the catalog as above.

**Test.** `CatalogServerTest.aDiskFromBeforeARestoreIsAnOldDisk`.

**Cost.** None. No format changes.
