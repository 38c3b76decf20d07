# At cluster version 4, the repeat of a failed transaction with one write was taken for another job

**Scripts.** `outcome-failed-transaction-repeat-told-other-job-at-version-4`

**Found by.** A review of the fixes for job keys.

**How it showed.** `SET job_key`, BEGIN and one INSERT failed with 22012. The same transaction, sent again, got 22023 and not that error. Nothing was written.

**Cause.** Until the upgrade is finalized, [such a key names the COMMIT](outcome-key-unknown-to-older-coordinator.md). But the error was recorded under the text of the only write.

**Fix.** The error is recorded under the COMMIT whenever the transaction may not count as its write.

**Test.** `KeysAcrossUpgradeTest.theRepeatOfAFailedTransactionWithOneWriteGetsItsError`, which also repeats it after the upgrade.

**Cost.** None.
