# The scoreboard

## The problem
The next changes rewrite placement, scheduling, the engine and the encoding, and each can gain on one workload what it loses on another. There was no
fixed set of measurements to compare two builds by, and the main figure was wrong. `jobs_per_hour` stopped its clock at the last job, although a job is
published at two copies. On capped links it printed about 4,470 jobs an hour where 2,692 was true, so a change that put third copies off would have
looked like a gain.

`./stowage bench scoreboard` now runs seven fixed lines on any build. [The manual](../docs/benchmarks.md#the-scoreboard) says what each does.
**Add the rows of each large change below.** A change to a line's command needs new rows for the build that it is compared with.

## The rows
They are from an otherwise idle machine of 32 cores (AMD EPYC, virtual, on a host with other tenants), with `--seed 1001`. Each cell has three runs, in
their order. Every answer was right, and no job failed. A build is trained as `./stowage` trains it.

### cbe1aa43
Measured with `--launcher`, by the `bench` that added the scoreboard. Each line had a fresh machine. All seven take 15.3 minutes.

| Line | Main figure | | Processor ms for a job | MB for a job | Seconds for the line |
|---|---|---|---|---|---|
| `night-1` | Jobs an hour | 130,088; 141,680; 155,170 | 595; 598; 577 | 4.68 | 121; 116; 96 |
| `night-10` | Jobs an hour | 21,966; 25,038; 24,689 | 3,289; 3,303; 3,276 | 36.7 | 207; 168; 157 |
| `tpcds` | Jobs an hour | 65,589; 62,175; 62,708 | 1,331; 1,490; 1,519 | 10.4 | 133; 124; 120 |
| `capped-links` | Jobs an hour | 2,761; 2,998; 2,879 | 2,542; 2,648; 2,779 | 21.6; 21.8; 23.1 | 227; 215; 223 |
| `many-workers` | Processor time, 128 workers over 8 | 10.6; 8.27; 8.41 | 4,209; 3,550; 3,605 | 4.16; 4.15; 4.15 | 136; 121; 120 |
| `small-beside-large` | p99 beside, over p99 alone | 329; 343; 369 | 110; 118; 111 | 1.00 | 76; 73; 76 |
| `late-fault` | What remains, over the whole job | 1.42; 1.54; 1.43 | 30,180; 27,190; 32,850 | 669 | 92; 82; 93 |

| Line | Details |
|---|---|
| `night-1` | Over DuckDB's rate: 0.48; 0.52; 0.53. DuckDB's processor ms for a job: 337; 340; 309. Compilers took 8 to 9% of ours. |
| `night-10` | Compilers took 9%. |
| `tpcds` | Over DuckDB's rate: 0.44; 0.41; 0.40. Exchanges: 1,036 MB. Queries over twice DuckDB's processor time: 53; 40; 43. |
| `capped-links` | The jobs took 97.1; 94.7; 95.1 s, and their third copies 59.4; 49.4; 55.0 s more. The kernel carried 2,595; 2,611; 2,772 MB. Second layouts moved 245 to 248 MB. |
| `many-workers` | Packets, 128 workers over 8: 22.2; 21.3; 21.9. Jobs an hour on 128: 23,395; 28,631; 28,718. |
| `small-beside-large` | p99 alone: 71; 73; 73 ms. Beside: 23.5; 25.0; 26.8 s. The longest long job: 32.5; 33.1; 34.8 s. |
| `late-fault` | The main figure is the worker's. After the coordinator: 1.02; 1.06; 1.03, with 6.5 to 6.7 s of detection left out. With a slow worker: 2.74; 3.06; 2.82. The healthy job: 8.07; 6.97; 8.53 s. |

TPC-DS, each query alone, in the second run:

| Queries | Processor ms | DuckDB's | Exchanges, MB |
|---|---|---|---|
| 4 | 23,690 | 2,740 | 421 |
| 11 | 14,610 | 1,140 | 288 |
| 67 | 6,780 | 2,920 | 66 |
| All for tuning | 94,800 | 39,830 | 950 |
| All held out | 38,230 | 25,860 | 85 |

### PostgreSQL's NUMERIC, ids, claimed keys and the task scheduler
Each line alternated with cbe1aa43 on one machine, and that ran first. `night-1` is of 5b5bbc3f, and `small-beside-large` of fabe1883.

| Line | Build | Main figure | Processor ms for a job | MB for a job | The cores' wait for the host, s |
|---|---|---|---|---|---|
| `night-1` | cbe1aa43 | 105,069; 148,572; 154,403 | 680; 594; 562 | 4.69 | 164; 55; 13 |
| | New | 146,095; 115,158; 148,947 | 588; 687; 634 | 4.46 | 140; 148; 1 |
| `small-beside-large` | cbe1aa43 | 340; 275; 230 | 149; 160; 138 | 1.00 | 17; 126; 82 |
| | New | 0.86; 1.16; 0.76 | 136; 165; 165 | 1.00 | 34; 45; 119 |

The ratio of the small jobs is the scheduler's gain alone, and the 5% of the bytes are NUMERIC's. The night's median rate is 1.7% lower, far inside the noise. But in the one quiet pair the rate was 3.5% lower and the
processor time 13% higher, and the medians of processor time differ by 7%. So a cost of that size is not ruled out, and it was not traced to any one change.

### Placement groups, the new engine, pages, computed copies and stealing
In each table two builds alternated on one machine, and the upper one ran first. Unless a table says otherwise, it shows all changes between its commits together.
`night-1`, `tpcds` and `small-beside-large` have no rows for these changes yet.

**`late-fault`, seed 1002.** No job was wrong or failed.

| Build | After a worker's kill | After the coordinator's | With a slow worker | The healthy job, s | Processor ms for a job | MB for a job | The cores' wait for the host, s |
|---|---|---|---|---|---|---|---|
| cbe1aa43 | 1.33; 1.72; 1.39 | 0.927; 1.22; 1.56 | 3.21; 3.13; 3.62 | 12.8; 7.07; 8.91 | 48,770; 28,120; 33,960 | 669 | 94; 0; 1 |
| 9c55aed6 | 0.515; 0.837; 1.07 | 0.220; 0.336; 0.345 | 1.19; 1.57; 1.50 | 10.2; 6.85; 6.92 | 39,270; 27,520; 28,070 | 967; 962; 962 | 81; 0; 0 |

The main figure is the larger of the first two, and it misses the goal of 0.6. The new build's first ratios are too good, since they divide by a slow healthy run: after the worker's kill,
5.27, 5.73 and 7.41 s remained, against cbe1aa43's 17.0, 12.1 and 12.4 s. **The healthy job sends 44% more bytes than before.** These runs do not show why.
Detecting the coordinator's death, which is left out, took 7.68, 6.88 and 6.71 s, against 6.60, 6.68 and 5.75 s.

**`night-10`, seed 1002.** No job was wrong or failed.

| Build | Jobs an hour | Processor ms for a job | MB for a job | Exchanges, MB | Copies, MB | The cores' wait for the host, s |
|---|---|---|---|---|---|---|
| cbe1aa43 | 22,163; 29,952; 19,171 | 3,210; 3,160; 3,225 | 49.1; 49.2; 48.7 | 1,715; 1,718; 1,707 | 2,209; 2,222; 2,187 | 176; 132; 782 |
| 9bb2b61e | 33,934; 34,311; 36,376 | 2,908; 2,841; 2,650 | 47.7; 48.6; 49.3 | 2,394; 2,487; 2,541 | 1,411; 1,402; 1,405 | 14; 14; 39 |

By the medians, a job takes 0.89 of cbe1aa43's processor time and 0.99 of its bytes, where the goal for each is a third. The median rate is 1.55 times as high, but that overstates the gain,
since cbe1aa43 waited longer for the host in every pair. In the quietest pair it is 1.15 times. Copies fell by 36%, but **exchanges grew by 45%,** although `shuffled_bytes` fell from 7,382 to 7,250 MB.
The two `visits` jobs shuffle the same 348.5 MB in both builds, and send 141, 131 and 114 MB instead of 44. That points to how exchanges are coded on these uncapped links, but it was not traced.
The kernel carried 3,435, 3,513 and 3,570 MB, against 3,784, 3,776 and 3,703. The jobs' p99 was 3.91, 3.85 and 3.38 s, against 3.90, 3.54 and 5.12 s.

**`night-10`, seed 1001,** at an earlier commit. The ranges of the rates overlap, as do those of the processor times.

| Build | Thousands of jobs an hour | Processor ms for a job | MB for a job |
|---|---|---|---|
| cbe1aa43 | 43.9; 47.8; 47.5 | 2,249; 2,041; 2,066 | 36.9 |
| 9b8ffd75 | 50.6; 49.0; 45.6 | 1,950; 1,942; 2,166 | 35.1 |

**`many-workers`, seed 421.** The comparison is with 7b34d893, not cbe1aa43. [The entry on placement groups](placement-groups.md) has the details.

| Build | Processor time, 128 workers over 8 | The same without compilers | Packets, 128 over 8 | Jobs an hour on 128 |
|---|---|---|---|---|
| 7b34d893 | 9.16; 8.94; 10.9 | 8.45; 7.77; 8.30 | 21.4; 21.0; 22.4 | 25,593; 26,688; 16,631 |
| d3ac284a | 2.02; 1.63; 1.53 | 1.61; 1.20; 1.17 | 1.38; 1.13; 1.18 | 53,177; 94,643; 82,803 |

On 8 workers, the processor time of the 80 jobs rose from 35 to 43 s, and the compilers' part of it from 12 to 18 s.

**`capped-links`, seed 421.** Both rows are of aa00aaab, before the new exchange, so they show [computed copies](computed-copies.md) alone. The row of cbe1aa43 above has another seed, and did not alternate with these.

| `STOWAGE_COMPUTED_COPIES` | Jobs an hour | The kernel's MB, for all 120 jobs | Processor seconds, for all |
|---|---|---|---|
| `never` | 4,718; 4,667; 4,204 | 1,819; 1,819; 2,014 | 376; 335; 368 |
| `auto` | 5,307; 5,604; 4,793 | 1,497; 1,479; 1,634 | 401; 422; 447 |

### Fewer bytes, and fuller links
**`capped-links`, seed 637,** which had not been used for tuning. The builds alternated, and no job was wrong or failed. [The entry](fewer-bytes.md) has the steps, but the rows show all changes between the commits.

| Build | Jobs an hour | The kernel's MB | The same, less the bytes that `reused_barcodes` reported | Jobs, and then third copies, s | Processor s | Of which compilers |
|---|---|---|---|---|---|---|
| cbe1aa43 | 3,204; 3,096; 3,151 | 2,373; 2,502; 2,466 | 2,159; 2,288; 2,252 | 84 + 50; 89 + 50; 89 + 48 | 313; 335; 359 | 56; 63; 72 |
| 2c4478c1 | 7,816; 8,621; 6,960 | 1,004; 948; 1,110 | 965; 909; 1,071 | 47 + 8; 43 + 7; 51 + 12 | 424; 419; 420 | 146; 146; 141 |

By the medians that is **2.48 times the jobs on 0.41 of the bytes,** and 0.43 without `reused_barcodes`. Both miss their goals. Second layouts took 240 MB before and 42 now.

### After tuning the engine and the pages
These runs have seed 1003, which had not been used for tuning. In each table the builds alternated on one machine, and cbe1aa43 ran first. The rows show all changes between the commits together.

**`night-10`.** No job was wrong or failed. This line does not time DuckDB.

| Build | Jobs an hour | Processor ms for a job | Compilers, % | MB for a job | Exchanges, MB | Copies, MB | The cores' wait for the host, s |
|---|---|---|---|---|---|---|---|
| cbe1aa43 | 43,240; 40,350; 41,761 | 2,282; 2,400; 2,397 | 5.6; 7.9; 7.9 | 36.8 | 1,253 | 1,691 | 20; 11; 6 |
| 5c9fdcf7 | 53,317; 56,232; 47,887 | 1,918; 1,765; 2,017 | 7.1; 17.3; 7.5 | 27.8; 27.9; 27.9 | 1,149; 1,152; 1,150 | 1,077 | 11; 2; 45 |

By the medians that is **1.28 times the jobs, on 0.80 of the processor time and 0.76 of the bytes.** The goals are three times, a third and a third. The kernel carried 1,930 to 1,938 MB, against 2,824 to 2,829.
The jobs' p99 was 2.21, 2.18 and 2.38 s, against 2.38, 2.60 and 2.68 s. Without the compilers, the 80 jobs took 143, 117 and 149 processor seconds, against 172, 177 and 177:
the run in which the compilers worked most needed a fifth less for the rest. That was not traced. Nor was it traced why cbe1aa43's third line took 277 s instead of about 100; its timed jobs were no slower.

**`night-1`.** No job was wrong or failed.

| Build | Jobs an hour | Processor ms for a job | Compilers, % | MB for a job | Over DuckDB's rate | DuckDB's processor ms for a job | The cores' wait for the host, s |
|---|---|---|---|---|---|---|---|
| cbe1aa43 | 110,483; 162,056; 151,362 | 671; 555; 608 | 8.8; 8.1; 8.0 | 4.84 | 0.42; 0.54; 0.46 | 359; 327; 300 | 502; 3; 1 |
| 04c8926c | 232,338; 253,242; 260,050 | 352; 348; 344 | 11.2; 12.4; 12.8 | 3.41; 3.41; 3.42 | 0.81; 0.78; 0.80 | 338; 307; 304 | 157; 4; 1 |

By the medians that is **1.67 times the jobs, on 0.57 of the processor time and 0.70 of the bytes,** and 0.80 of DuckDB's rate. The goals are 2.5 times the jobs, and twice DuckDB's.
The workers' cores were busy for only 59 to 66% of the time.

**`tpcds`.** No job was wrong or failed.

| Build | Jobs an hour | Processor ms for a job | Compilers, % | MB for a job | Over DuckDB's rate | DuckDB's processor ms for a job | Queries over twice DuckDB's processor time | The cores' wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| cbe1aa43 | 50,646; 65,270; 77,297 | 1,665; 1,428; 1,256 | 7.1; 6.8; 6.9 | 10.4 | 0.38; 0.42; 0.38 | 741; 668; 514 | 51; 44; 44 | 204; 33; 5 |
| cd7f0105 | 81,161; 84,530; 105,244 | 992; 1,031; 869 | 10.6; 13.0; 14.0 | 3.38; 3.44; 3.37 | 0.59; 0.54; 0.59 | 698; 650; 582 | 35; 34; 32 | 77; 22; 1 |

By the medians that is **1.30 times the jobs, on 0.69 of the processor time and 0.33 of the bytes. The held-out queries gained little.** Each alone, they took 35.5, 32.6 and 31.5 processor seconds
against 43.1, 38.5 and 33.6, and exchanged 88 MB against 85. Those for tuning took 54.6, 49.2 and 48.4 s against 108.4, 100.0 and 84.9, and exchanged 248 MB against 950. Queries 4 and 11 account for 624 of the 700 MB saved.

## How far to trust them
- **Rates follow the host.** The machine's cores waited for the host's for 500 to 1,400 processor seconds in each run of `night-10`, and for over 200 in
  the first two of `night-1`. Those rates are too low: the third run of `night-1`, which hardly waited, was 19% faster than the first. The nights' processor time
  and bytes stayed within 4%. So time two builds alternately on one machine, and do not compare a new rate with this table alone.
- **The 128 workers are not warm.** Each sees a sixteenth of the rows that one of 8 sees, and even the 8 used 1.7 to 1.9 times their cores, probably on compiling.
  `cpu_ratio_without_compilers` was added for that after these runs, and is not yet recorded.
- **The count of queries over twice DuckDB's time is noisy,** since each query runs once and processor time comes in steps of 10 ms for each of twelve nodes.
- **`late-fault` has one healthy run,** and it varied by a fifth. Its ratios varied by about a tenth. 85% of the bytes have been sent at about 70% of the time.
- **The night at scale 1 is no faster on 32 cores than it was on 16** (docs/performance.md had 141,000 to 172,000 on four workers), while DuckDB is. The cause was not traced.

## The decisions
**A line is ordinary `bench` commands, each in a process of its own.** It prints them, so anyone can repeat or vary one. Running them in one JVM would have
let DuckDB's memory and the compilers' state pass from line to line, and a network namespace needs a new process anyway.

**Processor time is read from the kernel, for all nodes.** cbe1aa43 does not report a job's processor time, and a build's own count would leave out
planning, collectors and the catalog. So a query's own time needs a round in which it runs alone, which costs `tpcds` about 30 s.

**Workers are pinned in the two lines on scheduling.** Four workers of one core leave 28 cores idle. A scheduler that only started more threads would
pass unpinned, and would fail on a full machine.

**Detection is the time in which every surviving worker is idle.** There were three candidates.

| Detection is | Result |
|---|---|
| The time until `system.nodes` shows the death | Not built. Survivors go on working meanwhile, and a slower detector would improve the ratio. |
| That time, less the survivors' mean busy time | A wrong guess. At a tenth of the size it excused 0.5 of the 0.86 s after a worker's kill, although the recovery had begun at once. One worker that repeats everything while the others wait is the very fault to be measured. |
| The part of that time in which all survivors are idle | Chosen. It is 6.5 s for a coordinator, and 0 for a killed worker. |

**TPC-DS's queries are unpacked from Spark's test jar at build time.** That is a download of 58 MB for 103 small files. Trino's `trino-benchmark-queries` could not be had from
Maven Central, and Spark 2.1.3's jar of 14 MB has a broken query 32. The generator is slow, so its rows are written once, on all cores, and then loaded into
both systems and the reference. At scale 2 that and the cluster's start take 17 s.

**`bench arrivals` drops an output only when it has its third copy.** Otherwise a cluster that put copies off would never make them. Every set of tables has its own seed,
although one seed for each size would need a tenth of DuckDB's runs: with equal rows, a job that read the wrong schema would still be right. The mix has been
tried only at a ten-thousandth of its size, on three workers, where a planted wrong checksum was reported. DuckDB's time for scale 100 is not known.

## With narrower jobs, five kernels and the coordinator's optimizing compiler
`night-1`, timed alternately on one machine of 32 cores. Other tenants took much of its host in the first pair, and some in the second.

| | 04b6a0b5 | f426df5a1 |
|---|---|---|
| Jobs an hour | 144,748; 235,928; 250,420 | 127,208; 207,523; 269,397 |
| Over DuckDB | 0.90; 0.82; 0.84 | 1.13; 0.88; 0.84 |
| Processor ms a job | 460; 359; 339 | 461; 384; 349 |
| Without the compilers | 398; 308; 282 | 368; 303; 238 |
| MB a job | 3.77 | 4.17 |

There is no gain: in so short a night the compilers take what the rest saves. The further bytes match those that a worker delivers to itself, which this figure includes.

## With one scheduler and workers' speeds
`uneven-fleet` with `--set seconds=21 --set warmup-seconds=25`, so with one pause in a run, timed alternately. No job failed or was wrong. Other tenants disturbed the first run of 04b6a0b5.

| | 04b6a0b5 | 4f17993de | Goal |
|---|---|---|---|
| Slow workers: wide jobs' ratio | 1.87; 1.95; 2.01 | 0.99; 0.90; 1.07 | 1.25 |
| Slow workers: small jobs' ratio | 1.78; 1.66; 0.97 | 0.61; 0.57; 0.93 | 2 |
| A pause: wide jobs' ratio | 1.46; 1.41; 1.53 | 0.99; 1.04; 1.01 | 1.25 |
| A pause: small jobs' ratio | 1.28; 2.96; 5.22 | 0.87; 0.95; 0.91 | 2 |
| A pause: MB repeated | 88; 4,083; 4,044 | 170; 935; 808 | |
| A healthy wide job, s | 2.78; 1.65; 2.12 | 1.38; 1.60; 1.46 | |
| Healthy small jobs' 95th percentile, s | 1.12; 0.65; 0.97 | 0.64; 0.67; 0.63 | |
| MB a job | 110; 174; 136 | 195; 195; 195 | |

Ratios under 1 show that the workers were still warming up, which flatters both builds. More bytes move, probably because busy workers no longer code harder on free links.

## With higher thresholds for the compiler, keys first and the long tail of kernels
Timed alternately on one quiet machine of 32 cores. Every answer was right.

| `night-1` | 04b6a0b5 | 1cf09fcb1 | Goal |
|---|---|---|---|
| Jobs an hour | 224,497; 249,380; 244,084 | 285,631; 283,684; 275,678 | |
| Over DuckDB on Parquet | 0.81; 0.82; 0.84 | 1.00; 1.00; 0.95 | 2 |
| Processor ms a job | 395; 359; 367 | 299; 302; 306 | half |
| MB a job | 3.77 | 4.16 | at most 5% more |

That figure includes the blocks that a worker hands to itself, and those are what grew. One cold run of 40 of these jobs with each build, four at a time, counted 13.2 MB of them at 04b6a0b5 and 26.6 at 81b10751c.
Exchanges between workers fell from 30.2 to 27.3 MB, and copies from 58.3 to 55.5. Half of the growth was in `reused_barcodes`. The likely cause, which was not traced, is that a worker's own blocks count at the size in which it holds them.

| `tpcds` | 04b6a0b5 | ecdc44b25 | Goal |
|---|---|---|---|
| Jobs an hour | 93,484; 99,457; 103,140 | 133,442; 138,908; 159,080 | |
| Over DuckDB on Parquet | 0.69; 0.64; 0.58 | 0.82; 0.84; 0.92 | 1.5 |
| Over DuckDB on its own tables | 0.35; 0.33; 0.34 | 0.46; 0.51; 0.57 | 1 |
| Processor ms a job | 981; 921; 902 | 565; 623; 515 | |
| MB a job | 3.42; 3.42; 3.48 | 2.55; 2.97; 2.51 | |

By the medians the night does 1.16 times the jobs on 0.82 of the processor time, and TPC-DS 1.40 times on 0.61. `capped-links` did not run, since that machine lacked nftables.

`night-10` did 52,902, 52,337 and 54,091 jobs an hour at ada8991ac, against 38,198, 42,455 and 43,222, on 0.73 of the processor time. With nftables installed, [`capped-links` was 16% slower](full-core-or-full-link.md#spending-less-of-a-busy-core-lost-on-capped-links) than 04b6a0b5.

## With an allowance for repeats, and probes of stalled requests
Timed alternately on a machine of 32 cores that ran nothing else. Every answer was right.

| `night-1`, seed 4401 | 04b6a0b5 | d44b0ed2e | Goal |
|---|---|---|---|
| Jobs an hour | 211,630; 230,341; 210,765 | 285,438; 226,487; 194,985 | |
| Over DuckDB on Parquet | 0.80; 0.82; 0.79 | 1.11; 0.80; 0.68 | 2 |
| Processor ms a job | 407; 391; 411 | 307; 308; 342 | half |
| MB a job | 3.69 | 4.09 | at most 5% more |

Those rates vary far more than the processor time, so we timed cd0f18fc2 against 74c471ed8, and kept more figures. It did 268,775, 300,801 and 195,786 jobs an hour, against 269,316, 280,797 and, on a disturbed host, 163,484.
In its slow run the jobs took the usual 5.3 s, and the last third copy 2.1 s more, where it usually takes 0.2. That is about one round of repair. We did not trace which copy was left to it, nor whether 74c471ed8 can do the same.

| `capped-links` | 04b6a0b5 | 74c471ed8 |
|---|---|---|
| Jobs an hour | 8,926; 7,552; 8,014 | 6,639; 6,252; 6,841 |
| Copies, MB | 306; 399; 355 | 547; 518; 546 |

Taking a link for slow after one very late answer gained nothing that could be told from noise: 7,008, 7,582 and 7,155 jobs an hour, against 7,242, 7,133 and 7,291 just before it. Both builds had a trace of every copy.

| `large-jobs`, shortened to scale 10 | 04b6a0b5 | 74c471ed8 |
|---|---|---|
| Jobs an hour | 21,245; 27,132; 30,931 | 24,879; 27,600; 37,300 |
| The same on workers of 1 GB | 13,388; 20,875; 33,795 | 20,523; 22,938; 31,299 |
| Processor ms a job | 2,300; 2,410; 2,284 | 2,182; 2,407; 1,936 |
| MB a job | 29.7; 29.6; 29.6 | 33.1; 33.3; 32.6 |

Other tenants' load fell from each of those runs to the next, which favours the new build, so they show no gain. The goal was 1.35 times at scale 30, which was not run.

With windows that shrink back while they are not filled, most of the loss on capped links is gone. The seed is another, so the two tables differ in more than that change.

| `capped-links`, seed 4401 | 04b6a0b5 | 800143a11 | Goal |
|---|---|---|---|
| Jobs an hour | 9,489; 8,546; 8,943 | 8,895; 8,208; 8,392 | 1.15 times |
| Copies, MB | 315; 351; 330 | 380; 386; 383 | |
| MB a job | 7.00; 7.69; 7.31 | 7.43; 7.72; 7.84 | at most 5% more |
| Links, % full during the jobs | 83; 82; 81 | 79; 75; 82 | |

That is 0.94 of the old rate. The links are four fifths full, so a gain must come from fewer bytes. Over half of the copies' bytes are of tasks that read an exchange, whose copies no holder can compute.

`uneven-fleet` was shortened as before, with a new seed for each run. Other tenants disturbed the first pair.

| | 04b6a0b5 | 77dc74a15 | Goal |
|---|---|---|---|
| Slow workers: wide jobs' ratio | 2.13; 1.82; 1.86 | 1.09; 0.95; 1.03 | 1.25 |
| Slow workers: small jobs' ratio | 2.27; 1.71; 1.05 | 1.04; 0.76; 0.77 | 2 |
| A pause: wide jobs' ratio | 1.47; 1.75; 1.47 | 1.05; 1.03; 1.12 | 1.25 |
| A pause: small jobs' ratio | 1.82; 1.16; 1.04 | 0.90; 0.88; 1.06 | 2 |
| A healthy wide job, s | 7.65; 2.85; 2.28 | 2.58; 1.70; 1.50 | |
| MB a job | 43; 110; 142 | 132; 181; 188 | |
