# An early aggregate shuffled twice the bytes of the naive plan

**Scripts.** `plan-early-aggregate-shuffles-more-than-naive`

**Found by.** A model that tested plans and layouts.

**How it showed.** An aggregate below a join merged no rows and made each wider, and `naive_bytes` hid that.

**Cause.** Rules add operators by estimates, and `ShuffleBudget` credited those as the naive plan's own. Eight other rules add operators too.

**Fix.** The naive plan has no transformations. `TransformedPlanGuard` lets a transformed plan move rows only while it is sure to finish within that plan's bytes,
or the plain plan is sure to save them. Otherwise it gives way to the plain plan. That covers all thirteen rules, and patches are now made from the plain plan.
A first attempt, which switched the rules off, was [undone](../added-operators.md).

**Cost.** 0.4% more bytes on the night and 11% more on TPC-H. One task runs a large window or a join without keys, unless the job saves bytes elsewhere. See [the design](../added-operators.md).

**Test.** `TransformedPlanGuardTest`. The layout fuzzer also forces every rule, and compares the bytes with a real naive run without transformations.
