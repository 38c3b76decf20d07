# A second layout changed the order in which an ordered table was exported

**Scripts.** None. It is a sibling of `job-ordered-table-read-out-of-order`.

**Found by.** [A second review of the fixes to storage](storage-second-review.md).

**How it showed.** A table made with ORDER BY got a second layout. `COPY t TO 'url'`, which `export` to a location sends too, then wrote the rows in the layout's order. `SELECT * FROM t LIMIT 10`
returned the layout's first rows if the layout had one partition.

**Cause.** Nothing in such a plan asks for an order, so the optimizer took whichever files were cheaper: a layout that needs no gathering, or one whose partitioning the output could keep.

**Fix.** `StoredOrderRule` finds the statements that only send a table's rows to a client or to files, and they are planned without second layouts. A query with a WHERE may still read a layout,
as one in PostgreSQL may read an index.

**Test.** `OrderedTableReadsTest`, whose three cases fail without the fix.

**Cost.** Such a COPY to a single file gathers its rows, even if a layout has them on one worker.
