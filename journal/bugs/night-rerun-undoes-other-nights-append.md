# Mending a night removed what the next night had appended

**Scripts.** `night-rerun-undoes-other-nights-append`

**Found by.** A model that tested nights.

**How it showed.** Both commands exited with 0.

**Cause.** Every job whose key looked like a night's was left out.

**Fix.** The chain passes over another night only if that has itself started a shared table afresh, or replaced other subpartitions. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.norAnotherNightsAppend`
