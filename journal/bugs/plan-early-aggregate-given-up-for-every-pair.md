# A job gave up its early aggregate, and formed 200 billion pairs

**Scripts.** `plan-early-aggregate-given-up-for-every-pair`

**Found by.** A model that tested the guard on transformed plans, which caused it.

**How it showed.** A total over a join with five keys timed out. It had taken 0.2 s, and moved 1,183 bytes.

**Cause.** The naive plan was credited only with its scans. Those did not cover the most that the transformed plan might move, so it gave way.

**Fix.** The guard also counts pairs of an inner join that is expected to multiply rows. Parts of its tables are joined where they are stored, until enough bytes are proven.
That proved nothing for an outer join, or with a computed text, so a plan did not give way to one that was expected to form a billion pairs.
That exemption [can break the bound, and has been narrowed](plan-overestimated-join-shuffles-more-than-naive.md).

**Test.** `TransformedPlanGuardTest.aJoinOfVeryManyPairsIsProvenToCostTheNaivePlanMore` and `aPlanWhoseRestHasNoBoundDoesNotGiveWayToBillionsOfPairs`.
