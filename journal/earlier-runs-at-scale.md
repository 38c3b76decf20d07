# Earlier builds on many machines

These runs were made before cbe1aa43, when every job used every worker. [The manual](../docs/scale.md) has the present figures.

The target is 9,000 jobs in an hour on 600 workers. **That hour has been run, with faults: all 9,000 jobs were published and right.** One fault
raised the 99th percentile more than the target allows. **The run on 1,000 machines failed**, on a network that had lost many of its links, so scaling
beyond 600 workers is not shown.

| Target | Measured | |
|---|---|---|
| 9,000 jobs in an hour, all right, the last within 5 minutes of the last arrival | All right; the last after 1.9 s | **met** |
| Planning under 3 s | At most 120 ms | **met** |
| p99 around each fault under 3 times its usual 10 s | Up to 23 s for seven faults. After a rack's cut 35 s, and 115 s in the partial partition that followed. | **missed** |
| 600 workers on one machine | Every template was right, also after one machine's workers were killed | **met** |
| 1,000 machines at 85% of the rows a second for each worker | [Most jobs did not succeed](#one-thousand-machines) | **missed** |

## The machines
Virtual machines on shared hosts, whose speeds differ by up to a factor of two. Their traffic goes through tunnels, which take
about a tenth of each worker machine's core. Every figure is from one run, with TLS and without automatic second layouts.

| | Machines | Cores | Runs |
|---|---|---|---|
| Workers | 150, in 15 racks, each on a link of 100 Mbit/s | 1 | 4 workers of 800 MB |
| Coordinators | 2 | 8 | 8 GB |
| Catalog | 3 | 2 | 4 GB, with `STOWAGE_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` |
| Clients | 1 | 4 | |

## The whole night

    ./stowage bench references answers.json --scale 18.5 --seed 517 --jobs 400
    ./stowage bench arrivals answers.json --url URL,URL --jobs 9000 --seconds 3600 --users 300     # at cf23fef2

The tables have 372 million rows in 5.6 GB. Jobs arrive at random times, going round the 400 whose answers are known. Each output is checked by a query of its
own, for its row count and checksum, and then dropped, so the cluster runs three statements for each job that is counted. It had run 600 jobs before.

All 9,000 were published and right. The median took 3.5 s, the 99th percentile 36 s and the slowest 154 s. They scanned 21.0 million rows each, or 52.6 million a second.
In the first 13 minutes the workers were still compiling, and a minute's p99 was 13 to 29 s. After that an ordinary minute had a median of about 2.5 s and a p99 of about 10 (5 to 15).

| Minute | Fault | p99 of those minutes, s | Three copies again after |
|---|---|---|---|
| 8, 9 | A machine lost its power for good | 23, 13 | 34 s |
| 13 to 16 | Twelve busy loops on one machine | 11 to 13 | |
| 20 | A coordinator was killed, and started 60 s later | 22 | |
| 24, 25 | The catalog's leader was killed | 5, 12 | |
| 30 | A rack of ten machines was cut off for 60 s | **35** | 54 s |
| 31 to 34 | Unplanned: the rack came back, but could not reach two machines for three minutes | **108, 115, 96, 52** | |
| 36 | Four tables were re-split, in 1 to 4 s each | 13 | |
| 40 | A machine was destroyed | 13 | 23 s |
| 45, 46 | Another rack was cut off for 60 s | 19, 18 | 34 s |

The partial partition has since been [made much cheaper](partial-partitions.md), but the hour has not been run again.

| Naive would shuffle | Shuffled | On the wire | Output copies | Repeated after faults |
|---|---|---|---|---|
| 8,392 GB | 1,548 GB | 735 GB | 544 GB | 6.0 GB, in 19,077 tasks |

The backlog of third copies was usually 30 to 560 MB, and peaked at 1.5 GB when a rack was cut off. One healthy worker was briefly declared dead.

**The hour's samples of the coordinators and the catalog were lost.** These are from three minutes of the same arrivals and from the 14 minutes of the blind run below, at 4a22d839:

| | Cores: aware | blind | Most resident memory |
|---|---|---|---|
| Each coordinator | 1.0 | 1.0 | 1.9 GB |
| The catalog's leader | 0.65 | 0.53 | 574 MB |
| Each other member | 0.27 | 0.20 | 313 MB |

### Without layout reuse
Ten minutes of the same arrivals ran with `--planner blind` at 4a22d839, on a new cluster of the same shape, after 400 jobs of warm-up and without faults.
**Blind did not keep up.** After ten minutes about 550 of the 1,500 jobs were unfinished, and the last ended 260 s after the last arrival. All were right.

| | Jobs an hour | p50 s | p99 s | On the wire for each job | Copies for each job | Rows scanned by each |
|---|---|---|---|---|---|---|
| aware, the hour with its faults | 9,000, as they arrived | 3.5 | 36 | 82 MB | 60 MB | 21.0 million |
| blind | 6,279 | 52.5 | 284 | 201 MB | 55 MB | 28.1 million |

Blind's times run from when a job's inputs were ready. Under that overload, one or two healthy workers were declared dead about a dozen times, each for some seconds.

## 600 workers on one machine

    ./stowage up --workers 600 --workers-per-machine 4 --worker-cores 1 --worker-memory 180m --layout-budget 0     # at 4a22d839
    ./stowage bench night --dir .stowage --scale 1 --seed 441 --jobs 40 --warmup 0

On 32 cores and 125 GB, the 604 processes started in 25 s and took 65 GB at most. All 40 templates were right in both of two rounds.
In a second such run, at fdbec1d7, one machine's four workers were killed while eight jobs were running. All 40 were right again, and every table had three copies
31 s later. With 19 processes for each core, healthy workers were declared dead about 500 times in each run, in the second all during loading and the first round. That
cost 94 and 141 repeated tasks, and no job.

## More machines
These runs have one worker of 2,500 MB on each machine, links without a cap, and a million rows for each worker, at 4a22d839.

    ./stowage bench references answers.json --scale 5 --seed 541 --jobs 80       # 49.7 for 994 workers
    ./stowage bench arrivals answers.json --url URL,URL --jobs 240 --seconds 0 --at-once 60 --users 20

| 100 workers | Warm-up | Round 1 | 2 | 3 |
|---|---|---|---|---|
| Jobs an hour, all right | 35,017 | 47,075 | 51,451 | 53,577 |
| Rows a second for each worker | 542,000 | 729,000 | 796,000 | 829,000 |

An earlier pair of runs, at 836bbd1, had four workers on each machine and half a million rows for each. There 576 workers did 86% of the rows a second for each worker that 100 did.

### One thousand machines
994 workers registered, and loaded a billion rows with three copies in about two minutes. **Then the jobs stalled: after 413 s, 54 had ended, and only 13 of those were right.**
The run was stopped before the client had printed its reasons, so we do not know how many of the other 41 failed, how many could not be checked, or whether any was wrong.

The virtual network did not carry so many pairs of machines. At the end its own monitor listed about 160 machines with missing links, and every worker's machine
had peers that did not answer, most of them 10 to 25. All workers still reached the coordinators, and none was declared dead. So the run shows that
Stowage does not work when one or two in a hundred of the links between workers are broken, and says nothing about a sound network of that size.
Jobs now [go round broken links](bugs/job-one-broken-link-fails-writes.md), but this run has not been repeated.

### Eighty workers with cut links
    scripts/cut-links 80 2 200 one-way
    scripts/cut-links 80 2 200 both-ways

On one busy machine, at be4e31f9, 63 of the 3,160 pairs of 80 worker processes silently dropped each other's packets. Six jobs ran at a time: joins, windows,
partitioned and ordered writes, UPDATEs and COPYs of 300,000 rows, each checked by its count and its sum. At 9b87dbd5, 5 to 43% of such jobs had failed.

| Cut | Right | Failed | Wrong | Median | 90th percentile | Slowest |
|---|---|---|---|---|---|---|
| One way | 200 | 0 | 0 | 6 s | 12 s | 27 s |
| Both ways | 200 | 0 | 0 | 12 s | 30 s | 60 s |

A job waits 6 s before it goes round a cut link, and may meet several. [Each job's verdict](cut-links-verdicts.txt) is recorded. An earlier pair of runs was stopped
for want of time after 136 and 71 jobs, all right.

### Adding 50 machines to 100 under load
Twenty jobs were kept running, and all 3,800 were right. The tables had 1.3 GB, so this shows the time to warm up and says little about copying.

| Seconds after the new workers started | Before | 0 to 15 | 15 to 45 | 45 to 70 | 70 to 150 |
|---|---|---|---|---|---|
| Jobs a second | 13.4 | 5 | 13 | 17 | 20 |
| Cores in use on an old machine | 0.40 | 0.28 | 0.24 | 0.31 | 0.30 |
| On a new one | | 0.63 | 0.49 | 0.35 | 0.32 |

**They carried their share after about 70 s.** Compiling is included in their cores. In that build a table kept its 100 slices, so up to a fifth of the new machines
were nearly idle. Large tables now [widen in the background](../docs/placement.md#changes-in-the-background).

## A saturated network
97 machines of one core each ran a worker of 2,500 MB, and one of eight cores ran the catalog and the coordinator. The data was the freight
tables at scale 500: about ten billion rows in 144 GB. A round is 40 jobs, eight at a time. The seed had not been used for tuning.

    ./stowage bench night --url URL --scale 500 --seed 523 --load-only
    ./stowage bench night --url URL --scale 500 --seed 523 --no-load --warmup 0 --jobs 40 --checksums sums.json --link-mbit 100

**No job failed in any round.** DuckDB cannot answer at this size, so outputs were compared by checksum: all agreed with those of 9615486.
Each figure is one run at 7fdc4b36, with TLS and `--layout-budget 0`. 9615486 has no TLS, and ran on the same machines a quarter of an hour earlier.

| Links | Run | Seconds | All third copies after | Exchanges GB | Of which to self | Copies GB | Useful share of the links |
|---|---|---|---|---|---|---|---|
| 100 Mbit/s | aware | 92.3 | 27 s more | 26.8 | 0.3 | 35.2 | 43% |
| 100 Mbit/s | blind | 135.8 | 24 s more | 88.5 | 50.9 | 35.6 | 38% |
| 100 Mbit/s | aware, two rounds, 24 jobs at a time | 164.6 | 54 s more | 56.3 | 0.6 | 76.0 | 50% |
| 100 Mbit/s | blind, the same | 227.5 | 54 s more | 170.1 | 88.6 | 78.4 | 47% |
| 100 Mbit/s | aware, one machine destroyed after 40 s | 118.7 | 171 s more, its own files included | 26.6 | 0.3 | 35.1 | |
| Not capped | aware, three rounds after loading | 78.3, 68.6, 64.0 | 0.2 s more | 27.5 | 0.3 | 37.4 | |
| Not capped | 9615486, the same | 93.2, 83.1, 80.2 | 0.1 s more | 43.9 | | 40.7 | |
| Not capped | aware, two rounds, 24 jobs at a time | 115.7 | 0.2 s more | 57.2 | 0.6 | 79.1 | |
| Not capped | 9615486, the same | 147.4 | 0.1 s more | 85.6 | | 83.9 | |

| Target | Measured | At bf71881, on 100 machines and a seed used for tuning | |
|---|---|---|---|
| No job fails on capped links | None did. At 9615486 and scale 1000, 28 of 40 were published after 1,042 s. | None did | **met** |
| A destroyed machine costs under 1.2 times the time | 1.29, on capped links | 1.14 | **missed** |
| Blind keeps the links 80% full of useful bytes | 38%; 47% with 24 jobs at a time | 43% | **missed** |
| Aware does twice blind's jobs an hour | 1.47; 1.38 with 24 at a time | 1.44 | **missed** |
| Not capped, 1.5 times the jobs an hour of 9615486 | 1.19, 1.21 and 1.25; 1.27 with 24 at a time | 1.04 | **missed** |

In the rounds without a fault, 55 to 400 tasks were restarted, which we take to be speculative copies. [The journal](flow-control.md) has
the options and the causes.

### With second layouts
The coordinator was then restarted with the default `--layout-budget`, on the 96 machines that were left, still capped. From the history of the
rounds above it built seven layouts in two minutes, which moved 44 GB, and an eighth during the next round. They take 43 GB a copy.

| Run | Seconds | Exchanges GB | Copies GB | Building GB |
|---|---|---|---|---|
| aware, the first round | 88.4 | 14.1 | 35.1 | 21.0 |
| aware, the second | 76.7 | 11.2 | 34.5 | 0 |
| blind | 182.0 | 87.2 | 35.6 | 0 |

Aware did 2.37 times blind's jobs an hour, or 1.77 times those of blind's round before the machine was lost. **The target of 3 is missed.** Copies of outputs
are now three quarters of aware's bytes, and no layout touches them. This build did not yet have the [transformation rules](transformation-rules.md).
