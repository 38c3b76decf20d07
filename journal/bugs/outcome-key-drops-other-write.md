# A write under a used key was acknowledged and dropped, although it was another write

**Scripts.** `outcome-key-drops-other-write`

**Found by.** The review before the fixes began.

**How it showed.** The same text under another search path or time zone, into another session's temporary table, or in a transaction with other COPY
rows, succeeded and stored nothing.

**Cause.** The fingerprint covered none of these.

**Fix.** It has a third digest, `context`, of all of them. The search path stands in for the resolved names, because the first sending may itself
change what a name means, as by dropping a table, and a true repeat must never get 22023. In a repeated transaction, writes to temporary tables run.

**Test.** `KeyOutcomesTest`: `aKeyStandsForTheSearchPathAndTheTimeZone`, `aKeyStandsForTheRowsThatItsTransactionCopies` and
`aWriteToAnotherSessionsTemporaryTableIsAnotherJob`.

**Cost.** `SubmissionFingerprint.context` is new in cluster version 5. Before that [it is kept elsewhere](outcome-key-drops-other-write-at-version-4.md). The rows of a COPY in a
transaction are hashed twice.
