# A write was applied to its source, once that had taken its target's name

**Found by.** A model that tested the core.

**How it showed.** While a write from `staging` to `live` ran, the two swapped their names. ON CONFLICT and MERGE stored a primary key twice, and a CREATE OR REPLACE that read its target lost the source's rows.

**Cause.** `CommitConflictDetector` asked whether the table that now has the target's name is any of the pinned inputs. The source was pinned too, and unchanged.

**Fix.** It must be the one that was pinned under that name. Otherwise the job runs again. A change that has not read its target names the layout version that it was planned for, or means whatever has the name.

**Test.** `CommitConflictDetectorTest`

**Cost.** None.
