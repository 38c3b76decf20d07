# Rows that were to be held filled the coordinator

**Found by.** A model that tested clients and transactions.

**How it showed.** One `executemany` into a table of 1,000 columns ended the coordinator.

**Cause.** A whole row was computed for every execution of a group before their size was looked at.

**Fix.** The forecast counts as it computes, and leaves a group of over 16 MB to a job.

**Test.** `GatheredWritesTest.theRowsOfAWideTableAreNotComputedBeyondWhatMayBeHeld`
