# A corrected ALTER TABLE had the rows loaded under the wrong one

**Found by.** A model that tested the operator's tools.

**How it showed.** Right values became wrong, and the night exited with 0.

**Cause.** TRUNCATE was taken to undo a withdrawn ALTER TABLE.

**Fix.** A job that replaces rows, and last ran before such an alteration, takes along the job that creates the table. Without one it is stale, until `--rerun` says that the table has been put back.

**Test.** `NightReceiptsTest.nothingIsReloadedIntoATableThatAWithdrawnStatementHasAltered`
