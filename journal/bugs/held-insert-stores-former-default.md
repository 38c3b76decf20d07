# Held INSERTs stored a column's former default

**Found by.** A model that tested clients and transactions.

**How it showed.** INSERTs that were sent after ALTER COLUMN SET DEFAULT had returned stored the old one.

**Cause.** The forecast was made before the series' first job, which could be planned on a later definition.

**Fix.** After that job, the forecast's columns and constraints are compared with the transaction's own. If they differ, the series begins again.

**Test.** `HeldRowsTest.aColumnsOwnDefaultIsTheOneThatTheFirstJobHasSeen`

**Cost.** One more read of the catalog for each series.
