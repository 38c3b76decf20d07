# A corrected or moved INSERT was applied twice

**Scripts.** `night-append-applied-twice`

**Found by.** A model that tested nights.

**How it showed.** The table had the rows of both spellings.

**Cause.** Done jobs that match no job of the files were ignored.

**Fix.** Their writes must first be undone by the table's maker, or else the new job is stale. Two different files that append to one table now need two names if they are run apart. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.anAppendThatIsCorrectedOrMovedIsNotAppliedAgain`
