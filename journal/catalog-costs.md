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

## Conditions on system tables
The simplifier went through the whole condition for each row, so an IN list cost its length times the rows. Rows now pass the workers' compiled filter, in batches that double, so that a LIMIT still reads few.
A batch that fails is tried row by row, and a row that fails is left to a worker, as before.
