# A job with its own key stayed done after a correction

**Scripts.** `night-own-key-hides-changed-input`

**Found by.** A model that tested nights.

**How it showed.** The night exited with 0 and old results.

**Cause.** Such a job was never judged.

**Fix.** It is, if this night has its receipt. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.anAppendWhoseInputHasChangedIsStale`
