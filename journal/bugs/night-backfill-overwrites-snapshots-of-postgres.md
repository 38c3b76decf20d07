# A backfill overwrote its snapshots of PostgreSQL

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A backfill that was extended by a day replaced the rows of all its done dates with the source's present ones.

**Cause.** Later nights did not count if the same backfill ran them.

**Fix.** A done date that reads PostgreSQL is stale if any later date has run, or is in the backfill.

**Test.** `NightReplayTest.postgresIsReadAgainUnlessALaterNightHasRun`

**Cost.** Such a backfill needs `--ignore-changes` to go on or to be extended.
