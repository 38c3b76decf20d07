# A job gave up its early aggregate, and formed 200 billion pairs

**Scripts.** `plan-early-aggregate-given-up-for-every-pair`

**Found by.** A model that tested the guard on transformed plans, which caused it.

**How it showed.** A total over a join with five keys timed out. It had taken 0.2 s, and moved 1,183 bytes.

**Cause.** The naive plan was credited only with its scans. Those did not cover the most that the transformed plan might move, so it gave way.

**Fix.** The guard also counts pairs of an inner join that is expected to multiply rows. Parts of its tables are joined where they are stored, until enough bytes are proven.
That proves nothing for an outer join, or if nothing bounds the rest of the plan, as with a computed text. A hang is worse than excess bytes, so a plan does not give way
to one that is expected to form a billion pairs, and a hundred times its own rows. With a wrong estimate it can then break the bound: `plan-overestimated-join-shuffles-more-than-naive` is open.

**Test.** `TransformedPlanGuardTest.aJoinOfVeryManyPairsIsProvenToCostTheNaivePlanMore` and `aPlanWhoseRestHasNoBoundDoesNotGiveWayToBillionsOfPairs`.
