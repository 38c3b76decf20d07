# Spark and DuckDB as the systems to compare with

**In short.** The other systems are tuned, and take turns with Stowage on the same cores and the same jobs.

Stowage's targets are ratios to Spark and DuckDB, so a slow peer would be a false gain. This is how they are run, and what was
tried to make them faster. **All timings before "On a quiet machine" are from a 32-core machine with a load average of 35 to 155 from other work**, with the
peer pinned to 16 cores. Jobs an hour swung by a factor of two with that load, so the choices follow processor seconds, and a gap
under 15% is a tie. [The settings were tried again later](#on-a-quiet-machine), and that section has the present defaults.
`--spark-buckets`, `--spark-set` and `--duckdb-set` try others.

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
The settings were tried again on a 32-core machine that ran nothing else, two trials at a time on 16 cores each. Each trial loaded the
tables once, and changed the settings between runs of the same jobs. Answers were not checked in these trials, but they are in
[the recorded runs](earlier-runs-on-one-machine.md). Cells are thousand jobs an hour, with processor seconds in brackets.

### Spark
Four executors of four cores. Scale 1 had two passes of 80 jobs, the second in reverse order. Scale 10 had one pass of 40 jobs.

| Change | Scale 1, from 4 buckets | Scale 10, from 16 buckets |
|---|---|---|
| none | 13.7 (294), 20.1 (194) | 3.5 (619), 3.8 (576) |
| adaptive execution off | 11.8 (331), 18.3 (209) | 3.8 (581) |
| hash joins preferred | 11.4 (345), 18.3 (211) | 3.3 (660) |
| LZ4 for Snappy | 13.0 (297), 16.6 (226) | 3.8 (573) |
| broadcasts up to 10 MB | 11.0 (353), 16.1 (236) | 3.7 (596) |
| 8 shuffle partitions | 13.0 (301), 18.7 (202) | 3.9 (572) |
| 48 shuffle partitions | | 4.2 (525) |
| 2 buckets | **17.9 (211), 22.5 (166)** | |
| 8 buckets | 14.1 (281), 16.3 (238) | 3.8 (576) |
| 2 buckets, hash joins, LZ4 | 16.2 (230), 21.2 (175) | |
| hash joins, LZ4, not adaptive | 15.1 (266), 15.7 (245) | |
| those, and broadcasts up to 10 MB | 12.4 (313), 15.5 (246) | |
| 8 buckets, hash joins, LZ4, broadcasts up to 10 MB | | **4.1 (520)** |
| one executor of 16 cores | 21.3 (194), 24.9 (163) | |

- **Wrong guess: two buckets leave cores idle.** They were 31% and 12% faster than four, so the default is now one task a core.
- At scale 10 the two best lines tie, and the one with less processor time is the default. They were not tried together, and the trial's
  time ran out before four buckets were tried. The host was not calm in this trial, so gaps under 10% mean little.
- **One large executor is faster**: by 19% and 11% over the best line, and it was not tuned. It compiles each job's code once, and shuffles
  through no socket. It is not the default, because the targets compare four workers with four. Against it, our ratios would be that much lower.

### DuckDB
| Change from 9 threads | Night, scale 1 | TPC-H, scale 1 | TPC-H, scale 10 |
|---|---|---|---|
| none | 115, 149, 166 | 193, 178, 188 | 21.8, 21.3 |
| 6 threads | 113, 137, 157 | 166, 170, 168 | 18.4, 19.8 |
| 12 threads | 132, 134, 159 | 167, 180, 182 | 21.5, 19.9 |
| 16 threads | 137, 125, 160 | 168, 179, 186 | 20.1, 19.1 |
| **`preserve_insertion_order` off** | 171, 149, 174 | 170, 195, 194 | 21.8, 20.8 |
| **the allocator's background threads** | 143, 152, 203 | 206, 230, 205 | 21.9, 21.5 |
| **the allocator keeps freed memory** | 139, 147, 196 | 226, 218, 203 | 20.6, 21.0 |

Nine threads stay, and the last three settings are now used together. **Their gains did not add up.** In a second trial, all three together
gave 128, 127 and 175 for the night against 130, 118 and 167, and 263, 260 and 268 for TPC-H against 260, 250 and 258. An earlier trial,
at ea9e2d5, had also found 9 threads 4 to 9% better than 16 for the night, and equal for TPC-H.

### Why DuckDB stalled at scale 10
In an earlier recorded round DuckDB ran 25 times slower than in the others, and filled the disk by spilling. In the trial above, single jobs
took 49, 33 and 19 s where a whole round takes 7, and the trial did not finish.

**Wrong guess: it lacks memory.** It had 100 GB. At scale 3, with a limit of 8 GB, its hash tables took 1 to 2 GB in most rounds, but jumped to
10 GB, spilling included, in 2 of 20. With spilling turned off (an empty `temp_directory`) they stayed under 1.8 GB in 18 rounds of 18. We suppose
that an aggregate changes to its spilling form when other jobs hold reservations, but did not confirm that. The timed DuckDB now does not spill.

| Night, scale 10, without spilling | Five rounds of different weight |
|---|---|
| nothing else changed | 23.0, 18.7, 22.2, 14.7, 12.6 |
| **with the three settings above** | 23.8, 22.8, 22.1, 13.0, 11.8 |
| those, and 12 threads | 23.8, 21.7, 24.7, 13.7, 13.1 |
| those, and a memory limit of 24 GB | 22.4, 19.8, 23.2, 13.9 |

No job stalled in these 19 runs, and the hash tables stayed under 3.3 GB. The lines tie. A first try at this trial had run out of time before it printed
anything, on a slow host, so it tells nothing either way.

### The night at scale 10 had not regressed
It did 2.5 times DuckDB's jobs at 9615486, and later only 1.8 times. So the two builds took turns at the same 80 jobs (seed 360), with equal checksums.
The old one did 25,672, 26,860 and 28,301 jobs an hour, and bb4ff64 did 29,352, 30,475 and 31,139, which is **1.10 to 1.14 times as many**.
The 2.5 came from a DuckDB that did about 10,000 jobs an hour in that run.
