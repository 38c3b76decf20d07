# A running COPY still filled other columns of a table that was replaced and then altered

**Scripts.** `job-running-copy-fills-replaced-table`

**Found by.** A review of [the fix for changed columns](job-running-copy-fills-other-columns.md).

**How it showed.** While a COPY took rows for (id, gross, net), the table was replaced by one of (id, net, gross), which got another column. The gross amounts were stored in `net`, with no error.

**Cause.** Names were not compared once a column had an identity, since it might have been renamed. But ALTER TABLE numbers the columns of any table by position, so those of the new table passed for the old one's.

**Fix.** The names must be the same too. A table has no identity that would tell a renamed column from one of its successor.

**Test.** Two more cases of `ConcurrentWritesTest.aCopyFillsOnlyTheColumnsThatItBeganWith`. Its case of RENAME COLUMN now demands 40001 and an empty table, where it demanded the row.

**Cost.** A running COPY without a list of columns fails with 40001 if one of them is renamed, and must be sent again.
