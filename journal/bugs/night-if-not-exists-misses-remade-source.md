# IF NOT EXISTS missed a source that the night makes anew

**Found by.** The model that fixed [its sibling](night-if-not-exists-keeps-former-type-and-rounds.md).

**How it showed.** A table made with LIKE kept its former types, so values stayed rounded and the night exited with 0. So did one made from a query and then emptied.

**Cause.** `RerunTrial.hasOtherTemplate` decides before the source has its new types. An IF NOT EXISTS that had done nothing once, or that read rows, had no record of its template's columns.

**Fix.** The command compares the columns when it is the job's turn (`KeptColumns`), and the job is stale if they differ. Calling it stale whenever its source is made anew would have stopped every mend of such a night. That is still so if one transaction makes both, since nobody can look in between.

**Test.** `NightReceiptsTest.norOverOneWhoseTemplateTheNightMakesWithOtherTypes`, and the one after it

**Cost.** One query for each such job. The jobs before it have run by then, and the first `--dry-run` does not foresee it.
