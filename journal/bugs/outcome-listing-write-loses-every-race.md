# A write that read a long listing and a busy table failed with 40001

**Scripts.** `outcome-listing-write-loses-every-race`

**Found by.** [A review of the last fixes to sessions and keys](outcome-last-review.md).

**How it showed.** With 2,000 tables, an INSERT that read all of `system.tables` and a table with 50 appends a second lost 64 races in 12 s.

**Cause.** [The fix for mixed moments](outcome-system-query-mixes-moments.md) had Begin verify that the table was unchanged since before the listing, which is read while the job is planned.

**Fix.** The first plan of such a job only says what Begin must pin. The leader is asked to take a snapshot of the listings in the very step that applies that Begin, and the job is planned again from that snapshot.
The second plan runs if it needs just what was verified and pinned. Otherwise, or if the leader has changed, the job starts again. Appends and deletions no longer matter.

**Test.** `ListingSnapshotTest`: `aWriteThatReadsAListingDoesNotRaceWithAppends` commits after every request that the writer makes, and `aWriteSeesOneMomentWhateverFollowsItsBegin` repeats the Begin and loses the snapshot.

**Cost.** A write that reads both a listing and an ordinary table is planned twice. Cluster version 5 adds the query `OpenListingSnapshotAtBegin`. Nothing changes in the log.
