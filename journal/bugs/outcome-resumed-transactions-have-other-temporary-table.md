# Resumed transactions of a batch get another temporary table (open)

**Scripts.** `outcome-resumed-transactions-have-other-temporary-table`

**Found by.** The model that fixed [its sibling](outcome-resumed-batch-has-other-temporary-table.md).

**How it showed.** A batch that was resumed on a new connection lost rows and stored others twice.

**Cause.** The repeat of a transaction reads `random()` anew, and skips DROP INDEX.

**Fix.** None yet.

**Test.** The script, as an expected failure.
