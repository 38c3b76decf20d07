# A corrected materialized view kept its former query

**Found by.** `MendedNightsFuzzTest`, with the seed 10157.

**How it showed.** A night created a materialized view and refreshed it later. After its query was corrected, the view ended with the old query and its rows, and the exit code was 0.

**Cause.** The record shows a REFRESH as a write that makes the whole object anew. The planner keeps such a write whatever runs before it.

**Fix.** A write that leaves a materialized view its id is replayed after a new definition. The first fix missed a second REFRESH, which was kept for the sake of the first.

**Test.** `NightRecordTest.aRefreshFollowsTheCorrectedQueryOfItsView`
