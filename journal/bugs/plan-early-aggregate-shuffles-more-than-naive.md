# An early aggregate shuffled twice the bytes of the naive plan

**Scripts.** `plan-early-aggregate-shuffles-more-than-naive`

**Found by.** A model that tested plans and layouts.

**How it showed.** An aggregate below a join merged no rows and made each wider, and `naive_bytes` hid that.

**Cause.** Rules add operators by estimates, and `ShuffleBudget` credited those as the naive plan's own. Eight other rules add operators too.

**Fix.** None yet. We switched all such rules off, and [undid that](../added-operators.md).

**Test.** The script, as an expected failure.
