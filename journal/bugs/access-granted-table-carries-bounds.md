# A GRANT on a range table gave away the bounds that it took from another

**Scripts.** `access-granted-table-carries-bounds`

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** An owner copied two rows of a closed table and granted SELECT on the copy, whose layout had keys of the other rows. A new table with declared bounds took such keys as its slices,
and a reader's copy of it showed them. A table that grew with a sibling, and one that was given to another owner, did the same.

**Cause.** Whether bounds may be taken over is decided for the table's creator, and nothing recorded that they had been.

**Fix.** The catalog now records it with the table's owner, as the one user who may know the bounds (`boundsKnownTo`). That happens when a table without a declared layout is made from a range table,
when its slices have bounds that it did not declare, and when it adopts a sibling's. For everybody else but superusers such bounds are as hidden as [those behind a view](access-view-stored-values.md).
No system table shows them, and they divide no other rows. Nor do a reader's filters rule out its partitions, since a plan that says `pruned` for `pin > x` tells on which side of a bound x lies.

**Test.** `HiddenRowsTest.aGrantGivesAwayNoBoundsThatItsTableTookFromAnother`. The table of `boundsTakeUsageOfTheSchemaToo` now samples its own bounds, and the test checks the same.

**Cost.** Other readers of such a table open all its files, and skip only by their statistics. It still joins and groups in place, but in their job no rows are moved to any table's ranges. To avoid it,
[let them read the source too](access-grantee-loses-layout.md), or declare the copy's layout. `TableOwnership.bounds_known_to` and `JobPurpose.BORROWING_BOUNDS` need cluster version 5, and two replies have a field `hidden_bounds`.

**What is left.** Tables from before version 5 have no such record until they are replaced. A user who may write to a range table [can find its bounds](access-writer-probes-bounds.md).
