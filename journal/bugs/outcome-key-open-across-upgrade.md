# The repeat of a transaction that was open while the upgrade was finalized was told that it is another job

**Scripts.** None. It was found by reading.

**Found by.** [A hunt in the catalog](catalog-hunt.md).

**How it showed.** In a session with a time zone, a keyed transaction made one write at version 4, and another and its COMMIT at version 5. Sent again, it got 22023, and the advice to choose another key.

**Cause.** COMMIT recorded the settings of all its writes, and those from before version 5 had none, which reads as the defaults.

**Fix.** Such a transaction records no settings, and is compared as a key of version 4 is.

**Test.** `KeysAcrossUpgradeTest.aTransactionThatWasOpenWhileTheUpgradeWasFinalizedCanBeRepeated`.
