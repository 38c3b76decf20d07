# Two transactions that changed different tables conflicted if one view read both

**Scripts.** `outcome-shared-view-fails-renames`

**Found by.** A tester of keys and transactions.

**How it showed.** One transaction renamed `orders`, or renamed or dropped a column of it, and another did the like to `payments`. With a view over both, the second COMMIT got 40001, naming the view.

**Cause.** Each makes a copy of the view, to follow its change. The first COMMIT gave the published view a new version, which counted as another session's change, although the second's copy had been made to follow too.

**Fix.** A view that only follows still gets a new version, so that plans are stale, but it remembers the version with which it was created or replaced. Conflicts are found by that one.

**Test.** `ViewRacesTest.changesOfNamesInTwoTablesOfOneViewDoNotConflict`, and `aViewThatHasDoneMoreThanFollowStillConflicts`, which passed before too.

**Cost.** `ObjectDefinition.first_version` is new in cluster version 5. Until then such transactions conflict.
