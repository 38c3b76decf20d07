# Finishing a night loaded the next night's staged rows again

**Scripts.** `night-late-file-loads-other-nights-rows`

**Found by.** A model that tested nights.

**How it showed.** Monday's TRUNCATE stayed done although Tuesday had filled the table since.

**Cause.** Only the tables that an unfinished job reads were looked at, and only their last writer.

**Fix.** Any job that reads or adds to a table which another night has since started afresh takes its maker along. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aLateFileIsNotLoadedWithTheNextNightsRows`
