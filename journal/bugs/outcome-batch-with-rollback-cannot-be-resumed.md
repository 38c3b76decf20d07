# A declared batch could not be resumed past a ROLLBACK

**Found by.** A model that reviewed sessions and job keys.

**How it showed.** In the repeat, the transaction got the next part's row count, or 40003.

**Cause.** It gave its number to the next part, and nothing recorded that.

**Fix.** `RolledBackPart` keeps its replies in an empty job, under a key made of the part's, its place and its first statement. A COMMIT of such a repeat is compared with the real part. Letting a ROLLBACK use its number up would store a retried part twice if the repeat needs no retry. Running it anew would show it the later parts' rows.

**Cost.** One job and one key for each such ROLLBACK. If that job is refused, the repeat fares as before.

**Test.** `ResentBatchTest.aDeclaredBatchIsResumedPastATransactionThatWasRolledBack`, `whatWasRolledBackIsNotAcknowledgedAsCommitted`
