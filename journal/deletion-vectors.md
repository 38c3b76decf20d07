# Deletion vectors

**Decision.** DELETE, UPDATE and MERGE rewrite no file. Each data file that has lost rows has one deletion vector, a Roaring bitmap in a small file
that is replicated wherever the data file is. New rows are a new sorted run. A change is published only if its table's rows are still those that it read.

## The problem
A new user who changed 80 rows had to replace the whole table. The customer changes about 0.1% of a table's rows a day, scattered over its keys.
The targets were that such a MERGE writes under 2% of the table's bytes and shuffles only the changes, and that the night is under 10% slower after 30 such days.

## How a deleted row is recorded
Only the last option was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Rewrite the files that change | Scattered changes touch every file, so this writes 100%. |
| Record the deleted rows' keys, as Iceberg's equality deletes do | Tables need have no key. Every scan would become an anti join, and would have to read the key. |
| Keep the bitmaps in the catalog | 3% of 70 TB is tens of billions of positions, in the memory and the log of every member. |
| One file of positions for each change and data file | Each day's write is smaller, but a scan opens 30 files after 30 days, and the catalog lists them all. |
| **One bitmap for each data file, which the next change replaces** | The old positions are written again each day. That is at most two bytes each, and at most one bit for each row of the file. |

A vector is an ordinary file of the attempt that wrote it. So replication, the two-machine rule at Commit, pins, garbage collection and scrubbing needed
only to be told that it exists. Repair has one new rule: a vector's home is the present holders of its data file. A task is sent only to a worker that has both.
`DataFile.rows` counts the live rows, so everything that sums rows stayed right without a change.

## How the row ids reach their files
A scan can deliver a row id: the rows of a pinned manifest, numbered in order. It is one BIGINT, and the optimizer treats it like any other column.

The first idea was to let deletions travel with the new rows through the write's exchange, routed by their old keys. That fails for unpartitioned tables, whose files
are anywhere, and whenever the writer is not a holder. Writing the changes to a temporary table would have stored them twice. Instead the changes are a shared subplan.
The write reads it, and so do two more stages, which send the ids through a range exchange to holders of their files. Lost task outputs, relays and stragglers are
handled there as everywhere. The optimizer does not see these stages, since there is nothing to choose, and every planner runs them alike.

MERGE's error for a row that is changed twice costs nothing: more ids were sent than the bitmaps gained.

MERGE is a left join of the source to the target, and the preserved side of a join cannot be broadcast. We expected to need a special plan for a target that is not
partitioned by the join's keys. The existing rule `ReduceBySemiJoin` already finds it: 600 changes to 600,000 rows shuffled 72 KB, against 15 MB for the naive plan and 64 KB for a
target that is partitioned by the keys. That choice rests on estimates, and needs a source that is read from a table.

## What is known from metadata
- Row counts stay exact. Minima and maxima stay true as bounds.
- The bytes and NULLs of a field were exact, and the byte bound took them as proven. Keeping them so would mean reading every column of every deleted row, also of files that are
  dropped unread. They are scaled instead and marked as estimated. A zero stays exact, and the byte bound falls back to each type's least width.
- An INSERT forgets a table's unique keys. A daily upsert that did the same would change the plans of the whole night. So a key is kept if no UPDATE can change it,
  and the inserted rows are those that found no match on it, differ from each other and have no NULL in it (`UniqueKeyEffects`).

## Conflicts
Commit compares the table's data version. Comparing only the files that both jobs touched would let more changes through. But two MERGEs that insert the same new key
touch no common file, and would both insert it. A compaction, a re-split or a layout's build conflicts if a file that it read has lost a row since.

The price is repeated work. 164 UPDATEs of one row, from 1, 16 and 80 clients at once, lost nothing and needed 687 retries, at most 13 for one job.

## Second layouts
A layout that holds a changed row is emptied, and the rent-or-buy rule builds it again. To delete from the layout too, its rows would have to be found by their values, with
duplicates counted, in a scan of every layout by every change. That is the next step, and was not built.

In the run below the background jobs moved 186 MB for each day, and a night of 640 jobs moved 2,395 MB in all. By arithmetic, that is 0.6% of a night of 9,000 jobs. It grows with the tables and not with the change.

## Reading afterwards
We thought that the bitmaps would be the cost. It was the merge of runs. A sorted scan of one large run and a few tiny ones copied every row, expanded its dictionary-encoded text and
sorted it again. The few rows are now spliced into the large run's batch by binary search, which leaves one lazy gather for both the deletions and the insertions. Tables that only
get INSERTs gain as well.

Processor time for 6 million rows in one process, the least of 40 runs on a busy machine, before and after 30 UPDATEs of 0.1% with minor compactions:

| Query | Unchanged table | After 30 days | The same, with the splice |
|---|---|---|---|
| A sum and a maximum, in any order | 110 ms | 130 ms | 140 ms |
| GROUP BY the sort key | 90 ms | 330 ms | 210 ms |

So a query that does little but scan in order still takes over twice as long. A night also joins, exchanges and writes.

A minor compaction rewrites a run once a tenth of it is deleted. That threshold is reasoned: it bounds the rewriting at nine rows for each deleted one, and the waste of a scan at 11%.

## Measurements
`./stowage bench nights --scenario merging --days 30 --jobs 640 --distinct-rounds 2 --workers 4 --worker-cores 2`, at scale 1 and about 087d66b7, on a machine with a load of 50 to 70.
Every answer was checked. Each day merges 0.09% of the rows of each of the 13 growing tables.

| | Day 1 | Day 30 |
|---|---|---|
| Bytes written, as a share of the tables' | 0.24% | 0.62% |
| Bytes shuffled for each merged row | 56 | 55 |

| | Night before | Night after 30 days |
|---|---|---|
| Workers' CPU | 132.4 s | 125.1 s |
| Running the jobs | 34.4 s | 27.2 s |
| Exchanges | 457 MB | 493 MB |
| All bytes, with copies and background jobs | 2,395 MB | 2,588 MB |

The bytes stand: 8% more in all, most of it for building the emptied layouts again once. The times do not prove the target of 10%. The machine was busy, and a second night
that is faster than the first shows how large the noise is. A run with 320 jobs, before the splice, gave 77.7 s and 76.8 s of CPU.
[A longer run on a quiet machine](earlier-runs-on-one-machine.md#daily-merges) came later.

## Tests
All on a busy machine, at about 087d66b7.

- `scripts/fuzz-sql 1000 10000` also makes 2,500 random changes, and compares the count or the error, and then the table's rows, with PostgreSQL's. 2,213 were compared and all agreed:
  902 changed rows, 1,090 changed none, and 221 failed in both. 287 were left out, for having several right outcomes, grouping sets, or another error in PostgreSQL.
  The run ended as failed all the same, because the first query of one seed took over 3 s to plan, at a load above 100.
- `./stowage bench faults --jobs 400 --faults 25 --seed 2001` kept every promise. Three clients add to the same balances by MERGE while a fourth inserts, deletes, compacts and
  re-splits. All 212 confirmed MERGEs were in the last tally.
- `scripts/simulate 0 200` passed, with 376 commits of deletion vectors and 116 changes that lost a race.
- `scripts/fuzz-second-layouts 1000 3000` passed, with 524 changes after which a table had deletion vectors.
