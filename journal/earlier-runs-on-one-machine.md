# Earlier runs on one machine

These are of builds before release 0.6.0. [The manual](../docs/performance.md) has the present figures.

On the freight night at scale 1, Stowage runs **8.1 times Spark's jobs an hour, and 0.83 times DuckDB's**. At scale 10 it runs twice DuckDB's.
Its exchanges are 0.22 of Spark's bytes, and 0.56 with the copies of its outputs. Over a whole night, automatic second layouts and better plans leave
under a third of the exchange bytes of 9615486. **Most targets for speed are missed.**

## The targets
Ratios are medians of three rounds, with the worst in brackets. All are from b470a4c1, unless a commit is named.

| Target | Measured | |
|---|---|---|
| One slow link: 40 of 40 jobs, under 2% of bytes repeated, 80% of the link useful | 40 of 40, 0.0%, 85.0% (81.0%), at 4a790659 | **met** |
| Night, scale 1: 1.5x DuckDB | 0.83 (0.76) | **missed** |
| Night, scale 10: 3.5x DuckDB | 1.98 (1.80) | **missed** |
| Night, scale 1: 10x Spark | 8.06 (6.89) | **missed** |
| Night, scale 10: 10x Spark | 9.22 and 7.39, in [two rounds](#against-spark) at bd01cb66 | **missed** |
| TPC-H, scale 1: 1x DuckDB | 0.97 (0.94), against a DuckDB that has been faster | **missed** |
| TPC-H, scale 10: 1x DuckDB | 1.57 (1.43) | **met** |
| Jobs that reuse no layout, alone: 4x Spark | 5.82 (4.69) | **met** |
| A key with 30% of the rows costs under 1.5x, windows included | The dearest of nine queries: 1.64 (1.71) | **missed** |
| The night in a tenth of the memory: right, and under 1.5x | Right; 1.20 (1.23), at 4a22d839 | **met** |

[Whole nights](#whole-nights) has the targets for second layouts, [Loading](#loading) and [Daily MERGEs](#daily-merges) have theirs, and [scale.md](../docs/scale.md) has those for separate machines.

## The machine
Virtual machines with 32 AMD EPYC cores, 125 GB of memory and a virtual disk, whose hosts had other tenants. All nodes are processes on one
machine and talk over loopback, so bytes cost processor time but no waiting for a network, except where a link is capped.

**Two benchmarks ran at a time**, each pinned to its own 16 cores, which its nodes and clients share. They share memory bandwidth and the disk,
so rates are lower than on an idle machine and vary from round to round. The systems of one benchmark take turns at the same jobs.

Eight jobs run at a time. Stowage has its defaults (three copies, synced, checks on), but **automatic second layouts are off** except under
[Whole nights](#whole-nights) and [Daily MERGEs](#daily-merges). Spark and DuckDB keep one copy, and have [the best settings that we found](peers.md#on-a-quiet-machine).
Each system first runs untimed jobs, Spark 400 at scale 1. Seeds from 400 up were not used in tuning. Every answer was checked, and none was wrong
and no job failed, except in [the runs that do not count](#runs-that-do-not-count). No run is left out. The commands below omit these options:

    --workers 4 --worker-cores 4 --cpus 0-15 --layout-budget 0

## The night at scale 1

    ./stowage bench night --scale 1 --jobs 120 --seed 421 --contestants aware,spark,duckdb,blind

```mermaid
xychart-beta horizontal
  title "Thousand jobs an hour, median of three rounds"
  x-axis [DuckDB, Stowage, "Stowage, blind", Spark]
  y-axis 0 --> 200
  bar [175.2, 144.8, 116.8, 20.3]
```

| Round | | Jobs an hour | p50 ms | CPU s | Exchanges MB | Of which to self | Copies MB | Total MB |
|---|---|---|---|---|---|---|---|---|
| 1 | **Stowage** | 141,251 | 188 | 42.1 | 177 | 44 | 279 | 456 |
| | blind | 116,826 | 219 | 50.1 | 437 | 134 | 280 | 717 |
| | Spark | 20,492 | 1,063 | 279.6 | 818 | | | 818 |
| | DuckDB | 185,362 | 108 | 33.0 | | | | |
| 2 | **Stowage** | 144,834 | 171 | 39.7 | 209 | 52 | 325 | 534 |
| | blind | 116,068 | 221 | 51.9 | 459 | 140 | 327 | 786 |
| | Spark | 17,974 | 1,213 | 322.0 | 958 | | | 958 |
| | DuckDB | 173,615 | 107 | 35.8 | | | | |
| 3 | **Stowage** | 171,988 | 156 | 35.4 | 196 | 49 | 266 | 463 |
| | blind | 124,472 | 215 | 48.0 | 448 | 135 | 273 | 721 |
| | Spark | 20,319 | 1,072 | 291.3 | 817 | | | 817 |
| | DuckDB | 175,157 | 120 | 33.3 | | | | |

| Ratio | | Round 1 | 2 | 3 |
|---|---|---|---|---|
| Stowage over Spark | jobs an hour | 6.89 | 8.06 | 8.46 |
| | exchange bytes | 0.22 | 0.22 | 0.24 |
| | total bytes | 0.56 | 0.56 | 0.57 |
| Stowage over DuckDB | jobs an hour | 0.76 | 0.83 | 0.98 |
| Blind over Spark | jobs an hour | 5.70 | 6.46 | 6.13 |
| Stowage over blind | jobs an hour | 1.21 | 1.25 | 1.38 |
| | exchange bytes | 0.41 | 0.46 | 0.44 |
| | total bytes | 0.64 | 0.68 | 0.64 |

**Most of the lead over Spark is the engine.** Without any layout reuse, blind is already 6.1 times as fast as Spark. Layout reuse
multiplies that by 1.25. None of the 360 jobs moved more than under blind, but 88 ran slower. Spark as one executor of 16 cores, which is not
a cluster, [was another 11 to 19% faster](peers.md#on-a-quiet-machine).

**Copies outweigh exchanges.** The second and third copies of outputs are about 60% of Stowage's bytes. Spark makes none here, so the
total compares three copies with one.

**Not every exchange byte crosses a link.** Of four workers, each delivers a quarter of its rows to itself. Blind keeps more, 30% here,
because it often repartitions rows onto the slices where they already lie. Exchange bytes therefore overstate what layout reuse saves
a network. Spark's figure also includes what stays on a machine.

By how much of the layouts a job can reuse, over all rounds:

| Reuses | p50 ms: Stowage | blind | Spark | DuckDB | Exchanges MB: Stowage | blind | Spark |
|---|---|---|---|---|---|---|---|
| all | 142 | 220 | 936 | 103 | 0 | 423 | 257 |
| some | 203 | 258 | 1,411 | 118 | 241 | 578 | 1,096 |
| none | 185 | 179 | 1,128 | 127 | 341 | 343 | 1,240 |

A round takes Stowage three seconds, so these figures are noisy. At 204c9e4, alone on the machine and with the peers' earlier settings, the ratios were 1.03 and 8.21,
and Stowage did 152,000 to 185,000 jobs an hour. The two builds have not been run alternately at this scale.

### Jobs that reuse no layout

    ./stowage bench night --scale 1 --jobs 80 --reuse none --seed 425 --contestants aware,spark

| Round | Jobs an hour: Stowage | Spark | Ratio | Exchanges MB: Stowage | Total MB: Stowage | Spark |
|---|---|---|---|---|---|---|
| 1 | 103,770 | 22,113 | 4.69 | 336 | 645 | 1,238 |
| 2 | 119,528 | 19,273 | 6.20 | 312 | 608 | 1,150 |
| 3 | 115,063 | 19,764 | 5.82 | 325 | 620 | 1,215 |

## The night at scale 10

    ./stowage bench night --scale 10 --jobs 40 --warmup 80 --seed 427 --contestants aware,duckdb,blind

| Round | Jobs an hour: Stowage | blind | DuckDB | Over blind | Over DuckDB | Exchanges MB: Stowage | blind | Total MB: Stowage | blind |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 45,900 | 33,412 | 25,561 | 1.37 | 1.80 | 478 | 1,058 | 1,040 | 1,670 |
| 2 | 20,778 | 18,818 | 10,484 | 1.10 | 1.98 | 787 | 1,681 | 2,249 | 3,154 |
| 3 | 21,346 | 13,924 | 9,944 | 1.53 | 2.15 | 919 | 2,217 | 2,447 | 3,749 |

Rounds differ in weight, because the jobs' periods are drawn at random. Stowage's workers kept 84 to 89% of the cores busy. The 2.5 that 9615486 once
reached [came from a slow run of DuckDB](peers.md#the-night-at-scale-10-had-not-regressed).

### Against Spark

    ./stowage bench night --scale 10 --jobs 40 --warmup 120 --seed 427 --contestants aware,spark      # at bd01cb66, alone on the machine

Stowage did 52,805 and 28,314 jobs an hour, and Spark 5,728 and 3,832. All answers were right. The run was stopped by a time limit during its third round.
The DuckDB that checks the answers spilled 33 GB meanwhile, which is probably what filled the disk in [the earlier tries](#runs-that-do-not-count).

## TPC-H

    ./stowage bench tpch --scale 1 --jobs 132 --seed 423 --contestants aware,duckdb
    ./stowage bench tpch --scale 10 --jobs 44 --warmup 22 --seed 424 --contestants aware,duckdb

| Scale | Round | Jobs an hour: Stowage | DuckDB | Ratio | CPU s: Stowage | DuckDB | Exchanges MB | Total MB |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 154,919 | 148,553 | 1.04 | 42.4 | 48.9 | 82 | 83 |
| | 2 | 141,475 | 150,030 | 0.94 | 43.8 | 48.2 | 82 | 83 |
| | 3 | 140,397 | 145,115 | 0.97 | 42.9 | 50.2 | 82 | 83 |
| 10 | 1 | 24,383 | 15,555 | 1.57 | 95.1 | 158.1 | 362 | 363 |
| | 2 | 25,368 | 17,740 | 1.43 | 89.6 | 137.7 | 362 | 363 |
| | 3 | 29,557 | 15,960 | 1.85 | 78.3 | 150.9 | 362 | 363 |

**These ratios may flatter Stowage.** In the trials of its settings, with a lighter load on the other cores, DuckDB did up to 268,000 and 21,900 jobs an hour.
Against those rates the ratios would be about 0.53 and 1.16, though Stowage would have been faster there too. These very queries were used in tuning.
Stowage's worst are 2 and 11, which take two to three and a half times as long as on DuckDB.

## A key with 30% of the rows

    ./stowage bench skew --concurrency 1 --jobs 90 --seed 431

| Median time with the hot key over that without | Seed 431 | 432 | 433 |
|---|---|---|---|
| `aggregate` | 1.26 | 1.19 | 1.26 |
| `distinct` | **1.52** | 1.40 | 1.44 |
| `join` | 1.40 | 1.18 | 1.34 |
| `join_by_key` | 1.31 | 1.30 | 1.26 |
| `join_totals` | 1.02 | 0.97 | 1.01 |
| `window_rank` | **1.64** | **1.71** | **1.55** |
| `window_running` | **1.58** | 1.45 | **1.55** |
| `window_top` | 1.13 | 1.11 | 1.08 |
| `window_whole` | 1.43 | 1.40 | 1.41 |

The median job takes about 180 ms, on four million rows. That needs [`transformations = unbounded`](../docs/optimizer.md#transformation-rules), without which one task runs the hot key of a window.

## A tenth of the memory

    ./stowage up --dir DIR --worker-memory 819m      # and another cluster with 8g
    ./stowage bench night --dir DIR --scale 10 --jobs 40 --warmup 0 --seed 426 --checksums sums.json     # at 4a22d839; then with --no-load

The two clusters took turns at the same jobs, with nothing else on the machine. A first round of the small workers was checked against DuckDB, and in the
three timed rounds their checksums agreed with those of the large workers.

| Jobs an hour | Round 1 | 2 | 3 |
|---|---|---|---|
| Workers of 8 GB | 29,960 | 31,021 | 32,046 |
| Workers of 819 MB | 25,014 | 26,178 | 25,951 |
| Time in a tenth of the memory | 1.20 | 1.19 | 1.23 |

The small workers spilled only 30 MB a round. The operating system's page cache was not limited, so the tables themselves stayed in memory.

## A saturated link

    ./stowage bench night --scale 10 --jobs 40 --warmup 0 --seed 401 --workers 24 --worker-cores 1 --worker-memory 1g \
        --link-mbit 200 --shared-link                 # at 4a790659; needs root, iproute2 and nftables

All nodes share one link of 200 Mbit/s, heartbeats included. At 9615486, 8 of 40 jobs were published, and useful bytes filled 2% of it.
Each run had a new cluster.

| Seed | 401 | 402 | 403 |
|---|---|---|---|
| Jobs right, of 40 | 40 | 40 | 40 |
| Seconds for the jobs | 57.3 | 82.1 | 72.1 |
| Further seconds until all third copies exist | 20.3 | 29.1 | 18.7 |
| Exchanges, MB (of which to self) | 539 (23) | 1,052 (47) | 766 (33) |
| Copies, MB (of which pending after the last job) | 1,057 (227) | 1,357 (458) | 1,308 (431) |
| Repeated, MB | 0.0 | 0.0 | 0.0 |
| Total, MB | 1,596 | 2,410 | 2,074 |
| Carried, by the kernel's count, MB | 1,777 | 2,592 | 2,131 |
| **Useful share of the link**, until the last copy | **81.0%** | **85.0%** | **89.9%** |
| The same during the jobs | 93.9% | 92.8% | 89.4% |
| Carried share of the link during the jobs | 99.1% | 98.5% | 96.6% |
| Tasks restarted; workers lost | 0; 0 | 0; 0 | 0; 0 |
| Packets dropped | 43,790 | 51,081 | 42,924 |
| Workers' cores in use | 17.7% | 16.7% | 17.7% |

The worst run meets the target narrowly. Useful bytes are counted before the link's compression.

## Whole nights
These runs are at scale 1 on 8 workers, with automatic second layouts and no hints. Every figure includes the jobs that build, refresh and compact, and is
a share of that of 9615486. Every output's checksum agreed with DuckDB's. Each line is one run; [the journal](whole-nights.md) has the method.

### A night of 9,000 jobs

    ./stowage bench nights --seed 451 --jobs 4500 --distinct-rounds 10 --launcher OLD/stowage --json old.json     # OLD is a checkout of 9615486
    ./stowage bench nights --seed 451 --jobs 4500 --distinct-rounds 10 --baseline old.json                        # also with --layout-budget 60

These freight runs are from fdbec1d7. The command's two nights of 4,520 jobs follow each other on one cluster, and are added up here as one night that starts without
second layouts. Nothing was built in its second half, so that half shows what a later night would cost. A second full night was not run.

| Budget | Period | Exchanges and builds | Total with copies | Sorted rows | Workers' CPU | Extra disk |
|---|---|---|---|---|---|---|
| 30%, the default | *Target* | *30%* | | *65%* | *80%* | *30%* |
| | All 9,040 jobs | 28.6%, **met** | 62.6% | 69.3%, **missed** | 90.9%, **missed** | 29.2% |
| | The second half | 26.7% | 61.8% | 64.1% | 88.0% | 29.2% |
| 60% | *Target* | *17%* | | | | *60%* |
| | All 9,040 jobs | 20.4%, **missed** | 58.9% | 70.9% | 89.2% | 52.4% |
| | The second half | 17.5% | 57.6% | 64.1% | 83.5% | 52.4% |
| 9615486 | All 9,040 jobs | 23,544 MB | 52,256 MB | 425.7 million | 2,650 s | |

- **Sorted rows meet their target only once the layouts exist.** The target for CPU, and that of 17%, are missed even then.
- The builds moved 228 MB for 13 layouts, and 352 MB for 16 with the larger budget. [Arithmetic on short nights with seed 411](stored-joins.md#figures)
  had promised more: 26.2% and 17.4% of the bytes, and 64% of the sorted rows.
- The default budget ran beside 9615486. The larger one ran afterwards, beside [the MERGEs](#daily-merges), so its CPU is less comparable.
- Planning took 87 to 119 ms at the 99th percentile of each half, against a target of 250. In the cold first round it took 352 and 202 ms.

### Shorter nights, before stored joins

    ./stowage bench nights --seed 411 --jobs 1000 --launcher OLD/stowage --json old.json
    ./stowage bench nights --seed 411 --baseline old.json      # also --scenario, --workload tpch and --layout-budget

**These nights are shorter than the target's 9,000 jobs**, so their builds weigh more.

| Night | Jobs | Exchanges and builds | Total with copies | Sorted rows | Workers' CPU | Extra disk |
|---|---|---|---|---|---|---|
| *Target* | *9,000* | *30%* | | *65%* | *80%* | *30%* |
| Freight, first round | 40 | 63% | 78% | 100% | 110% | 0 |
| Freight, first night | 1,600 | 38% | 67% | 90% | 87% | 27% |
| Freight, second night | 1,600 | 28% | 62% | 62% | 91% | 27% |
| 90 days with a load and a round each† | 3,600 | 37% | 66% | 88% | 107% | 28% |
| The night after them† | 1,200 | 30% | 62% | 80% | 82% | 28% |
| Jobs that change halfway* | 2,643 | 35% | 69% | 88% | | 13% |
| A budget of 60%, second night* | 1,000 | 26% | 62% | 63% | | 30% |
| TPC-H, first round† | 22 | 24% | 24% | 100% | 112% | 0 |
| TPC-H, first night† | 660 | 20% | 20% | 256% | 88% | 9% |
| TPC-H, second night† | 660 | 11% | 12% | 233% | 91% | 9% |

\* Seed 411, on a busy machine, so without CPU. The others have seed 410 and `--distinct-rounds 10`, and ran beside 9615486 on the quiet machine.
† At 0947bef5, before layouts were built for a recurring ORDER BY.

- **The second night meets the targets for bytes and sorted rows.** A first night of 1,600 jobs does not, since it pays for the builds.
- **The CPU target is missed**: 87 to 91%, and 82% after the daily loads. Compaction leaves 901 files there, where 9615486 has 14,957.
- The budget of 60% went unused, because joins could not yet be stored.
- **Not all of the saving is second layouts.** The first round has none, and already moves 63%, through smaller blocks and better plans. On TPC-H most of the saving is of that kind.
- **A night in which no job repeats meets its target** of under 5% more than with the feature off. In 2,000 jobs on the busy machine, exchanges and builds were 96.6%,
  total bytes 97.3% and sorted rows 103.2%. Its CPU was not measured on a quiet machine.
- On the quiet machine, planning took 95 to 170 ms at the 99th percentile of a night, against a target of 250. The slowest job of a cold first round took 259 to 313 ms.

## Daily MERGEs

    ./stowage bench nights --scenario merging --days 30 --jobs 2000 --distinct-rounds 5 --workers 4 --worker-cores 4 --seed 451     # at fdbec1d7

This is one run at scale 1, with automatic second layouts. Every checksum agreed with DuckDB's. Each day merges 0.09% of the rows. That wrote 0.31% of the tables' bytes
on day 1 and 0.68% on day 30, so **the target of under 2% is met**. It shuffled 56 bytes for each merged row on both days.

| 2,000 jobs | Night before | Night after 30 days | Ratio |
|---|---|---|---|
| Running the jobs, s | 53.7 | 44.6 | 0.83 |
| Workers' CPU, s | 525.9 | 479.7 | 0.91 |
| Exchanges, MB | 1,403 | 1,447 | 1.03 |
| Total with copies and background jobs, MB | 7,586 | 7,832 | 1.03 |
| Sorted rows, millions | 78.2 | 98.9 | 1.26 |
| Tables' files | 305 | 959 | |

**The target of under 10% slower is met as measured, but the comparison favours the later night.** Its processes were warmer, and the benchmark on the other 16 cores ended
two minutes before this one did. The bytes and rows do not depend on that. The later night includes the last day's MERGEs, and building the layouts that they emptied.
Background jobs moved 180 MB on an average day.

## Loading

    ./stowage bench load --workers 2,3,16 --first-cpu 8 --scratch /dev/shm     # at fdbec1d7, alone on the machine

Each worker is pinned to one core and loads two million rows of Parquet. The source and the tables are in memory, so no disk is the limit. One worker cannot publish a table,
so "one worker" is half of the cluster of two. Times are medians of three loads, and each load's count and sum of keys were checked.

| Layout | Workers | Seconds (range) | Workers' CPU s | MB/s | Times one worker | Hours for 70 TB on 600 |
|---|---|---|---|---|---|---|
| As read | 2 | 1.30 (1.22 to 1.40) | 2.2 | 120 | 2.0 | 0.54 |
| | 3 | 1.38 (1.27 to 1.43) | 3.7 | 169 | 2.8 | 0.58 |
| | 16 | 2.27 (2.11 to 2.58) | 29.8 | 546 | 9.1, **missed** | 0.95 |
| Hashed and sorted | 2 | 2.48 (2.32 to 2.53) | 4.4 | 70 | 2.0 | 0.93 |
| | 3 | 2.64 (2.55 to 2.83) | 7.5 | 100 | 2.9 | 0.97 |
| | 16 | 3.44 (3.27 to 3.87) | 48.6 | 423 | 12.1, **met** narrowly | 1.23 |

The target is 12 times one worker. Against a third of the cluster of three, which writes three copies as 16 workers do, the figures are 9.7 and 12.7.
A row costs 1.4 to 1.7 times as much CPU on 16 workers as on two; the cause has not been looked for. The hours are arithmetic for one-core workers, and
[assume that the source and the network keep up](external-files.md#speed).

## Runs that do not count
- **The night at scale 10 against Spark** (seed 422) and **a first run in a tenth of the memory** (seed 426) ran side by side, with four clusters and Spark
  on one disk with 79 GB free. The disk filled up. Of 120 jobs, 76 of Stowage's and 66 of Spark's failed or did not pass the check, which also needs disk. Only those counts
  were kept, so a wrong answer among them cannot be ruled out. Run again alone, at 4a22d839, the comparison with Spark filled the disk too. On other jobs of that scale, Spark did 3,300 to 4,200 an hour.
- A first start of the freight nights failed, because two clusters chose the same port. Three first starts of the saturated link failed for want of nftables.

## Encryption, and the network work on loopback
This section and those below are from earlier commits. Each of their runs had the machine to itself.

    ./stowage bench night --workers 4 --worker-cores 4 --cpus 0-15 --scale 1 --jobs 200 --seed 301     # also with STOWAGE_TLS=true

The three took turns, each run on a new cluster.

| Seed | Jobs an hour: 9615486 | 5e6581a | 5e6581a with TLS | 5e6581a over 9615486 | TLS over plain | Exchanges MB: 9615486 | 5e6581a |
|---|---|---|---|---|---|---|---|
| 301 | 144,417 | 132,912 | 156,980 | 0.92 | 1.18 | 542 | 398 |
| 302 | 149,236 | 146,104 | 141,769 | 0.98 | 0.97 | 572 | 419 |
| 303 | 151,318 | 147,354 | 136,077 | 0.97 | 0.92 | 565 | 418 |

**TLS cost 3% at the median and 8% at worst.** It was also 18% faster once, so runs of five seconds cannot tell its cost from noise.

The changes between the two commits include flow control, bounds on memory and a new encoding of blocks. Together they cut exchange bytes
by 27%, and **made the night on loopback 3% slower at the median, and 8% at worst**. Their separate parts were not measured here.

## Against the baseline
This section and the next are from **472e12b**, and have not been measured again.

    ./stowage bench night --workers 4 --worker-cores 4 --cpus 0-15 --scale 1 --jobs 200 --seed 102

[The baseline](baseline.md), 0df8a4f, and the later commit took turns, each run on a new cluster.

| Seed | Commit | Jobs an hour: run 1 | 2 | 3 | p50 ms | p99 ms | Wire MB |
|---|---|---|---|---|---|---|---|
| 102 | baseline | 87,435 | 96,792 | 97,719 | 326, 280, 288 | 578, 546, 583 | 576 |
| | **472e12b** | 163,213 | 161,629 | 168,211 | 164, 170, 159 | 308, 329, 344 | 493 |
| | gain | 1.87 | 1.67 | 1.72 | | | |
| 101 | baseline | 78,435 | 82,542 | 73,455 | | | |
| | a4a6d93 | 129,619 | 130,797 | 134,480 | | | |
| | gain | 1.65 | 1.58 | 1.83 | | | |

Seed 101 ran earlier, on another idle machine of the same size, and only its rates are given. The two gains overlap, so they do not
show that 472e12b is faster than a4a6d93.

## A trivial job

    ./stowage bench latency

One run of 926 jobs, one at a time, on four workers and all 32 cores: **21.1 ms** from submit to durable publish at the median, and
31.0 at the 99th percentile. A job took 7.5 ms of processor time in the coordinator, 13.5 in the catalog and 12.1 in the workers.
[On shared cores](control-plane.md) the medians were 17 and 24 ms, and 80 and 197 while the host was overloaded.

The host was less calm for this part. Over the four minutes of the last run of seed 102, this one and a flood, the machine's cores waited
for the host's for 486 s in all, 6% of their time.

## Elsewhere
- [A flood at ten times the peak](fault-testing.md#overload).
- [Import, export and COPY](transfers.md), on four shared cores only: 580,000 rows a second in from Parquet, 910,000 from CSV,
  and 2,200,000 out.
- [Hundreds of machines](../docs/scale.md).
