# A new table's bounds were keys of rows that its query had left out

**Scripts.** None; found beside `access-granted-table-carries-bounds`.

**Found by.** [A later review of the fixes about rights](access-review.md).

**How it showed.** An owner made a range table of two rows by `... EXCEPT ...`, and granted it. Its layout had keys of the rows that were taken away.

**Cause.** One range exchange served both the grouping and the write, so the bounds were sampled below the filter.

**Fix.** In a job that writes a table, a scheme whose bounds are still to be sampled does not pass through a filter or a join.

**Test.** `HiddenRowsTest.sampledBoundsAreNoKeysOfRowsThatTheQueryLeavesOut`.

**Cost.** Such a job has one more exchange, of its output, as its naive plan does.
