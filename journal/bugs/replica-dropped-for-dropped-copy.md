# Two good copies could each be given up for the other

**Scripts.** None. It is what was left of [`replica-last-copy-dropped-for-unread-holder`](replica-last-copy-dropped-for-unread-holder.md).

**Found by.** [A third review of the fixes to storage](storage-third-review.md), by reading. [A hunt](storage-hunt.md) reproduced it.

**How it showed.** A file is on A, B and C, and C's copy is damaged unnoticed. One job fails to read it on A for a moment, and another on B. The first ends, has B read its copy, and gives A's up.
That stays on disk while the second job runs, so the second has A read it, and gives B's up. Only C's is left. The scrubber and repair could do the same, in a shorter time.

**Cause.** The sender of a report had one holder read the file, but the catalog relied on any holder that served.

**Fix.** The report names the holder that was read. The catalog gives the replica up only if that one still is a holder, and serves.

**Test.** `JobFaultToleranceTest.noCopyIsGivenUpForOneThatHasBeenGivenUpItself` and `RepairAroundFaultsTest.noReplicaIsGivenUpForOneThatHasBeenGivenUpItself`. Both fail without the fix.

**Cost.** Format: `ReplicaReport.intact_on`, in version 5. Until an upgrade is finalized, reports name nobody, and [their senders take care](replica-dropped-for-dropped-copy-before-upgrade.md).
