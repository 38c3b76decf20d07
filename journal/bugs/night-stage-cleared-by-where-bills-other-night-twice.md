# A night read the rows that another had staged in place of its own

**Found by.** A model that tested nights.

**How it showed.** With `DELETE ... WHERE` or REPLACE SUBPARTITION in place of TRUNCATE, finishing Monday billed Tuesday twice.

**Cause.** Only a write that empties the table counted as another night's turn.

**Fix.** `PreparedInputRule` counts any write that may have removed the night's rows, and the job is stale. A night of other files that only edits the table is still a correction. Running the staging again could remove rows that Tuesday still needs, and no receipt says which.

**Test.** `NightInputsTest.norDoesOneWhoseNightClearsAPartOfItsStagingTable`

**Cost.** Nights whose DELETEs touch only their own days need a `--rerun` to be finished out of turn.
