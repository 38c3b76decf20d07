# Two members wait for the third after a long pause (open)

**Scripts.** `raft-majority-waits-after-long-pause` and `raft-majority-waits-after-rejecting-firewall`

**Found by.** A model that tested the exclusion of members.

**How it showed.** One member was paused for 70 s, and another killed just before it woke. The two that ran answered nobody.

**Cause.** [An exclusion](../member-exclusion.md) ended only with its witness's consent.

**Fix.** None. A lease ended the wait, but [could lose a confirmed write](raft-wrong-clocks-lose-confirmed-write.md), and was undone. Without clocks, this wait can only be traded for
[a likelier one](../member-exclusion.md#when-an-exclusion-ends): that of every member that crashes beside a dead machine.

**Test.** The scripts, as expected failures.
