# A row that was added during a rerun was removed by it

**Scripts.** `night-rerun-undoes-write-made-meanwhile`

**Found by.** A model that tested nights.

**How it showed.** The same INSERT before the command made the job stale.

**Cause.** Others' writes were looked for once, before any job ran.

**Fix.** The job names the states that it may discard, and `ReceiptWriter` checks them within the commit. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.norOneThatIsMadeAfterItWasPlanned`
