# A CASCADE ignored the corrections before it

**Found by.** Small cases, compared with one session.

**How it showed.** A table that was added to a schema outlived its DROP. A view that no longer read the dropped table was lost.

**Cause.** The CASCADE was kept, with what it had taken along at first.

**Fix.** It runs again if a new step changes what depends on its target.

**Test.** `NightFormerObjectsTest.aCascadeTakesAnAddedTableAlong`, and the next
