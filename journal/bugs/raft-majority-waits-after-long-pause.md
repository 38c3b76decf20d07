# Two members wait for the third after a long pause (open)

**Scripts.** `raft-majority-waits-after-long-pause`

**Found by.** A model that tested the exclusion of members.

**How it showed.** One member was paused for 70 s, and another killed just before it woke. The two that ran answered nobody.

**Cause.** [An exclusion](../member-exclusion.md) ends only with its witness's consent.

**Fix.** None. It is the price of [restarting beside a dead machine](raft-restarted-member-waits-for-absent-one.md). We kept that fix, since a machine that is dead for days makes every restart an outage.

**Test.** The script, as an expected failure.
