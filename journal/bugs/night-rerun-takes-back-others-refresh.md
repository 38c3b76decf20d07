# A rerun took back somebody's REFRESH

**Found by.** A model that tested nights.

**How it showed.** An unchanged night that loads a table after refreshing its view took the view back to older rows.

**Cause.** A REFRESH that others had followed was always repeated, on its inputs as they were in its turn.

**Fix.** If those inputs would be put back, the later REFRESH is kept. If the step must run for another reason, it is stale.

**Test.** `NightEvidenceTest.aLaterRefreshIsKept`
