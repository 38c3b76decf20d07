# A transaction that dropped a user failed with 40001, although nobody else had changed anything

**Scripts.** None; it was read from the code, and the test shows it.

**Found by.** [A hunt in sessions, keys and transactions](outcome-hunt.md).

**How it showed.** `BEGIN; REVOKE ALL ON t FROM eve; DROP USER eve; COMMIT`, which is how PostgreSQL wants it done, said that `t` "was changed by another session". The user was gone, and the transaction's writes were not published.

**Cause.** DROP USER is published when it returns, and takes the user's grants from the published table. COMMIT then found that table's rights changed.

**Fix.** The transaction that sends a DROP USER expects the rights that this leaves, for each table whose rights nobody else had changed (`TransactionUserChanges.withoutOwnConflict`).

**Test.** `TransactionsTest.aTransactionDoesNotConflictWithItsOwnDropUser`.

**Cost.** The catalog does so from cluster version 5.
