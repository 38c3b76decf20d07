# Two members waited for the third after a long pause

**Scripts.** `raft-majority-waits-after-long-pause`. What is left is open: `raft-crashed-member-waits-for-silent-one` and `raft-majority-waits-after-rejecting-firewall`.

**Found by.** A model that tested the exclusion of members.

**How it showed.** One member was paused for 70 s, and another killed just before it woke. The two that ran answered nobody.

**Cause.** [An exclusion](../member-exclusion.md) ended only with its witness's consent.

**Fix.** The exclusion of a silent member is [a lease of 20 seconds](../member-exclusion.md#when-an-exclusion-ends), which also ends by itself. That entry shows why the two open cases cannot be fixed as well.

**Test.** `ExclusionProtocolTest`, `RejoinSimulationTest.andIfExclusionsRunOutWhileOneKindOfClockIsWrong`, and the script.

**Cost.** A member that crashes beside a silent one must be started again within 20 seconds, or it waits for that one. Beside a silent member, each of the others makes up to 40 small calls a second to each witness.
Three messages between members have changed, and nothing that is stored.
