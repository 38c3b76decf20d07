# What a job and an idle minute cost the catalog

**In short.** The cost of a job, a commit or an idle minute should follow what it touches, and never the size of a table, the history or the cluster.

## Lists of files
**The problem.** With 600 stand-in workers, a job on one file of a table of 1,095 days took 9 to 16 s, and 0.3 s at 30 days. Begin and its pages sent all 657,000 files, 61 MB, and the coordinator pruned them afterwards.

| Option | For | Against |
|---|---|---|
| Begin carries each scan's condition | No further round trip | The state machine would evaluate expressions, and the log would store them for every later release to replay alike |
| Begin carries ranges of values | No kernels in the catalog | Only some conditions are ranges, so pruning would be written twice |
| Each scan fetches its files when it is planned | No list can lack a file | Row ids number a list, and must agree between the scans, re-plans and deletions of one attempt |
| **Begin names the subpartitions, and the coordinator asks for some** | One pruning, and the log is as it was | A few bytes for each day in each reply, and one more round trip |

The selection comes from the bound query, not from a plan. The query has the same rows over the selected files as over all, so every plan of it has too. A statement that gives no selection gets all files.
Tables of up to 128 files still come with Begin, and are pruned on the coordinator, so that the fuzzers' small tables take the same path. `TableExcerptTest` compares the catalog's selection with a filter over the whole list.
No index by block was needed: an attempt without a wanted day is skipped, and one column of the others is scanned.

A coordinator shares lists by version, selection and a digest of the holders. A counter of changes would have been simpler, but it would have had to be stored to mean the same on the next leader.
A list whose holders changed between its pages is not shared. Lists are shared whole and not by attempt, so after each INSERT the first job that reads a whole table fetches it again.

| Stand-ins, a busy machine, one run each | 30 days | 1,095 days |
|---|---|---|
| Before | 0.29 s | 8.6 s |
| After | 0.14 s | 0.08 s, on warmer nodes |

## The sweep for garbage
**The problem.** Once 20 tables had been replaced, an idle catalog took 2.7 cores instead of 0.08. Workers showed it 12,500 files a second for ever, and judging a kept file unpacked all 600 files of its attempt.

| Option | Against |
|---|---|
| Cache the unpacked attempts | A night keeps millions of files |
| One digest for each worker | It always differs while jobs run |
| Buckets by a hash of the attempt | Each running job disturbs another bucket |
| **128 buckets, with 64 neighbouring attempts in each** | 1 KB in each verdict |

The catalog keeps the sums as holders change, and its tests compare them with the live files after every command. A worker compares them with a listing, and shows only the buckets that differ, no faster than before.
A digest deletes nothing, so a wrong one costs only time or disk. A bucket that differs for good, as while collection is suspended, is shown again in every pass.

With both this and the references below, the idle catalog took 0.08 cores after the first night and 0.03 after the second. The digests were not measured alone.

## Writers of different days
**The problem.** 32 clients that each replaced their own day needed 21 attempts for each job, and published 2.3 a second. Any change of the table's rows was a conflict, and all losers ran again together.

A commit now names the subpartitions on which it depends, and the catalog compares the pinned version's files with the current ones. A condition cannot be sent, so the coordinator sends the days that it knows to fail the condition.
A day that appears meanwhile is thus a conflict, which is what `day >= 5` needs. REPLACE SUBPARTITION, and an INSERT whose keys include the day, name their own days instead, so a backfill of new days has no conflict.

The keys that an UPDATE infers for its table were inferred for the pinned rows. A commit over other writers' changes therefore keeps none, unless it only deletes. A night's jobs keep the old rule, since a receipt names one state as read and replaced.

| Where writers queue | Against |
|---|---|
| In the catalog, at Begin | Stored intents, and polling through the log |
| Only after a lost race | Each job still runs twice |
| **In each coordinator, before Begin** | Jobs of several coordinators still race, but only one from each |

The queue decides nothing about correctness, so a wait may simply end after five minutes. A job keeps its place through its attempts, and never joins once others may be waiting for it in the catalog, which would be a deadlock.
The backfill now takes 1.0 attempts, at 79 jobs a second against 9 for one client. `SubpartitionRaceScenario` requires the versions in the history to be those of a serial order.
Its first version failed every seed, since the simulation evicts any history that has no retention.

## Commands that hold up the others
**The problem.** DROP and TRUNCATE compressed the record of every file into the history, UNDROP and RESTORE unpacked them, and TRUNCATE also built the whole manifest.

Moving a table in several commands was rejected: garbage collection, repair, quotas and snapshots would each meet one that is half moved. The history instead takes the table's own immutable lists by reference.
Packing them is then only a change of representation, a few thousand files after each command, and only while they take over an eighth of the catalog's room. TRUNCATE works on an excerpt, and an expiry ends about 25,000 files at a time.

`LongCommandBenchmark 1095 10` gave these milliseconds of processor time for 657,000 files, in its third round on a very busy machine. The purge also ends 1,095 kept versions.

| | Begin | INSERT of a day | DROP | UNDROP | TRUNCATE | RESTORE | PURGE |
|---|---|---|---|---|---|---|---|
| Before | 18 | 53 | 1,840 | 1,640 | 3,580 | 2,342 | 1,174 |
| After | 1 | 20 | 23 | 21 | 38 | 65 | 166 |

