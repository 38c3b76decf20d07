# A rerun removed another session's row from a table without history

**Scripts.** `night-rerun-undoes-write-without-history`

**Found by.** A model that tested nights.

**How it showed.** The night had written the table after that row.

**Cause.** A gap in the table's history was taken for no change.

**Fix.** Each receipt has the state before its write, so the gap shows. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.norAWriteThatHasLeftNoHistory`
