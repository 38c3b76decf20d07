# A keyed job that could not be finished without its connection used its key up

**Scripts.** None.

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W7.

**How it showed.** W7 of the promises: after its coordinator died, a keyed COPY FROM, query or very long statement failed for good. A keyed job that
read a temporary table failed if its client left before it had begun.

**Cause.** The coordinator that took it over recorded a failure. Temporary tables were dropped as soon as the client left.

**Fix.** Such a job is recorded as refused, so the same key can be sent again. A session keeps its temporary tables and its transaction until its
keyed job has ended.

**Test.** `KeyOutcomesTest.aCopyThatIsLostWithItsCoordinatorLeavesItsKeyFree` and `aKeyedJobKeepsItsTemporaryTablesAfterItsClientHasGone`.
