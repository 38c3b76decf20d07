# The key of a transaction without work made a later write a repeat

**Found by.** A model that tested the fixes of keys.

**How it showed.** With asyncpg or JDBC, a transaction set a key and had nothing to do. The connection's next UPDATE was meant to have no key. The second time, it was acknowledged and skipped.

**Cause.** Such a key was set aside only if the transaction had adopted it, which only a message of the simple protocol made it do. Two siblings: a key that was set before an empty BEGIN and COMMIT stayed too,
and in the simple protocol a query of the catalogs made the key vanish, so that the repeat of the work after the COMMIT ran twice.
A model that tested clients found that too, and that a ROLLBACK took such a key from the retry.

**Fix.** One rule for every COMMIT without a job. A free key names the next work, with all its message and its retry after a ROLLBACK. Under a used one, writes and the queries that its job had get 55000.
A program that commits its SET and then repeats its work sends the same bytes as the pool, so no rule can serve both in silence. Refusing only writes under autocommit would have left a pool without autocommit as it was.

**Test.** `ResentBatchTest.aKeyThatATransactionHasLeftUnusedNeverGuesses` and `norDoesItForAQueryThatItsJobHad`, in place of the script of this name.

**Cost.** The repeat of a program that commits between its SET and its work gets 55000, where it got its first answers. Its first sending is as before. It must set the key in the work's transaction, or declare a batch.
Two connections that hold the same free key and send the same write in the same instant still count as one sending and its repeat.
