# Until the upgrade was finalized, another write under a used key was still acknowledged and dropped

**Scripts.** `outcome-key-drops-other-write-at-version-4`

**Found by.** A tester who ran this release at cluster version 4.

**How it showed.** With every node on this release, but at cluster version 4, a transaction with other COPY rows, and an INSERT under another search path, succeeded under a used key and stored nothing.

**Cause.** [The fix](outcome-key-drops-other-write.md) put these into a field of the fingerprint that the catalog may not store before version 5.

**Fix.** The session always works out the whole fingerprint. Before version 5, `VersionFourFingerprint` moves its context and declared types into the job's settings, a map that the release before stores and ignores.
When the catalog answers that a job is a repeat, the coordinator compares them, also after the upgrade. The text's and the values' digests are as they were, so a true repeat is one for both releases, and after a rollback.

**Test.** `KeysAcrossUpgradeTest`: `aKeyStandsForTheSettingsBeforeAndAfterTheUpgrade` and `aKeyStandsForTheRowsThatItsTransactionCopies`.

**Cost.** No format changes. A keyed job at version 4 takes up to 50 bytes more in the history. The comparison needs both sendings to reach coordinators of this release, and the first to be still in the history, which keeps 500,000 jobs.
[A name that has come to mean another table](outcome-key-ignores-resolved-names.md) under the same search path is still noticed only from version 5, since only the catalog can tell why it did.
