# A night stayed done although its input had changed

**Scripts.** `night-done-despite-changed-input`

**Found by.** A model that tested nights.

**How it showed.** The input was below another user's view, was corrected by another night, or had lost all its files.

**Cause.** The command saw only the history of tables that its user may read, left out all nights, and took no files for no change.

**Fix.** The receipt has every table that the job pinned, and a missing file changes the fingerprint. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.soIsACorrectionByAnotherNight`, the test after it, and `NightRerunTest.aFileIsLateAndThenCorrectedAndThenTakenAway`
