# SPLIT PARTITION lost a table's order

**Scripts.** `sql-split-loses-tables-order`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** After two splits, a ranking had its second quarter at its end.

**Cause.** The second half became the last partition, since files keep their numbers.

**Fix.** It follows the first half, and the later partitions are written again under their new numbers. A first version gave those writes the same task ids, so the split failed. The script accepts a refusal, and only the new test showed that. It also showed that one write into two partitions does not keep the order of 100,000 rows, so each half is now written by itself, by its rows' positions.

**Cost.** Splitting an unpartitioned table rewrites all later partitions, one after another.

**Test.** `SplitPartitionStatementTest.aTableKeepsAnOrderOnColumnsThatItLacks`.
