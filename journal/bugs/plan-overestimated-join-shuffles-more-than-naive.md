# An overestimated join let a job shuffle more than the naive plan (partly open)

**Scripts.** `plan-overestimated-join-shuffles-more-than-naive`

**Found by.** It was left open by [the fix that caused it](plan-early-aggregate-given-up-for-every-pair.md).

**How it showed.** A filter left 50 of a million rows. The early aggregate above it merged nothing, and the job moved more than a naive run.

**Cause.** A plan did not give way to one that was *expected* to form a billion pairs, and ran on without a proof.

**Fix.** The estimate is no longer believed once a count of the join's pairs has fallen short. Two more kinds of job have proofs:
the matches of an outer join are counted like an inner join's, and a text that is made of parts of its arguments has at most their bytes.

**What failed.** The exemption was first removed altogether. A model that tested this found that `avg(kg) ... ORDER BY name` then formed 20 billion pairs, where it had taken 0.1 s.
Nothing bounds the width of a quotient, a deviation or the largest text, so such a plan has no proof. That was worse than the bug, and was undone.

**Still open, by reading.** A plan that counts no pairs is still exempted by a wrong estimate. Three variants of the script with a sorted average did not show that, so it has no script. The next step is to count them before any exemption.

**Test.** `TransformedPlanGuardTest.aJoinThatIsOnlyExpectedToHaveBillionsOfPairsEarnsNothing` and `neitherDoesOneThatSortsAnAverage`.
