# A reader of system tables was never run again

**Found by.** A model that tested the operator's tools.

**How it showed.** An audit of row counts kept those of the broken night, with the exit code 0.

**Cause.** System tables have no states, so no receipt tied their reader to the jobs before it.

**Fix.** Such a job is out of date once a write before it has run after it. It is tried after all others, so that an append to a log stops no other mend. It is stale if jobs after it have changed other tables.

**Test.** `NightWatchesTest.aReaderOfSystemTablesFollowsTheJobsBeforeIt`, and the one after it

**Cost.** A night that appends to a log from system tables has the exit code 1 after a mend, unless it gets `--ignore-changes`.
