# Savepoints with long names filled the coordinator's heap

**Scripts.** `limits-savepoint-names-fill-heap`

**Found by.** The review before the fixes began.

**How it showed.** 85 savepoints with names of 8 million letters killed a coordinator of 1 GB.

**Cause.** A transaction keeps up to 10,000 names. Names had no limit, and neither savepoints nor settings were charged to the session.

**Fix.** [A name may have 1,024 characters](limits-catalog-filled-by-names.md). That would still be 20 MB in each of 500 sessions, so savepoints and
settings are now charged to the sessions' pool.

**Test.** `HostileClientTest.namesAreLimited` and `ClientMemoryTest.savepointsAndSettingsCountUntilTheirTransactionEnds`.
