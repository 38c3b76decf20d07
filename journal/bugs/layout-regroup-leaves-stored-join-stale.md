# A background REGROUP left a stored join stale

**Scripts.** `layout-regroup-leaves-stored-join-stale`

**Found by.** A model that tested layouts.

**How it showed.** Loading a third table widened the group, and a user's stored join of two untouched tables was never read again.

**Cause.** A stored join names the versions of its tables, and a change of layout makes new ones.

**Fix.** The commit of the system's split or REGROUP gives the new version to the joins that were built from the old one, since the rows are the same. A refresh would have computed the join again, without its owner's rights being checked.
The rule that kept such tables from following their group on small clusters is gone.

**Test.** `SmallClusterWidthTest.aStoredJoinStaysCurrentWhileItsTablesFollowAWiderOne`
