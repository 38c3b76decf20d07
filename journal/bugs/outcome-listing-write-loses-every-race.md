# A write that reads a long listing and a busy table fails with 40001

**Scripts.** `outcome-listing-write-loses-every-race`

**How it showed.** With 2,000 tables, an INSERT that read all of `system.tables` and a table with 50 appends a second lost 64 races in 12 s. At 5 appends a second it lost at most 10.
Appends to its own target cost nothing, and a query that writes nothing does not race with appends.

**Cause.** [The fix for mixed moments](outcome-system-query-mixes-moments.md) has Begin verify that the table is unchanged since before the listing. The wrong answer that it replaced was worse, so it stays.

**Fix.** None, and none was built. Reading only the files that the listing's snapshot had would make `inputs` in `system.jobs` name another version than was read, and would not help after a DELETE.
The right fix pins the tables first, takes the snapshot in the same step, and lets a later Begin keep those pins. Snapshots are not in the log, so that is a change of protocol.

**Test.** The script, which is expected to fail.
