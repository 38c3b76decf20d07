# A job key cut a transaction in two

**Scripts.** `outcome-keyed-transaction-split`

**Found by.** The review before the fixes began.

**How it showed.** With a driver that sends BEGIN by itself, the first write after `SET job_key` was published at once. A rollback did not undo it,
and a repeat doubled the later writes.

**Cause.** `TransactionBlock` let a keyed first write stand alone, and a message with a key was no transaction at all.

**Fix.** A key that is set anywhere names the COMMIT (`TransactionWrites`). A transaction with one write has that write's fingerprint, so it does not
matter whether a driver adds BEGIN. A statement that cannot be rolled back gets a key that is derived from the transaction's; before, a COPY to a URL
ran again with each repeat, and an Iceberg write was refused.

**Test.** `TransactionsTest.aKeyAnywhereNamesTheWholeTransaction` and `KeyOutcomesTest.aKeyNamesItsWholeMessage`. Four checks asserted the old rule,
and now assert the new one: `TransactionsTest.aKeyedJobThatStartsATransactionIsPublishedAtOnce` (now
`aTransactionWithOneWriteAndThatWriteAloneAreOneJob`), the keyed row of `theStatementsOfOneMessageAreOneTransaction`,
`SqlStatementExecutionTest.rollbackIsAnErrorOnlyAfterAWrite`, and the last lines of `IcebergWriteTest.aRollbackDoesNotPretendToUndoACommit` (now
`aKeyedTransactionThatIsSentAgainAppendsOnce`).

The promise check's form `driver` took the INSERT for the step that publishes, and so called a transaction confirmed whose COMMIT had failed. It now takes the COMMIT.

**Cost.** A keyed write after a driver's BEGIN now needs its COMMIT, takes three more log entries, and can get 40001. Two keys with writes in one
transaction or message are refused with 25001.
