# A keyed message of several writes that is repeated across the two releases gets 22023

**Closed.** [Two releases no longer run together](../one-release-at-a-time.md), so the script is gone. A key that version 4 stored for the first write of a message still names only that write.

**Scripts.** `outcome-message-key-across-releases`.

**Found by.** [A review of the last fixes to the catalog](catalog-last-review.md).

**How it showed.** The repeat wrote nothing, but did not get the first outcome, and was advised to choose another key, which would double its rows.

**Cause.** 9b87dbd5 runs such a message, or a batch, as separate jobs, and gives the key to the first alone. Now it is one transaction, whose COMMIT has the key.

**Fix.** Only of the advice. If the key's job is the transaction's first write, the error says to look first at what has been written.

**Test.** `KeysAcrossUpgradeTest.aKeyThatNamesOnlyTheFirstWriteComesWithAWarning`.

**Why no fix is possible.** The old coordinator leaves the same record whether its other writes were committed, failed or were never sent, so neither success nor a second run would be right.
In the other direction the old coordinator gives the answer. It would accept the repeat only if the key named the first write, and would then run the others again.
