# A pause of its coordinator failed a keyed transaction for good

**Scripts.** `outcome-rolled-back-transaction-uses-key`

**Found by.** The review before the fixes began.

**How it showed.** The woken coordinator recorded 40001 under the key, and every repeat got that.

**Cause.** A lost workspace was an ordinary failure.

**Fix.** The catalog records the keyed COMMIT of a lost transaction as refused, which leaves the key free. For any other error the session first asks
whether its workspace is still there. Either way the client gets 40003, and sends the transaction again.

**Test.** `KeyOutcomesTest.aTransactionThatIsLostWithItsCoordinatorLeavesItsKeyFree`.

**Cost.** The rule for COMMIT holds from cluster version 5.
