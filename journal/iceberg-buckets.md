# Reusing Iceberg's buckets and order

## The problem
The customer's tables are in Iceberg, bucketed and sorted by Spark. A reader that ignores this shuffles 70 TB once to copy them in, or every
night if the lake stays the source. But the layout is only a claim in a manifest, which any writer can get wrong, and promise 3 allows no
skipped shuffle on trust.

## Buckets as intervals
Our schemes are intervals of a 64-bit space. Iceberg's buckets are remainders: `murmur3(key) mod N`.

| Option | Result |
|---|---|
| A third kind of routing, with alignment rules of its own | Reasoned. Placement, splitting, compaction, task planning and the checker would each need a second case. |
| Route by the bucket number | Reasoned. Tables of 8 and 16 buckets would have different routings, and a bucket could not be split. |
| **Order keys by (hash mod m, the hash's bits reversed), where m is the odd part of N** | Each bucket is one of N even intervals. `Routing.Hash` gained a function, and nothing that handles schemes changed. |

`BucketRoutingTest` compares it with Iceberg's own transform: 140,000 keys of seven types for each of ten counts from 1 to 131,068, with no exception.
NULL keys, which Iceberg keeps outside all buckets, share the partition of bucket 0.

That aligns counts with the same odd part, such as 16 and 64. It does not align 16 and 24. But 24 buckets are also 8, under the modulus 1, so
a scan offers one scheme for each odd divisor. Since any worker can read any external file, a scan also delivers coarser schemes than its
own, which a stored table cannot. The join of 16 and 24 then runs in 8 tasks and reads each file once. Reading files several times, for more
tasks, is allowed too. It is charged as network traffic, so that it cannot pass for a free broadcast.

## What it saves
`scripts/bench-iceberg`: 10 million orders and 40 million lines in a local folder, 4 workers of 2 cores, medians of three runs. **The machine was
busy with other work** (load 110 on 32 cores), so the times are rough. The bytes are exact. On one machine a shuffle costs no network time.

| Job | aware | blind | Shuffled by aware | by blind |
|---|---|---|---|---|
| Join 16 buckets with 16, and sum | 0.99 s | 2.21 s | 288 bytes | 520 MB |
| 16 with 64 | 1.01 s | 2.07 s | 288 bytes | 520 MB |
| 16 with 24 | 1.20 s | 2.22 s | 144 bytes | 520 MB |
| Copy the lines in, bucketed and sorted | 1.25 s | 1.60 s, and sorts 40 million rows | 0 | 520 MB |

The few bytes are the partial sums. Without an aggregate, `IcebergWithSparkTest` joins tables that Spark wrote, of 8 buckets with 8, 16, 2 and 12, with
0 bytes and no sort. The times of aware include checking every row; that cost was not measured apart.

## Checking the claims
| Option | Result |
|---|---|
| Check each row as it is read | **Wrong.** A merge join stops when one input ends, an empty input means the other is never opened, and a run-time filter drops a stray row unseen. The task that should have had that row never learns of it. With only this, two tests of `IcebergFalseClaimsTest` get wrong rows. |
| A stage that verifies all files first | Reasoned. It reads the keys twice, and every job waits for it. |
| Remember verified files, which never change | Not built. It would let later jobs skip the checks and prune by bucket. It needs a store that is shared and bounded. |
| **Check as rows are read, before run-time filters, and read the rest of each file before the task reports** | No second read. A LIMIT or an empty input no longer saves the scan. |

Three rules follow from the same argument.
- No file is skipped for its bucket. Iceberg's planner turns `id = 7` into a bucket by itself, so it is given `id >= 7 AND id <= 7`. The plan checker
  rejects an external scan that prunes intervals.
- A scan claims only what its plan needs. A stored table's scan always claims its partitioning, which is free there, and would cost a check here.
- Rows that fail the scan's own filter need no check, since they matter to no task. So files and row groups may still be skipped by their bounds.
  Bounds are trusted, as every reader of Iceberg trusts them; the alternative is never to skip anything.

On a false claim the job starts again and sees no layout in any of its external tables. Distrusting only the one file would keep more, but
a table with one bad file tends to have many, and each would cost an attempt. What the first attempt shuffled counts as `retry_bytes`. The byte bound takes
nothing from a manifest: its row counts are estimates, and with delete files they are too high.

`IcebergRandomLayoutsTest` runs 13 kinds of query over tables with random counts, changed specs, NULL keys and stray rows, against the naive plan on
stored copies. Forty seeds, 520 queries, found no wrong answer and no breach of the bound. The layout fuzzer does not generate stored tables that are
`PARTITIONED BY BUCKET`. Changed to do so for one run, it passed 1,200 jobs.

## Wrong guesses
- We expected `CREATE TABLE AS` to keep the buckets by itself, as it keeps a stored table's layout. It dropped them: the penalty for an output without a layout
  is 5% of an exchange, on purpose, and an external scan has a cheaper way to run. A plain copy of an external table now pays in full for what it drops.
- We expected two buckets to be abandoned on any cluster. On 100 cores the cost model keeps them, because idle cores are charged at a tenth. On 4,800 it shuffles.

## What is left
- Every job over a table that lies loses its first attempt again.
- A point lookup reads the key column of every bucket whose bounds allow it.
- Spark's own and Hive's bucket functions are not routings. Files that claim no sort order are not tried for the table's.
