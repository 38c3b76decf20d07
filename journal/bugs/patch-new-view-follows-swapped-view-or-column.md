# A new materialized view followed a swapped view or column

**Scripts.** `patch-new-view-follows-swapped-view-or-column`

**Found by.** A model that tested the core.

**How it showed.** It had the rows of the former input, and its next REFRESH those of the new one.

**Cause.** The commit compared ids only for tables, and columns only by name and type.

**Fix.** It also compares the versions of views and functions, and the ids of fields. The job then runs again.

**Test.** `MaterializedViewRacesTest`.
