# What a second independent review of the catalog's log, stored files and jobs tried and found

**Found and fixed.**
- [A second layout changed the order of an export](job-second-layout-reorders-export.md).
- [A job gave up copies in favour of one that it had not read](replica-job-drops-copies-unverified.md).
- [One file whose read hung stopped drains and its whole worker](replica-hung-read-stops-drain.md).
- [Coordinators that were wrongly declared dead failed a job](job-false-coordinator-deaths-fail-job.md).

**Attacked, on clusters of processes, and nothing found.**
- *Stored files.* Two runs of three sessions, about 3,500 statements in all, against a model: nine layouts, second layouts, stored joins, DELETE, UPDATE, COMPACT, splits, renames and
  transactions that stayed open. Meanwhile workers were drained and then wiped, killed, wiped, left unable to write or given truncated files, a catalog member was killed, and backups were taken.
  The second run began on the data of the last release, at version 4, and was finalized under load. Every answer was right, repair came to rest, the restored backup had every row before and after
  `catalog resume`, and no file was left once the tables were dropped and the backup released.
- *Order.* Tables of 900,000 and 1.5 million rows with two files in a partition, in each layout that takes an ORDER BY, read by COPY to a client, a file and a folder, with filters and with LIMIT,
  and under several planners. The smaller ones were also read after DELETE, COMPACT, splits and a DROP COLUMN of the key.
- *Memory.* 79 plans with long texts on workers of 250 MB: top-N, DISTINCT ON, windows, ordered aggregates, set operations, writes, MERGE, and ten plans over a join that spills. No heap filled.

**Only read.** The recovery of segments and snapshots, the gate and stepping down; pages of manifests, commits and inventories across a change of leader, whose state is in the log or in the request;
and whether members that loaded a snapshot compute the same sizes as the others. [A later hunt](catalog-hunt.md) attacked all but the inventories.

**Found by reading, and reproduced and fixed later.**
- [A leader could not send a damaged segment](raft-leader-cannot-send-damaged-segment.md).
- [A hung task kept its core](job-hung-task-keeps-its-core.md), and [a hung write stalled a drain](replica-hung-write-stalls-drain.md).
- [A last copy could be given up for an unread one](replica-last-copy-dropped-for-unread-holder.md).

**Not a bug.** A query with a WHERE may read a second layout, and then returns an ordered table's rows in the layout's order, as one in PostgreSQL does when it reads an index. The order is promised for
`SELECT * FROM t`, COPY and `export`, and docs/sql.md names the exception. `OrderedTableReadsTest` shows that views, subqueries, WITH, computed columns and OFFSET keep it too.
A table that is filled by a query without ORDER BY is promised no order.
