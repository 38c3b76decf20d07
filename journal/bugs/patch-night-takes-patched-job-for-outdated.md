# A patched job always seemed out of date

**Scripts.** `patch-night-takes-patched-job-for-outdated`

**Found by.** A model that tested nights.

**How it showed.** A night with one could not be resumed.

**Cause.** A patch also pins past versions, and the earliest was taken for the one that the job saw.

**Fix.** A receipt has only the present states. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.whatChangesNoInputRunsNothingAgain`
