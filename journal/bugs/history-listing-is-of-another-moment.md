# `system.table_history` was of another moment than the rows beside it

**Scripts.** `history-listing-is-of-another-moment`

**Found by.** A model that tested backups and history.

**How it showed.** A query listed a current version with fewer rows than it read.

**Cause.** The statement's listing snapshot did not have the history.

**Fix.** It has. Rights to the entries are those of the present.

**Test.** `TableHistoryTest.theListedHistoryIsOfTheSameMomentAsTheRowsBesideIt`.
