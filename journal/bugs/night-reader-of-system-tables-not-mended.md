# A reader of system tables was never run again

**Found by.** A model that tested the operator's tools.

**How it showed.** An audit of row counts kept those of the broken night, with the exit code 0.

**Cause.** System tables have no states, so no receipt tied their reader to the jobs before it.

**Fix.** By `CatalogReaderRule`, such a job is out of date once a write before it has run after it. It is tried after all others, so that an append to a log is stale by itself. It is stale too if jobs after it have changed other tables, whatever the reason for its rerun. Tables about the cluster, such as `system.jobs`, do not count: a log of those stays true, and would be stale after every mend. A write that reads a bare `pg_class` was not even known as such a reader, and so did not wait for its turn in a first run.

**Test.** `NightWatchesTest.aReaderOfSystemTablesFollowsTheJobsBeforeIt` and the one after it, and the test of that name in `NightChangesTest` and the three after it

**Cost.** A night that appends from `system.tables` or the catalogs has the exit code 1 after a mend, unless it gets `--ignore-changes`.
