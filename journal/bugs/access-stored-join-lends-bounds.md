# The reader of a view copied a closed table's keys from a stored join

**Scripts.** None; found beside `access-view-stored-values`.

**Found by.** [A later review of the fixes about rights](access-review.md).

**How it showed.** `visits` had a stored join with the closed `people`, by range of `people.pin`. A user with SELECT on `visits` and on a view of the join copied the view, and read pins in her copy's layout.

**Cause.** Bounds were hidden if a closed table had a range layout. This one is a layout of the open table.

**Fix.** In a job that reads any closed table, the bounds of range stored joins are hidden too.

**Test.** `HiddenRowsTest.aStoredJoinWithAClosedTableLendsNoBounds`.

**Cost.** That of [other hidden bounds](access-granted-table-carries-bounds.md), in such jobs.
