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
and whether members that loaded a snapshot compute the same sizes as the others.

**Limits that remain, read from the code and not reproduced.**
- A leader still cannot send a damaged segment that has left its cache. The follower waits for the next snapshot or leader.
- A query with a WHERE may read a second layout, and then returns an ordered table's rows in the layout's order. This one was seen. Only reads of the whole table are promised their order.
- A task whose read hangs keeps its core until the worker restarts. A hung write of a replica can leave a worker unable to answer calls. Jobs go round such a worker, but a drain that needs it to keep a file stalls.
- The scrubber lists a page's holders once. If a replica's other holders were away then and have come back since, it can be given up as damaged before they have read theirs.
