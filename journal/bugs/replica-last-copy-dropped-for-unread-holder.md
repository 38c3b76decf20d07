# A table's last readable copy could be given up for one that nobody had read

**Scripts.** None. It is what was left of `replica-passing-fault-drops-good-copies`.

**Found by.** [A second review of the fixes to storage](storage-second-review.md), by reading.

**How it showed.** One holder of a file served, and could not read it for a moment. Another, with a damaged copy, returned while the scrubber or repair was at work. The first copy was given up.

**Cause.** `ReplicaVerifier` reported a damaged replica that had no other serving holder, so that a second layout would be built again, and trusted the catalog to keep that of a table. The catalog keeps it only
if no other holder serves when the report arrives.

**Fix.** The verifier asks the catalog which of those files belong to second layouts, and reports no others.

**Test.** `RepairAroundFaultsTest.theLastReplicaIsNotGivenUpForAHolderThatReturnsWhileItIsRead`, which fails for both without the fix, and `theLastReplicaOfASecondLayoutIsGivenUp`.

**Cost.** Protocol: the query `FindSecondLayoutFiles`, in version 5. Until an upgrade is finalized, a layout whose last replica is damaged is emptied only by a job that reads it.
