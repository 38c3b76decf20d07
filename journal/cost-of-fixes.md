# What the fixes cost

Each [entry about a bug](bugs/README.md) names its own cost, and [docs/upgrades.md](../docs/upgrades.md) lists what cluster version 5 adds. This page has the sum.

## The night at scale 1

    ./stowage bench night --scale 1 --jobs 120 --seed 421 --contestants aware

Both builds ran in turn, three times each, on 32 cores that ran nothing else. A run has three rounds of under three seconds, so single rounds differ by a tenth. Every answer was right.

| Build | Jobs an hour, each run's median round | Worst round | Exchanges MB, round 1 | Copies MB, round 1 |
|---|---|---|---|---|
| 9b87dbd5 | 180,196; 168,857; 183,419 | 153,115 | 122.6 | 290.2 |
| 3a6e0e2f | 169,948; 174,643; 170,178 | 162,004 | 124.9 | 308.7 |
| 9b87dbd5, on a later occasion | 187,946; 176,544; 184,343 | 169,906 | 122.6 | 290.2 |
| 6291b34d, in turn with that | 173,176; 159,881; 168,043 | 150,116 | 124.9 | 308.7 |
| 9b87dbd5, on a third occasion | 172,515; 180,290; 148,255 | 138,046 | 122.6 | 290.2 |
| e4e5ae61, in turn with that | 171,842; 147,921; 150,448 | 136,654 | 124.9 | 308.7 |
| 9b87dbd5, on a fourth occasion | 164,899; 184,328; 189,547 | 157,295 | 122.3 | 290.2 |
| bc332a22, in turn with that | 163,612; 146,559; 174,995 | 113,634 | 124.9 | 308.7 |

The median fell by 6% at first, which is within the spread of the old runs, and by 9% with the later fixes, which is not. On the third occasion it was 13% lower, but the machine was noisy, and the two builds' ranges overlap. On the fourth it was 11% lower, and they overlap too; the run with the worst round had to wait for its processors. We have not looked for the cause. Copies of outputs grew by 6 to 8% in every round, probably because computed DECIMAL columns are wider.

## The plans of TPC-H and TPC-DS
At 6291b34d, `bench tpch --scale 0.1 --layout-budget 0 --workers 4` shuffled exactly the bytes that it did at 9b87dbd5, and all 110 answers were right.
TPC-DS's 99 queries were run by hand at scale 0.1 on three workers, with its own types, CHAR(n) among them. None was refused, and every plan had the same operators in the same
order as at 9b87dbd5, but for projections. 98 gave PostgreSQL's answer, 16 of them an empty one. Query 4 was not compared, since PostgreSQL did not finish it in 20 s.

## An upgrade from 9b87dbd5

`bench faults --upgrade-from` a build of 9b87dbd5 to 7b712533, with the other options of `RollingUpgradeTest`, kept every promise: 4,263 jobs, 14 upgrades and 7 rollbacks of nodes, and the final step.

## The reproductions as they were first written

At 4fd7c7e2, 160 of the 163 held. One of the others, `replica-restore-after-compaction`, could not tell: at a load of over 100 its table was always compacted before the backup that it needs to come first.
Run once more, alone, it held. Four of them no longer test what they meant to, and have replacements in `scripts/bugs` that were [reviewed](bugs/external-review.md) [independently](bugs/raft-review.md):

| Script | As first written | Why |
|---|---|---|
| `raft-rollback-deletes-confirmed-files` | Mostly reports its bug | Compaction rightly deletes the files that it watches, before its power cut |
| `external-glob-reads-half-published` | Cannot tell | It holds up the upload of the marker, and not of a data file |
| `external-export-not-synced`, `external-output-not-synced` | Hold, but see little | They do not follow paths through `/proc/self/fd` |

## From d6fb2cd8 to release 0.7.0
The two builds ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else, with [the manual's commands](../docs/performance.md#the-method). Every answer was right.
A cell has each run's median round. Spark competed only in the runs of the new build.

| | d6fb2cd8 | 82551565 |
|---|---|---|
| The night at scale 1, jobs an hour | 153,935; 184,916; 170,421 | 181,489; 210,769; 168,097 |
| Over DuckDB's | 0.97; 0.97; 0.98 | 1.01; 1.00; 0.88 |
| Over Spark's | | 8.58; 8.77; 7.11 |
| Its exchanges in round 1, MB | 188.9; 190.0; 189.7 | 191.8; 192.3; 192.4 |
| Its copies in round 1, MB | 178.8 | 178.8 |
| The same night under `blind`, jobs an hour | 140,072; 156,190; 129,396 | 113,371; 130,180; 109,032 |
| Its exchanges in round 1, MB | 561.5; 580.1; 604.9 | 619.5; 621.7; 635.5 |
| TPC-H at scale 1, jobs an hour | 141,253; 164,128; 141,525 | 152,117; 148,253; 153,599 |
| Its exchanges in round 1, MB | 133.6; 133.5; 133.2 | 133.8; 133.5; 133.8 |
| Three recurring nights with patches, MB | 1,001.8; 1,002.8; 1,002.9 | 1,000.5; 1,000.1; 999.0 |
| Without patches, MB | 1,618.3; 1,619.5; 1,619.2 | 1,619.2; 1,618.1; 1,617.8 |
| Their workers' processor time with patches, s | 63.1; 61.3; 55.0 | 61.8; 61.9; 62.3 |

The rates of the default planner overlap, so no cost shows in them. The night's exchanges grew by 1.4%. All 29 patches of the recurring nights are still made.
`blind` moves 7% more and ran about a fifth slower, probably because [the bound on bytes](added-operators.md) now takes transformations from it; that was not traced. It makes the lead over `blind` look larger than before.
The rate of the recurring nights was not recorded.

The manual's figures for scale 1 are those of 82551565. After the last changes to the optimizer and to workers' memory, the night ran again in the same way. No later commit changes how a job runs, but for a count of its temporary bytes.

| | d6fb2cd8 | aa92222d |
|---|---|---|
| Scale 1, jobs an hour | 166,494; 187,217; 164,140 | 167,708; 175,085; 170,202 |
| Its exchanges in round 1, MB | 189.9; 190.1; 190.1 | 192.4; 193.1; 194.3 |
| Scale 10, jobs an hour | 36,738; 41,296; 36,689 | 38,010; 35,852; 36,500 |
| Over DuckDB's | 2.05; 1.91; 2.32 | 2.17; 2.00; 2.18 |
| Its exchanges in round 1, MB | 465.8; 467.1; 467.0 | 494.7; 492.5; 492.5 |
| Its copies in round 1, MB | 385.6 | 385.6 |

The median rates are within 3% of each other, and their ranges overlap. Exchanges grew by 1.6% at scale 1 and by 5.5% at scale 10, in every run. Which fix did that was not traced.
