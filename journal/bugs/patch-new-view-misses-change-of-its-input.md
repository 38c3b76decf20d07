# A new materialized view followed a table that it never read

**Scripts.** `patch-new-view-misses-change-of-its-input`

**Found by.** A model that tested the core.

**How it showed.** An input was swapped, dropped or retyped during the CREATE, and a REFRESH then gave other rows or failed.

**Cause.** Commit looked the inputs up by name, and compared only their columns' names.

**Fix.** `MaterializedViewInputs` compares the pinned tables' ids and the columns' types, and the job runs again if they differ. An input that is a plain view is still compared only by its columns.

**Test.** `MaterializedViewRacesTest`.
