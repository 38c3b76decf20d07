# Unread results of simple queries over a large table killed the coordinator

**Scripts.** `limits-unread-results-keep-their-tables`

**Found by.** [A review of the later fixes to storage and limits](storage-later-review.md).

**How it showed.** Sessions sent a query of a table with a DEFAULT of 6 MB, and read nothing. A coordinator of 500 MB exited at the 36th. A table with very many files takes as much.

**Cause.** [The fix for cursors](limits-cursors-keep-their-tables.md) left out simple queries and unnamed portals. It also charged a result of one row for its whole table, so that a few
counts of a very large table through the job API could be refused.

**Fix.** Every open result is charged for its tables. If those take more than 256 KB, `ReadAheadRowStream` first fetches 256 KB of rows. A result that ends there lets go of its tables.

**Test.** The script, which stays because it needs a real heap, and `HostileClientTest.onlyALongResultKeepsTheMetadataOfALargeTable`.
The cursors of `limits-cursors-keep-their-tables` have one row, and so are no longer refused, and need not be. The script now requires that the coordinator outlives all 60 of those,
and makes its former two checks with cursors that have a long result.

**Cost.** A long result can be refused with 53000 after its query has run, if its user's other open results take an eighth of the coordinator's heap.
