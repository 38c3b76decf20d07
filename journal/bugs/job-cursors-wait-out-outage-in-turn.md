# COMMIT waited a minute for each open cursor while the catalog was down

**Found by.** A model that tested running jobs under faults.

**How it showed.** With four open cursors and no majority, COMMIT and ROLLBACK waited out all 200 s of the outage.

**Cause.** Closing a cursor records the end of its job, and each of those calls waited for its own minute.

**Fix.** If the coordinator's last call found the catalog unreachable, an abandoned result is left to the background, as the first one is after its wait.

**Test.** `LostResultTest.onlyTheFirstOfSeveralResultsThatAreClosedWaitsForASilentCatalog`. It was not run again on a real cluster.
