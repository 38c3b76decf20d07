# A night missed a corrected table of PostgreSQL

**Found by.** A model that tested nights.

**How it showed.** The same command kept the old rows, and exited with 0.

**Cause.** `read_postgres` lists no files, so it always counted as unchanged.

**Fix.** An input that cannot be compared counts as changed. After a later night has run, the job is stale, and the message says how to keep it or to read the source as it is.

**Test.** `NightReplayTest.postgresIsReadAgainUnlessALaterNightHasRun`

**Cost.** Each repeat of such a night reads the source again and runs all that follows, unless it has `--ignore-changes`.
