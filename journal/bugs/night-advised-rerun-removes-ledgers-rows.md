# The advised rerun removed a ledger's rows

**Found by.** A model that tested nights.

**How it showed.** A night was stale once a file that its ledger had was deleted. The `--rerun` that it advised removed that file's rows.

**Cause.** A COPY with a ledger was put back like any other load, and the advice did not say what it would remove.

**Fix.** A deleted file is no change to such a COPY. When it must run again, it keeps its rows and adds those of the new files. All advice says which rows it loses.

**Test.** `NightEvidenceTest.aLedgersFilesMayBeDeleted`
