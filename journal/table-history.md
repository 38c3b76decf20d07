# A table's history

[docs/history.md](../docs/history.md) says what was built. This entry says why.

## The problem
A bad DROP or overwrite could be undone only by restoring the whole catalog. Keeping old versions is easy, since jobs pin them already. The difficulty is their number:
100,000 jobs an hour, each of which replaces or drops a table, leave 2.4 million versions in a day.

## Where kept versions live
All were reasoned, and only the last was built.

| | Why not |
|---|---|
| As pinned versions of their table | Every commit copies the table's versions and groups, so a table with an INSERT each second would make each cost 86,400. A version takes about 7 KB of heap, or 17 GB a day. |
| Each as a table of its own, like a transaction's copy | A file of a table that is often appended to would be in thousands of tables, and a change of its holders in each. |
| Only the files that left, as small tables in the heap | About 2 KB a version, or 5 GB a day, and each round of repair and each snapshot would walk them all. |
| **Packed records in a sorted map whose pages leave the heap** | Chosen |

`PagedSortedMap` is a B-tree whose nodes never change. So an image of the catalog, or a read without the lock, takes it by one reference, and a snapshot copies its pages without decoding them.

- **A version holds only the files that left the table after it.** A table's versions end oldest first, so the newest that has a file can hold it for all. A compaction makes no version; the newest kept one takes the replaced files.
  Clones and restores let one file leave several times, so kept files count their holders.
- **Reading** needed nothing of the optimizer. A past version is a table with an odd name. Begin unpacks it under a key of its own, so a purge cannot take it from a running job.
- **One hook.** Whatever changes a table pins it first, and the end of the job compares before and after. A COMMIT that drops, creates and swaps needed no case of its own.
- **Repair** queues only the attempts that have changed, or whose holders' hashes match a worker that has. An old deletion vector follows its data file. Dropping a surplus copy of that file does not wait for it, so an old version may briefly have fewer readers than copies.
- **Eviction is a logged command,** so no outcome depends on how well zstd packs. [fair-eviction.md](fair-eviction.md) says what it chooses. The limit is a share of what Stowage *could* use. A share of the whole disk would leave no history on a laptop that is 90% full of other things.

## Erasure
COMPACT promises erasure, but most people run it to merge files. Ending all history would have punished them. Each entry records whether its files have anything that its successor no longer shows, and erasure ends the history up to the last such entry.

## Measured
`scripts/table-history`: one member's state machine without its log, 2,000 names, 32 files and 12 columns a job, on a machine at a load of about 80. The pager was given 32 MB. One run each; times are the thread's processor time.

| | Microseconds a job | And to expire it | Heap | Snapshot |
|---|---|---|---|---|
| 100,000 jobs, retention 0 | 506 | | 34 MB | 11 MB |
| 100,000 jobs, all kept | 539 | 216 | 73 MB | 150 MB, in 0.3 s |
| 500,000 jobs, all kept | 573 | 287 | 119 MB | 739 MB, in 1.5 s |
| 500,000 jobs, retention 0 | 529 | | 109 MB | 38 MB |

Each pair ran in one JVM, in this order, so the last heap may still hold the scratch file's cache. The heap includes the history of jobs, and with it grew by 120 bytes a version: under 400 MB for a day.
A retention of 0 still records current versions, so the 0.3 ms between the lines of a pair is a lower bound. At most, history costs the whole 0.86 ms on each of three members. A job of the smallest night costs 115 ms
over all nodes ([control-plane.md](control-plane.md)), and one at scale 5 costs the workers 400 ms. So the cost is under 1% of a real night's processor time. That is calculated: no night was timed with and without history.

With 100,000 files, on first use in a JVM, CLONE took 268 and 77 ms in two runs, RESTORE 838 and 290, and UNDROP 32 and 29. The second run builds the lists of holders without a map.

## Wrong guesses
- Kept files were first stored in the snapshot's format. Dropping one of 50,000 files then encoded them all, and `LargeManifestTest` caught the allocation. Their packed columns are now stored once, as they are, with holders only for the kept ones.
- The next version is worked out before the commit's last check, and so before the pin. It had already forgotten the old version's files.

## What is left
- Snapshots are whole. A day at the full target adds about 3.4 GB to each, which a restart reads. They are written once the log has grown by a quarter of their size, so the cost of a commit stays the same.
- A version's list of files and deletion vectors is stored whole, and not as a difference. A table with 100,000 deletion vectors pays for them at every commit.
- Purging a table, or changing its retention, goes through all its versions in one command.
- AS OF takes only constants, since the name must be known before the query is bound.

## Expressions after AS OF
The point decides a table's columns and what Begin pins, so it must be known before binding. Writing its value into the statement's text would have been the least code, but a repeat under a job key would then be
another statement. Computing it in each attempt would let a job that is taken over read another version. So the session computes it once, and the job keeps it with the meanings of its other names.
A point that has not been computed names no version, so a path that forgets it fails, and never reads the present table.
