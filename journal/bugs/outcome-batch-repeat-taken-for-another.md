# A repeat of a keyed batch is taken for another job if the batch had failed while its first statement was prepared

**Scripts.** `outcome-batch-repeat-taken-for-another`

**How it showed.** The promise check's seed 411, once. Two INSERTs before one Sync were cancelled while the first was being bound, and got 57014. The same bytes under the same key then got 22023, "a different statement".
Both errors are definite, and nothing was published.

**Cause.** When the first statement fails, it is not yet known that more follow. `KeyOutcomes.settle` records the error under that statement's text, and the repeat's implicit COMMIT is compared with it as a transaction.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail. A missing table takes the place of the cancel.
