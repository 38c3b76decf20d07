# An overestimated join let a job shuffle more than the naive plan

**Scripts.** `plan-overestimated-join-shuffles-more-than-naive`

**Found by.** It was left open by [the fix that caused it](plan-early-aggregate-given-up-for-every-pair.md).

**How it showed.** A filter left 50 of a million rows. The early aggregate above it merged nothing, and the job moved more than a naive run.

**Cause.** A plan did not give way to one that was *expected* to form a billion pairs, and ran on without a proof.

**Fix.** The exemption is gone. A second estimate, as the script suggested, would still have been a guess. The two cases for which it was made now have proofs:
the matches of an outer join are counted like an inner join's, and a text that is made of parts of its arguments has at most their bytes.

**Test.** `TransformedPlanGuardTest.aJoinThatIsOnlyExpectedToHaveBillionsOfPairsEarnsNothing`. The exemption's own test passes unchanged.

**Cost.** Speed. If nothing bounds the rest of a transformed plan, as with external files, `unnest`, `replace` or `to_char`, it gives way even to a join that really has billions of pairs.
That takes as long as in the naive plan, unless the session sets `transformations = unbounded`.
