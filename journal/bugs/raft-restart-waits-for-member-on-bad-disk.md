# A member could not restart beside one with a full or hung disk

**Scripts.** `raft-restart-waits-for-member-on-bad-disk`

**Found by.** A model that read the exclusion of members.

**How it showed.** One member's disk was full or hung, or it had been paused for 15 s. Another restarted, and the cluster answered nobody.

**Cause.** A process that answered counted as present, whatever its replica did. Silence counted only after a minute, because an exclusion could not be taken back.

**Fix.** A member whose replica does not run says so, and counts as stopped. One that is stuck in a message counts as silent. Silence counts after nine seconds, since its exclusion is now [a lease](../member-exclusion.md#when-an-exclusion-ends).

**Test.** The script. All three of its cases failed before.

**Cost.** After a pause of 10 to 60 seconds, a member that wakes just as another dies waits for up to 20 seconds. It did not wait before.
