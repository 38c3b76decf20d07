# An added statement took the key of an equal one

**Scripts.** `night-added-statement-shifts-identities`

**Found by.** A model that tested nights.

**How it showed.** The old INSERT ran again under a new key.

**Cause.** Equal jobs were numbered by their order alone.

**Fix.** `EqualJobMatcher` gives each the number of a done job with its settings. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.anEqualStatementUnderAnotherPathIsAnotherJob`
