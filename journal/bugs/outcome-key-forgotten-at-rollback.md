# A key from before BEGIN was forgotten at ROLLBACK

**Scripts.** `outcome-key-forgotten-at-rollback`

**Found by.** A model that tested clients.

**How it showed.** The retry ran without a key, so three sendings stored three rows.

**Cause.** The first job took the key from the session for good.

**Fix.** `KeyedBatch` gives it to the next BEGIN or write. A query by itself leaves it alone, so a program may look around before it retries. A key that was set within the transaction goes with it, as any SET does: pools end a borrower's work by ROLLBACK.

**Cost.** Other work after such a ROLLBACK takes the key, unless it is RESET.

**Test.** `KeyOutcomesTest.aKeyFromBeforeBeginOutlastsARollback`
