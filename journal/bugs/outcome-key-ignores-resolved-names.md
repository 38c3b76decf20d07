# A write under a used key was dropped if the same text meant another table

**Scripts.** `outcome-key-ignores-resolved-names`

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** A table came to hide another on the search path, or a keyed transaction had filled a temporary table where another session has a published one.
The same text under the same key then succeeded, and stored nothing.

**Cause.** The fingerprint had the search path, and not what each name meant. A digest of the meanings would not do: it would give a true repeat 22023 after any DROP,
and its client would load the rows twice.

**Fix.** The catalog keeps with the key the schema of each unqualified name, unless that is `public` (`NameMeaning`). A sending gets 22023 if a name means another object
while the first still exists, or if it writes a published table where the first wrote a temporary one of another session. Names whose meaning the job itself changes are left out.
This replaces the mark on transactions that write only temporary tables, which gave 22023 to the repeat of `INSERT INTO t ...; CREATE TEMP TABLE t ...` in its own session.

**Test.** `KeyOutcomesTest`: `aNameThatHasComeToHideItsTableMakesAnotherJob` and `aWriteToATemporaryTableDoesNotStandForOneToAPublishedTable`. Beside them,
`aRepeatGetsItsOutcomeWhateverItsNamesMeanNow` has sixteen true repeats.

**Cost.** `SubmissionFingerprint.names` is new in cluster version 5, and takes up to 1,000 characters of names for a key. Beyond that only their digest is kept, and a sending in which
any of them differs gets 40003. Older keys count as having meant `public`. Under another search path, a keyed statement or one in a transaction is parsed once more.
