# Three of five members waited after one had missed the return of two

**Scripts.** What the fix costs is open: `raft-third-of-five-waits-after-long-crash`.

**Found by.** A model that tested the exclusion of members.

**How it showed.** D and E were killed, and then A was paused. D and E rejoined with B and C, and a write was confirmed. B and C were killed, and A woke. A, D and E all voted, and answered nobody.

**Cause.** [The exclusion](../member-exclusion.md) of a stopped member ended only with a witness's consent. That assumed that it cannot rejoin without the member that excludes it, which is true only of three.

**Fix.** Of five, the exclusion of stopped members is a lease, like that of silent ones. Safety never rested on which kind is chosen. An orderly stop still makes it last.

**Test.** `ExclusionProtocolTest.ofFiveStoppedMembersAreLetBackWithoutTheWitnessesOnceTheLeaseHasRunOut`.

**Cost.** Of five, a member that crashes beside two stopped ones must be started again within 20 seconds, or it waits for a fourth, as it always did in d6fb2cd8. That takes three members down at once, whereas the bug stopped
a majority that voted. While two are stopped, each of the others makes up to 40 small calls a second to each witness. No message and nothing stored has changed.

Both cases might be served if a witness forgot the exclusion as D rejoins, and D carried the proof of that to A. That is a new way to end an exclusion, on which confirmed writes would rest, and it was not tried.
