# A transaction that edited its source missed its correction

**Found by.** A model that reviewed the mending of nights.

**How it showed.** The night said `done`, with the old results.

**Cause.** A change to a job's own target was never taken for a changed input.

**Fix.** The receipts of its statements tell whether one of them read that target to write something else. If so it is an input, as it would be of separate jobs.

**Test.** `NightReceiptsTest.aTransactionsTargetIsAnInputOfItsOtherWrites`
