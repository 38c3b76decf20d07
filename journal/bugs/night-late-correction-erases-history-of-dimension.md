# A late correction erased the history of a dimension

**Found by.** A model that tested nights.

**How it showed.** A file was corrected after the versions of its night had expired. All earlier nights ran again on today's PostgreSQL source, and every day got today's segment, with the exit code 0.

**Cause.** `NameReplay.reachFromEarlier` made an expired version anew from the steps of earlier nights, and took them to give the rows that they gave before.

**Fix.** The steps of earlier nights are never read, so none can run. An expired version makes the job stale. A job that reads PostgreSQL is stale too once a later night has run, since the source then has that night's rows.

**Test.** `NightReplayTest.anExpiredVersionIsNotMadeAnewByEarlierNights` and `postgresIsReadAgainUnlessALaterNightHasRun`. `MendKeepsOtherNightsTest.aLateCorrectionLeavesADimensionItsHistory` has the four nights of the report.

**Cost.** A late mend of a table without subpartitions is stale where it used to be rebuilt, rightly or not. A longer retention avoids that.
