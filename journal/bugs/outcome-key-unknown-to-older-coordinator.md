# During an upgrade, an older coordinator took the repeat of a transaction for another job

**Scripts.** None, since it takes the release before. It was shown on a cluster with one coordinator of 9b87dbd5.

**Found by.** [A hunt in the catalog](catalog-hunt.md).

**How it showed.** `SET job_key`, BEGIN, one write and COMMIT were sent to the new coordinator, and then to the old one. That answered 22023, whose advice to choose another key would double the rows.

**Cause.** A transaction with one write now counts as that write, and did so at version 4 too. For the older release, a key that is set before BEGIN always names the COMMIT.

**Fix.** Until the upgrade is finalized, such a key is recorded as that release does it.

**Test.** `KeysAcrossUpgradeTest`.

**Cost.** At version 4, that transaction and its write by itself are two jobs, as they were.

**What is left.** Where the key is set after BEGIN, or before a message or a batch of several writes, the older release has it name the first write alone. It keeps no record under the key of
the others, so no coordinator can tell whether they were committed. A repeat that crosses the releases [gets 22023 and writes nothing](outcome-message-key-across-releases.md).
