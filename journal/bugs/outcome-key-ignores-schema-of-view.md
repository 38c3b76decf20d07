# A key did not stand for the search path that only a view's `current_schema()` reads

**Scripts.** `outcome-key-ignores-schema-of-view`

**Found by.** A review of [the fix for `current_schema()` in a statement's own text](outcome-key-ignores-declared-types.md).

**How it showed.** `INSERT INTO a.log TABLE a.here` was acknowledged under a used key and another search path, although the view gives another row there.

**Cause.** The fingerprint was made from the text, before any view is read.

**Fix.** The key keeps a hash of the search paths and, apart from it, whether a view that is read, directly or not, has `current_schema` in its text. The paths must be equal if that is so for either sending.
Two simpler ways would tell a true repeat 22023, whose client then loads its rows twice. Counting the path always does so for a repeat whose names need none.
Making it part of the digest if a view calls the function does so when the first sending has dropped that view.

**Test.** `aKeyStandsForTheSearchPathThatAViewReads`, in `KeyOutcomesTest` and `KeysAcrossUpgradeTest`. `KeyOutcomesTest.aRepeatMayHaveAnotherSearchPathIfNoViewReadsIt` passed before too.

**Cost.** `SubmissionFingerprint.search_paths` and `view_reads_path` are new in cluster version 5, and take up to 13 bytes for a key; before it they are among the job's settings.
Under another path than `public`, a statement that is keyed or in a transaction, and has only qualified names, reads the catalog once more.
