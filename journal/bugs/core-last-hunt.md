# What a last hunt in the core tried and found

Commit 3cd12ced was tested on clusters of processes. No confirmed row was lost, and no random query gave a wrong answer.

**Found.** Each needs no fault, showed in both of two runs, and has a control in its script that holds.
- `job-running-copy-fills-other-columns` (P64, P26). A COPY that is under way is bound again by position. After another session's DROP and ADD COLUMN it stores values in other columns with no error; after an ADD COLUMN it fails with 22P04.
- `job-system-query-loses-its-files` (P3, P35). A query that also reads a system table pins nothing. Beside compaction, one of 15 s started again for 247 s and failed with XX001. Beside a DROP it got 42P01.
- `job-transactions-starve-update` (P62). A COMMIT does not wait for an older job, so INSERTs between BEGIN and COMMIT make an UPDATE or a change of layout lose 64 races and fail.
- `outcome-shared-view-fails-renames` (P70). Transactions that rename different tables, or rename or drop their columns, conflict if one view reads both.
- `outcome-commit-undoes-erasure-and-layout` (P16). A COMMIT undoes another session's COMPACT, so an erased row is back on disk, and its new definition of a layout of the same name.
- `job-drop-column-reorders-table` (P2). An ordered table is read out of order after a split and a drop of its last key.
- `outcome-undone-statement-fails-commit` (P70). A failed write that was rolled back to a savepoint still makes its transaction conflict.
- `outcome-added-layout-fails-append` (P70). A new layout that takes another table's range slices fails an open append.
- `job-moved-table-told-missing` (P26). A query gets 42P01 while its table moves between two schemas of its search path.

**Attacked, and held.**
- *Against PostgreSQL.* About 32,700 random statements, with 24,500 answers compared: all kinds of layout, 15 types, INSERT, UPDATE, DELETE, MERGE, changes of columns, splits, compaction,
  second layouts, stored joins and transactions. About 2,400 of the statements ran on tables of up to several hundred thousand rows on workers of 280 MB, where at least 24 jobs spilled.
  Four CREATE TABLEs were rightly refused for an ORDER BY that conflicts with their layout. In the jobs that were looked at, none fell back to the naive plan or shuffled more than it.
- *Faults.* 19,000 of those statements ran under 38 faults, one at a time: workers and catalog members were killed, paused, emptied and given old disks. None failed for a fault.
  After the workers' faults, every table had three copies again, and no file was left once all were dropped.
- *Races.* Seven sessions wrote, altered and read two tables for ten minutes, eight of them under those faults. About 9,900 reads saw each of 937 confirmed transactions whole and once, and no increment was lost.
- *Order.* 377 ordered tables went through deletes, compaction, splits and changes of columns. But for the find above, they lost their order only where the documents say so.
- *Sizes and edges.* Values of 3 MB, 400 columns in 60 sorted files, 16 joins with a replicated table, and the extreme integers as bounds and subpartitions. No worker ended.

**Not attacked.** Deaths of coordinators and the takeover of jobs, and the log's own code, of which only the former was read. Cut links, full disks, drains and overlapping faults.

**Leads, read from the code and not run.**
- An INSERT without a list of columns that starts again is bound anew by position, as the COPY is.
- A COMMIT can bring back a second layout that lost its files while the transaction was open. REFRESH would then do nothing, since the layout does not lag.
- A table that always has an open transaction is never split, although each try does all the work.
- The system's split gives up files with three copies for new ones with two, which compaction may not do.
- A cursor whose lost rows are computed again from a second layout has no way back to the table.

**Seen once, with no script.** `ADD COLUMN v VARCHAR(2) DEFAULT 'ab   '` fails with 22001, where PostgreSQL cuts the spaces.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
