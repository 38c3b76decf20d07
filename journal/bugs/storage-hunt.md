# What a new hunt in storage tried and found

**Found and fixed.**
- [Two good copies could each be given up for the other](replica-dropped-for-dropped-copy.md). This was the lead that the catalog relied on any serving holder.
- [One unreadable file stopped the repair of others](replica-unreadable-file-stops-repair.md).
- [A join of nine small tables filled every worker's heap](job-many-exchanges-fill-heap.md), and so did twelve joins at once.
- [The watchdog of carriers could end a worker](job-watchdog-ends-full-worker.md).

**Attacked on clusters of processes, and nothing found.**
- *Changes under faults.* Four sessions sent about 1,900 statements, and compared 3,788 answers with PostgreSQL's: INSERT, UPDATE, DELETE, MERGE, dropped and replaced subpartitions, splits, COMPACT, added and dropped columns,
  twelve layouts, second layouts, tables replaced by copies of themselves, and transactions. Meanwhile workers were killed nine times and paused three times, and the system tried splits of its own. No answer was wrong,
  no statement failed for a fault, and no file was left after the tables were dropped. A second run, after all the fixes, compared 2,380 answers while a fifth of one worker's files was truncated nine times, with the same result.
- *Relays.* Joins, windows, ordered writes, UPDATE, DELETE and MERGE of tables with 800 to 1,024 partitions agreed with PostgreSQL. Tables of 10,000 and 20,000 partitions were joined and changed, and joined by twelve jobs at once.
- *The lead that relays have no bound on bytes* is cleared. A relay's input and output spill like any task's. 2 GB in 2,000 partitions were repartitioned, sorted, joined and updated on three workers of 600 MB, whose limit is far below
  the requests of those exchanges. It costs a second copy of the rows on disk, and time.
- *Copies of tables with many partitions.* The copy of an unpartitioned table of 900 had 16, and took an INSERT, a DELETE and a COMPACT rightly. `SET SORTED BY` keeps a table's partitions.
- *Open results* of a table with over 10,000 files: cursors with and without HOLD, FETCH and MOVE across a COMMIT, and COPY with a header. A result that is refused for lack of memory was not tried.
- *Overload.* Three workers of 260 MB and a coordinator shared two cores of a busy machine for 130 s, under 60 sessions. No node had more than eight carriers or was declared dead, and no statement failed.

**Only read.** `EncodedStageCache`, the forwarding of outputs, results that are computed again, the collection of garbage, drains, the choice of files to compact, and the changes to RPC. Full and hung disks and cut links were not attacked anew.

**Read from the code.** A file with a surplus replica, all of whose copies are unreadable, delayed the removal of other surplus. That was reproduced later, and [is fixed](replica-unreadable-file-keeps-surplus.md).
