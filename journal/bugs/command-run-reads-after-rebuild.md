# `stowage run` moved a reader behind a table that is made from its own rows

**Scripts.** None; the review of the fixes found it.

**Found by.** [A review of the fixes to the commands](command-review.md).

**How it showed.** With `CREATE TABLE a AS TABLE base` in one file and `CREATE OR REPLACE TABLE base AS ... FROM base` in the next, `a` got the new rows. At 9b87dbd5 it got the old ones. Three cases of `JobDependencyGraphTest` failed.

**Cause.** [The new ordering](command-run-destroys-before-reading.md) looked for a cycle through each reader by itself, and no longer for any use of the old rows.

**Fix.** Readers keep their place if the table is made from its old rows, directly or through other jobs. A transaction that creates a table and then edits it does not use the old rows.

**Test.** `JobDependencyGraphTest.aTableMadeFromItsOwnRowsIsReadInTheOrderGiven`. Two other cases each expect one more dependency, which their others imply. See also `aReaderWaitsAlsoForAFileThatSavesOrEditsWhatItMakes`.
