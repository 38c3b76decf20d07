# ADD COLUMN failed a CREATE MATERIALIZED VIEW

**Scripts.** `patch-added-column-fails-new-view`

**Found by.** A model that tested the core.

**How it showed.** The CREATE did all its work and then failed with 40001.

**Cause.** A changed input was an error at Commit, and not a conflict.

**Fix.** It is a conflict, so the job runs again.

**Test.** `MaterializedViewRacesTest`.
