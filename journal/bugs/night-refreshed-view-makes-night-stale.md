# Another session's REFRESH made a night stale

**Scripts.** `night-refreshed-view-makes-night-stale`

**Found by.** A model that tested the receipts of nights.

**How it showed.** The night's own REFRESH could not run again.

**Cause.** It counted as discarding the other's rows.

**Fix.** A REFRESH is not checked, since a materialized view has only derived rows.

**Test.** `NightReceiptsTest.anotherSessionsRefreshIsNoObstacle`
