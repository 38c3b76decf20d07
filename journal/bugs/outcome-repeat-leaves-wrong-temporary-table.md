# A repeat left a temporary table without the rows that it had confirmed

**Scripts.** None; it was left by [an earlier fix](outcome-repeat-skips-temporary-writes.md), and [a review](outcome-last-review.md) confirmed it on a cluster.

**Found by.** [A review of the last fixes to sessions and keys](outcome-last-review.md).

**How it showed.** `BEGIN; INSERT INTO stage TABLE source; DROP TABLE source; COMMIT` was sent again under its key. Everything succeeded, and the temporary `stage` was empty for the session's next job.

**Cause.** The write cannot run, since the first sending dropped its source. It is acknowledged, or else no driver would reach the COMMIT.

**Fix.** It is still acknowledged, but the transaction replaces that table by [a placeholder](outcome-repeat-uncovers-published-table.md), so reading it or a view on it is an error and no wrong answer. At first the table was dropped. If the transaction turns out to be no repeat, it is rolled back and the table stays.

**Test.** `KeyOutcomesTest`: `aTemporaryTableThatARepeatCouldNotWriteGivesNoAnswer`, and `anotherTransactionUnderAUsedKeyCostsNoTemporaryTable`, which passed before too.

**Cost.** A session that wants to use such a table again must create it again.
