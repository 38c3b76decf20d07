# A mended night replaced and dropped a table that it never made

**Scripts.** `night-rerun-replaces-table-it-never-made`

**Found by.** A model that tested nights.

**How it showed.** A work table had the name of a table in a later schema of the search path.

**Cause.** Every CREATE of a rerun became CREATE OR REPLACE.

**Fix.** It does so only if the table that it would create exists, and a receipt shows that the night made it. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aTableThatTheNightNeverMadeIsNotReplaced`
