# A patch shuffled more than the naive plan

**Scripts.** `patch-shuffles-more-than-naive`

**Found by.** A model that reviewed patched jobs.

**How it showed.** A patched self-join moved 4.5 times the bytes of a real naive run, and `naive_bytes` hid that.

**Cause.** A patch exchanged row ids and days, chose its own join order, and earned credit for operators that the full run does not have.

**Fix.** Ids and days are not exchanged, and `ExtraOperators` earn nothing. A patch moves its first byte only when it is sure to finish, and otherwise gives way to a full run. [The design](../patched-outputs.md#keeping-promise-4) has all five leaks.

**Cost.** A patch whose bound cannot be shown runs in full. Patches are not planned again between stages, and their tasks move to no idle worker at the price of bytes.

**Test.** `PatchedOutputsTest`. `PatchFuzzer` compares each patch with a real naive run.
