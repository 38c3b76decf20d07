# An undropped materialized view could never be refreshed

**Scripts.** `patch-undropped-view-cannot-be-refreshed`

**Found by.** A model that tested patched jobs.

**How it showed.** Its input had been made anew, and REFRESH failed with 42703.

**Cause.** UNDROP put back a definition with the id of a table that was gone.

**Fix.** From cluster version 7 it brings the rows back as a plain table if an input is no longer kept, or its name is taken. A view that is undropped before its input still waits for that, and cannot be refreshed if a namesake is made instead.

**Test.** `MaterializedViewRacesTest`.
