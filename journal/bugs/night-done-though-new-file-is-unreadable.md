# A correction that could not be read left the night done

**Scripts.** `night-done-though-new-file-is-unreadable`

**Found by.** A model that tested nights.

**How it showed.** The table kept the old file's rows.

**Cause.** Any error was taken for files that are gone, and that for no change.

**Fix.** The fingerprint counts unreadable inputs, and the job is stale. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aCorrectionThatCannotBeReadIsNotOverlooked`
