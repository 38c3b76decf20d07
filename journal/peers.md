# Spark and DuckDB as the systems to compare with

**In short.** The other systems are tuned, and take turns with Stowage on the same cores and the same jobs.

Stowage's targets are ratios to Spark and DuckDB, so a slow peer would be a false gain. This is how they are run, and what was
tried to make them faster. **All timings before "On a quiet machine" are from a 32-core machine with a load average of 35 to 155 from other work**, with the
peer pinned to 16 cores. Jobs an hour swung by a factor of two with that load, so the choices follow processor seconds, and a gap
under 15% is a tie. Only DuckDB's threads have been tried again since; `--spark-buckets`, `--spark-set` and `--duckdb-set` do that.

## Taking turns
Two runs of DuckDB with nothing changed once differed by a third. So `--contestants` loads each system once and has them run the
same new jobs in each round, with another going first each time, and only figures of one round are divided. A turn starts when
all the contestants' processes together use under 0.3 cores, or after 20 s. The report has the processor time of the running
system and of the idle ones: an idle Spark took 0.2 s during DuckDB's turn.

## Spark
A master, four workers with a loopback address each, four executors and a driver. The driver is a Maven project outside the main
build, fetched and built when Spark first competes. It does not inherit our POM, which would swap its Netty and Jackson for ours.
It takes SQL on its standard input, so it needs no port and ends with the benchmark.

Hash tables are bucketed and sorted, one file to a bucket; range tables are sorted files; all are analysed. Job outputs are plain
Parquet unless the job declares a layout, since Spark cannot record the one that a plan happened to deliver. Its bytes are the
compressed shuffle as written, plus each broadcast once for each executor that fetched it.

Freight at scale 1, 8 jobs at a time, one session, one run for each line. Each run had the same 80 jobs with their dates moved by
a day, so that the weight stayed the same but generated code was not simply found in the cache.

| Warm-up: jobs run before | 0 | 80 | 160 | 240 | 320 | 400 |
|---|---|---|---|---|---|---|
| Processor seconds | 569 | 342 | 338 | 284 | 281 | 277 |
| Jobs an hour | 6,600 | 12,100 | 10,000 | 13,000 | 12,600 | 10,200 |

So Spark warms up on at least 400 jobs. The usual default, as many as are timed, could have cost it a fifth.

| Buckets | Shuffle partitions | Broadcast up to | Also | Processor s | Jobs an hour | Wire MB (broadcast) | Load |
|---|---|---|---|---|---|---|---|
| 16 | 16 | 10 MB | | 277, 277 | 10,200, 9,500 | 1,131 (377) | 40, 55 |
| 16 | 8 | 10 MB | | 288 | 9,600 | 1,092 (349) | 45 |
| 16 | 64 | 10 MB | | 293 | 9,700 | 1,152 (361) | 49 |
| 16 | 16 | 1 MB | | 282 | 9,600 | 863 (45) | 55 |
| 16 | 16 | 64 MB | | 371 | 7,000 | 2,611 (2,014) | 54 |
| 8 | 8 | 10 MB | | 248 | 12,400 | 1,094 (375) | 53 |
| 4 | 4 | 10 MB | | 200 | 14,600 | 1,005 (321) | 52 |
| **4** | **4** | **1 MB** | | 220 | 10,800 | 791 (43) | 57 |
| 4 | 4 | 1 MB | hash joins preferred | 242 | 9,000 | 783 (34) | 71 |
| 4 | 4 | 1 MB | that, and LZ4 for Snappy | 201 | 12,400 | 788 (39) | 77 |
| 4 | 4 | 1 MB | those, and no join reordering | 205 | 11,600 | 759 (37) | 72 |
| 2 | 2 | 1 MB | hash joins, LZ4 | 181 | 10,500 | 741 (30) | 74 |
| 4 | 4 | 10 MB | hash joins, LZ4 | 221 | 7,600 | 983 (300) | 89 |

- **Wrong guess: a bucket for each core.** Four buckets took a quarter less processor time than sixteen. Two took less still, but
  would leave cores idle whenever a job is being planned or waits for an input (reasoned: the load hid it). The default is two
  tasks a core over the jobs at a time, times the square root of the scale. That growth is a guess; only scale 1 was tuned.
