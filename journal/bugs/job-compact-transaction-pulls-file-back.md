# An open transaction undid the repair that brings a task's files together

**Scripts.** None. It was caused by [that repair](job-compact-files-share-no-holder.md).

**Found by.** [A review of the later fixes to external files](external-later-review.md).

**How it showed.** In the catalog's test, a transaction had deleted the first of two files. The table had the second copied to the first's workers, and the transaction had those copies removed as surplus. The file always kept three copies.

**Cause.** Each version follows its own first file.

**Fix.** A transaction's copy of a table calls no replica surplus if the file may be anywhere, as an old version does.

**Test.** `ReplicaTrackerTest.aTransactionThatHasDeletedTheFirstOfThemDoesNotPullTheOtherBack`

**Cost.** A temporary table without partitioning may keep more than three copies of a file.