**What still follows a size.**
- A COMMIT costs about 0.6 ms for each table, spread thinly over the history's pages. Putting off the history would leave 28% of it, so it needs another design.
  Renaming, dropping and committing 2,000 tables allocated 524 MB, and about 200 MB of that was a copy of a whole page for each changed key. A page that has just changed is now in runs of about 512 bytes, and a change copies one: 333 MB, with the same stored pages. The time was not measured again. Changing pages in place was rejected, because copies, streams and values all share them.
  A page now resumes its search where the last one ended. That took 3,000 tables from 2,844 and 2,157 ms to 2,115 and 1,421, in two rounds on a very busy machine.
- RESTORE reads each file's holders, a purge takes each file out of the workers' counts, and a small commit adds up the rows of all files. These are loops over arrays.
- The searches for repairs, compactions and outgrown ranges each pass over all tables, though not over their files.

## Three nights at 70 TB
`./stowage bench catalog-nights`, once, with the optimizing compiler and at a load of 80 to 140 on 32 cores. The times of waits and of the restart are therefore upper bounds.

| | Goal | Measured |
|---|---|---|
| The catalog's processor time in the third night, over the first | 1.2 | 0.78, or 11 ms for a job |
| Its cores when idle, after the first night and the third | | 0.20 and 0.22 |
| The longest wait of a command in the nights | 100 ms | 465 ms |
| The same during a DROP, UNDROP, TRUNCATE and purge of 657,000 files | 100 ms | 134, 161, 167 and 1,313 ms |
| A restart | 60 s | 129 s |

The first try had tables of days of 5 TB, which the system began to widen while they were loaded.

### Where that time went
async-profiler ran beside two further runs, with 3,000 jobs a night, at loads of 100 to 340. Elapsed times mean little there, so the figures are the catalog's processor seconds.

| Cause | What was done | Before | After |
|---|---|---|---|
| A restarting member decoded each request before declining it. After a purge 600 workers ask about thousands of files each, ten times a second until there is a leader. | Only a leader decodes | 69 | 0 |
| After each INSERT of a day, the search for compactions made an object of each file of the table | It lists only the subpartitions that were written twice or have lost rows | 69 | 5 |
| The search for repairs examined every file of a table that had a new version | It examines those that did not stay current in the same layout | 74 | 21 |
| The collector copied the searches' lists, and aimed at pauses of 200 ms | The two above, and a goal of 50 ms, which was not measured alone | 74 | 9 |

Of the collector's pauses, 231 took over 100 ms before and 12 after. The restart had also been timed with the start of three real workers, which the benchmark added by mistake.
It now needs about 20 processor seconds in a row: 8 for the snapshot of 95 MB, 8 for the log after it, and the rest to start. At a load of 220 that still took over a minute.

In the nights, no command or read held the state's lock for more than 24 ms of processor time, and applying a job's commands takes 1 to 2 ms. The probe still waited up to 451 ms, so the rest is spent waiting for a core or the disk, or in the collector.
The remainder of a job's 15 ms is the periodic searches and the compiler, which follow the night's length and not its jobs, and coding and sending messages.

A wrong guess: the profile put a fifth of an INSERT into the lookup of an attempt in an immutable map, and we blamed linear probing. Guava's map changed nothing. The samples belong to the loop that follows, which adds up the rows of all files.

**Still over 100 ms.**

| Command | Processor time | What stands in the way | To try |
|---|---|---|---|
| A purge of 657,000 files and 1,095 versions | 341 ms in code that runs for the first time | Each file leaves its workers' counts and digests, and each version leaves several pages | Hide the table at once, and let expiry end its versions, which already goes in steps. Erasure and quotas must then wait for those steps. |
| A COMMIT of many tables | 0.5 ms for each | The history is 70% of it, and no single part of that is over a seventh | One entry in the history for the whole transaction, spread over its tables by later commands |

A purge no longer builds empty lists of holders for the files that it ends, which had been half of what ending the versions cost.

## The four stress runs
Once each, after all of the above, at loads of 170 to 270.

| Figure | Goal | Measured |
|---|---|---|
| The idle catalog after a second night, over the first | 2 | 1.3, with 0.06 and 0.08 cores |
| A job on one day of 1,095, over one of 30 | 1.5 | 0.8, with 0.23 and 0.20 s |
| Attempts for each job of 32 writers of different days | 1.1 | 1.0 |
| A table of 1,096 days in 600 slices is copied, sorted, altered, updated, regrouped and compacted | It works | It does. It has one file for each day; [a full one](widths-that-pay.md#years-of-days) was tried on stand-ins. |

## Conditions on system tables
The simplifier went through the whole condition for each row, so an IN list cost its length times the rows. Rows now pass the workers' compiled filter, in batches that double, so that a LIMIT still reads few.
A batch that fails is tried row by row, and a row that fails is left to a worker, as before.

## Reads that pile up
On 600 workers the leader once had 26,204 reads waiting for the state's lock, and did not recover. A caller asks again after 2 s, and its first read stayed in the queue.
`ReadQueue` now drops a read whose caller has left. It also lets one read at a time ask for the lock, so that a command waits behind at most one.

We had guessed that our own export of `system.stages` set it off. A profile on 493 machines showed a likelier cause: a fifth of the leader's samples were snapshots of all tables, taken under the lock.
Any ordinary user's query of any system table took one, since her rights were part of it, and the benchmark's users ask once in each session. That cost grows with the rate times the tables.
Her rights to tables are now fetched only by a system table that lists some. One that does still costs a pass over all tables under the lock.
