# Three of five members wait after one has missed the return of two (open)

**Scripts.** `raft-three-of-five-wait-after-missed-return`

**Found by.** A model that tested the exclusion of members.

**How it showed.** D and E were killed, and then A was paused. D and E rejoined with B and C, and a write was confirmed. B and C were killed, and A woke. A, D and E all voted, and answered nobody.

**Cause.** [The exclusion](../member-exclusion.md) of a stopped member ended only with a witness's consent. That assumed that it cannot rejoin without the member that excludes it, which is true only of three.

**Fix.** None. A lease ended the wait, but [leases could lose a confirmed write](raft-wrong-clocks-lose-confirmed-write.md), and it was undone. Not excluding stopped members of five would end it too, but then any
third member that crashes beside two stopped ones would wait (`raft-third-of-five-waits-after-long-crash`), which takes fewer faults.

**Test.** The script, as an expected failure.

Both cases might be served if a witness forgot the exclusion as D rejoins, and D carried the proof of that to A. That is a new way to end an exclusion, on which confirmed writes would rest, and it was not tried.