- **A broadcast limit of 1 MB** ties with Spark's 10 MB in time and moves a fifth fewer bytes. It is kept because it is the harder
  comparison for our target on bytes.
- The other settings tied, and stay at Spark's defaults.

## DuckDB
One process on Parquet. It sorts its inputs as the layouts say, but is not required to sort the one output that declares a layout.
Freight at scale 1, three rounds of 120 jobs, all variants in turn in each round, load 115-135:

| Change from 16 threads, 8 jobs at a time, sorted Snappy files | Processor seconds | Thousand jobs an hour |
|---|---|---|
| none | 50, 55, 60 | 38, 35, 39 |
| inputs in random order | 68, 74, 74 | 34, 21, 32 |
| **LZ4** | 50, 46, 52 | 51, 30, 44 |
| no compression | 45, 48, 51 | 60, 29, 49 |
| `preserve_insertion_order` off | 50, 53, 52 | 58, 46, 41 |
| **8 threads** | 43, 45, 48 | 56, 56, 51 |
| 32 threads | 64, 60, 58 | 33, 42, 42 |
| 4 jobs at a time | 55, 52, 54 | 25, 49, 35 |
| 16 jobs at a time | 52, 51, 57 | 30, 55, 36 |
| inputs in DuckDB's own tables, in memory | 49, 47, 43 | 32, 52, 51 |

Sorted inputs save it a quarter. LZ4 took no more processor time in any round, and is what Stowage writes. **Wrong guess: as many threads as
cores.** The eight submitting threads work too, so 16 meant 23 on 16 cores. It now gets 9, which makes 16. A quiet machine
showed a smaller gain, below.

## Checking three systems' answers
Values are compared for all of them. Spark agreed with the reference on all 40 templates and TPC-H's 22 queries, at scale 0.05.

- The reference's tables are made once, and a round's answers once for all contestants.
- A table's series is cut into slices of 524,288 that are inserted side by side. Scale 1 took 7.7 s, for 58 processor seconds.
- An answer with no DOUBLE column is accepted if its row count and sum of row hashes agree. Only otherwise are the rows paired,
  which also shows the wrong ones. The gain from this alone was not measured.
- At scale 10, making the reference's tables and checking 40 answers took 3 min 43 s, at a load of 120-155. The whole run on
  DuckDB, which makes the tables a second time, took 1,450 processor seconds.

## Under faults
Every job has a key, and is sent again through any coordinator while its outcome is unknown, 200 times at most. A frozen
coordinator closes no socket, so 60 s of silence counts as unknown too (not tried). With one of two coordinators killed three
seconds into a night of 120 jobs, all were right, each had one row in `system.jobs`, and the slowest took 8.7 s.

## On a quiet machine
At ea9e2d5, DuckDB ran with 9 and with 16 threads (`--contestants duckdb --seed 310 --duckdb-set threads=N`). The two ran side by side,
each on its own 16 cores of an otherwise idle machine, so their rates compare with each other but not with those of a run alone.

| Thousand jobs an hour, by round | 9 threads | 16 threads |
|---|---|---|
| Night, scale 1, 120 jobs | 100, 155, 148 | 96, 144, 136 |
| TPC-H, scale 1, 66 jobs | 189, 182, 168 | 171, 190, 173 |
| TPC-H, scale 10, 22 jobs | 12.8, 15.6, 15.0 | 12.7, 13.5, 15.0 |

Nine threads are 4 to 9% better for the night and tie for TPC-H, so they stay.

**Not tried again:** DuckDB on the night at scale 10, its other settings, and all of Spark's. On the quiet machine Spark kept about 14.5
of its 16 cores busy, so choosing by processor seconds was probably sound at scale 1. Its buckets at scale 10 are still a guess.

In one round of [the night at scale 10](../docs/performance.md#the-night-at-scale-10), DuckDB ran 25 times slower than in the others,
and two jobs failed on a full disk while spilling. The cause is not known. Its memory limit is the first setting to look at.
