# A correction that was taken back left its rows

**Scripts.** `night-reverted-statement-is-taken-for-done`

**Found by.** A model that tested nights.

**How it showed.** The first statement's key was still done.

**Cause.** All of the night's own jobs were left out, also those that had left the files.

**Fix.** A standing write by a withdrawn statement makes the table's maker run again. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aCorrectionCanBeTakenBack`
