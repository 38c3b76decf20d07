# An early aggregate shuffled twice the bytes of the naive plan

**Scripts.** `plan-early-aggregate-shuffles-more-than-naive`

**Found by.** A model that tested plans and layouts.

**How it showed.** An aggregate below a join merged no rows and made each wider, and `naive_bytes` hid that.

**Cause.** Rules add operators by estimates, and `ShuffleBudget` credited those as the naive plan's own. Eight other rules add operators too.

**Fix.** No such rule applies by default. See [the decision](../added-operators.md).

**Cost.** 4.7% more shuffled bytes on the night, and 76% more on TPC-H.

**Test.** `AddedOperatorsTest`, which also shows the excess under `transformations = unbounded`.
