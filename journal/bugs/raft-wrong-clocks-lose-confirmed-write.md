# With two wrong clocks, a member rejoined without a confirmed write

**Scripts.** `raft-wrong-clocks-lose-confirmed-write`. No release had the bug.

**Found by.** A model that compared the manual with the promises. The manual stated it as an exception.

**How it showed.** C was paused, and A excluded it. B's machine was suspended for 35 s, while A and C confirmed a write. C was paused again, and A came back on its earlier disk, with its wall clock 35 s behind.
A and B went on without the write.

**Cause.** The exclusion of a silent member was a lease. It had run out for A, while B still vouched for it.

**Fix.** [The lease is undone](../member-exclusion.md#when-an-exclusion-ends). An exclusion ends only with a witness's consent, and the protocols of rejoining and excluding read no clock.

**Test.** The script, which failed with the lease. It needs real processes, since the protocols no longer have a clock that a simulation could skew. `ExclusionProtocolTest` tested only the lease, and is gone.

**Cost.** Three waits are back, and open: [after a long pause](raft-majority-waits-after-long-pause.md), [after a crash in the first minute of another's silence](raft-restart-waits-for-member-on-bad-disk.md), and
[one of five members](raft-three-of-five-wait-after-missed-return.md). Two are gone, since a crashed member no longer has to be back within 20 seconds: `raft-crashed-member-waits-for-silent-one` and
`raft-third-of-five-waits-after-long-crash`. An orderly stop can wait a few seconds for a witness. Nothing stored changes.
