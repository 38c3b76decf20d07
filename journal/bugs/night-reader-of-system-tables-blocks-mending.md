# A stale reader of system tables kept its night from being mended

**Found by.** A model that tested the fixes to nights.

**How it showed.** A job that read `information_schema` in the middle of a night made all of it stale, and a last job that logged from `system.tables` stopped a backfill at its first date. [Watching such readers](night-reader-of-system-tables-not-mended.md) had caused it.

**Cause.** A stale job holds back those that keep their place behind it, and a backfill stops at a date that is not all done.

**Fix.** If no job reads its output, such a reader is reported as stale and passed over. The exit code is still 1.

**Test.** `NightsInTurnTest.aStaleReaderOfSystemTablesStopsNoJobAndNoDate`
