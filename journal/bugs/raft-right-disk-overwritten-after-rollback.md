# Bringing back the right disks after a rollback destroyed their logs

**Scripts.** None. It showed when `raft-rollback-deletes-confirmed-files` was carried on by doing what the catalog's error said.

**Found by.** [A review of the fixes to the catalog's log](raft-review.md).

**How it showed.** Two of three members were started on their right disks again, and the third on its own, which had never been bad. Within a second
both right logs were cut back to the old disk's length, and the catalog stayed stopped. The only record of 20 confirmed INSERTs was gone.

**Cause.** The third member had taken part in the catalog that went back, so its log had the latest term and counted as the best. Ratis forgets at a start
which entries were committed, and let them be overwritten.

**Fix.** A member that is sent a later term's entry or snapshot in place of one that it has applied stops for good, leaves its log as it is, and says what
to do. A catalog that has stopped itself logs no more commands, so that its log stays short enough to show the contradiction. The error and
docs/catalog.md now give a procedure that works, even with one right disk. Follow it: a snapshot that ends after the right log, or two histories with
the same term numbers, show no contradiction.

**Test.** `CatalogRollbackTest.aRightDiskThatComesBackIsNotOverwrittenByTheStoppedCatalog` and `aStoppedCatalogLogsNothingMore`;
`RaftReplicaTest.aSnapshotThatContradictsAppliedEntriesReplacesNothing`.
