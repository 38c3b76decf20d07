# An overestimated join let a job shuffle more than the naive plan (partly open)

**Scripts.** `plan-overestimated-join-shuffles-more-than-naive`

**Found by.** It was left open by [the fix that caused it](plan-early-aggregate-given-up-for-every-pair.md).

**How it showed.** A filter left 50 of a million rows. The early aggregate above it merged nothing, and the job moved more than a naive run.

**Cause.** A plan did not give way to one that was *expected* to form a billion pairs, and ran on without a proof.

**Fix.** The estimate is no longer believed once a count of the join's pairs has fallen short. Two more kinds of job have proofs:
the matches of an outer join are counted like an inner join's, and a text that is made of parts of its arguments has at most their bytes.

**What failed.** The exemption was first removed altogether. A model that tested this found that `avg(kg) ... ORDER BY name` then formed 20 billion pairs, where it had taken 0.1 s.
Nothing bounds the width of a quotient, a deviation or the largest text, so such a plan has no proof. That was worse than the bug, and was undone.

**Second fix.** If nothing bounded the rest of a plan, no pairs were counted at all. Four tables that were joined by a key and two ORs with casts moved 29.6 MB, against 19.3.
Pairs are now counted before any exemption, up to twice what the transformed plan is expected to move. That costs one more counting stage for such a job.

**Still open.** `plan-uncounted-join-shuffles-more-than-naive` moves 26.9 MB, against 16.6. Its join reads a DISTINCT, whose rows do not exist before an exchange, so its pairs cannot be counted.
Giving way whenever that is so would bring the hours back for every real join of that kind. By reading, a plan that moves over twice its estimate can still exceed what was counted.

**Test.** `TransformedPlanGuardTest.aJoinThatIsOnlyExpectedToHaveBillionsOfPairsEarnsNothing` and `itsPairsAreCountedEvenIfTheRestOfThePlanHasNoBound`.
`neitherDoesOneThatSortsAResultOfUnknownWidth` holds the exemption for `avg`, `stddev`, `var_pop`, a quotient and the largest text.
