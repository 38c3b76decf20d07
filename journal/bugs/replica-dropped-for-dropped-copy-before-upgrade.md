# Two good copies could still each be given up for the other, until an upgrade was finalized

**Scripts.** None is kept, since it showed only by a race. It is what was left of [`replica-dropped-for-dropped-copy`](replica-dropped-for-dropped-copy.md).

**Found by.** [A review of the last fixes to storage](storage-last-review.md).

**How it showed.** At cluster version 4, a table of 1,000 files was on three workers. One's copies were truncated, and each copy of the other two was unreadable for two thirds of the time.
After one pass of the scrubber some files had only their truncated copy, and the table could no longer be read. That happened in two runs of two.

**Cause.** Before version 5 a report cannot name the holder that was read, and the catalog must apply it as the old release does: for any holder that serves.

**Fix.** The senders see to it. Repair and the scrubber run on one coordinator, and now report through one `DamageReporter`. It holds back a report that relies on a replica which it has reported itself since the file was listed.
A job may run on any coordinator, so it gives up a copy only if all the others have been read. Whichever is left is then a good one.

**Test.** The two `beforeVersion5...` cases of `RepairAroundFaultsTest`, and `DamageBeforeUpgradeTest`. All three fail without the fix, which a second reader confirmed.

**Cost.** At version 4, a file with two damaged copies, or with one and an absent holder, waits for repair or the scrubber even if a job has noticed. Repair reads the topology once more before it reports damage. No format changes.

**What is left** at version 4, by reading only. A coordinator that is frozen just as it sends such a report can deliver it after its successor has given up the other copy. That takes the same three faulty disks besides, and was not reproduced.
The catalog's old members would not refuse that report. Holding repair to the jobs' rule would close the gap, but a file with two damaged copies would then stay on one disk until the upgrade is finalized, which is the greater risk.
