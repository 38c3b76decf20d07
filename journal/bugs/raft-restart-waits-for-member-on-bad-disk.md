# A member cannot restart beside one that has just fallen silent, or whose disk has just hung (open)

**Scripts.** `raft-restart-waits-for-member-on-bad-disk`

**Found by.** A model that read the exclusion of members.

**How it showed.** One member's disk was full or hung, or it had been paused for 15 s. Another restarted, and the cluster answered nobody.

**Cause.** A process that answered counted as present, whatever its replica did. Silence counted only after a minute, because an exclusion could not be taken back.

**Fix.** In part. A member whose replica does not run, as on a full disk, says so and is excluded at once. One that is stuck in a message counts as silent. An orderly stop excludes a silent member after seconds.

A crash within the first minute of silence still waits. While exclusions were leases, that was nine seconds, but [the lease was unsafe](raft-wrong-clocks-lose-confirmed-write.md).
[Excluding sooner without it](../member-exclusion.md#when-an-exclusion-begins) would stop majorities that run.

**Test.** The script, as an expected failure, which asserts the case of a full disk. Its silence is 15 s again, after it had been raised to 25. `raft-crashed-member-waits-for-silent-one` shows the orderly stop.
