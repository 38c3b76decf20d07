# Fewer bytes, and fuller links

**In short.** On the scoreboard's capped links, 2c4478c1 does 2.5 times the jobs of cbe1aa43 on 0.41 of its bytes. The goals are 3 times and a third. [The scoreboard](scoreboard.md#fewer-bytes-and-fuller-links) has the runs.

**The roofline.** Sixteen links of 12 Mbit/s carry the median run's 1,004 MB in 42 s, and it took 55. Three times the jobs would be 46 s. Of those bytes, exchanges are 476 MB, copies 415 and second layouts 42.
About 140 MB of the copies belong to three jobs without an exchange, and could have been computed. Without them the bytes would be 0.35 of cbe1aa43's.

**How far to trust the other figures.** Unless they say otherwise, they are single runs of the command below, on a machine with a load of 70 to 120 on 32 cores. There the coding level follows the load, so totals of one build differ by a tenth, and rates by more.

    ./stowage bench night --workers 8 --worker-cores 1 --worker-memory 1200m --link-mbit 12 --scale 2 --seed 421 --jobs 80 --warmup 40 --concurrency 32

## The steps
| Step | By itself |
|---|---|
| [Fingerprints first](fingerprints-first.md) | 50 of 491 MB, and 94 more in background jobs |
| An aggregate's output is sorted before it is written | `scanner_activity`'s copies fell from 50 to 33 MB. No other job changed clearly. |
| Slower tasks are computed too while cores are mostly idle | `journeys`' copies fell from 20 to 6 MB, while `trip_telemetry`'s rose by 4 |
| Third copies use the gaps between jobs' transfers, and one direction may use the other's smallest window | The links carried 80% instead of 66% during the jobs, and the last third copy came after 7 s instead of 13. A later pair without and with the second change showed no gain from it, within the noise. |

**Third copies.** Repair kept off a link whose pressure was over 0.35, though such a link is free for most of the time, and workers hold background chunks back whenever a job waits. It now keeps off above 0.85.

**Copies that could have been computed.** A trace showed half of their bytes judged too dear, and many holders declining, on cores that were 27% busy. A task asks just after a burst of tasks, and the cores were judged over three seconds.
They now count as the lower of three and ten seconds, and a task may take three to eight times as long as its bytes would. With ten seconds alone and seed 637, computed copies rose from 49 to 79 MB, but blocks were coded more lightly.
The final rule came after the scoreboard's runs, and has run only on [twelve machines](twelve-hard-disks.md).

**Sorting outputs.** One partition of each of thirteen outputs was sorted by each pair of its first six columns. Outputs that had an order already gained under 4%, apart from one whose order is promised. `scanner_activity` went from 46 bits a row to 31 by its keys,
and to 24 by its first time, from which the day and the last time then follow. So a trial chooses the column, as it does for blocks. It costs about 100 ns a row, by estimate, and so runs only while bytes are scarce.

## Free links
Packed rows had made exchanges on free links 45% larger than cbe1aa43's. We had assumed that coding them would cost more than it saves. These are the blocks of a night and of its loading, ten million rows, on one thread.

| | Packed | `FAST` | `STANDARD` | `ENTROPY` | `PREDICTED` |
|---|---|---|---|---|---|
| Bits a row | 157 | 68 | 63 | 58 | 52 |
| ns a row to encode; to decode | | 12; 6 | 24; 7 | 73 | 157 |

So `FAST` saves a byte in under 2 ns, and is now the rule. Only rows for a hash aggregate stay packed, since it reads them by bucket. Those leave out the bits that do not vary within a block (`VaryingBits`), by one instruction for each word.
A link no longer has to prove that it is fast.

| 160 jobs at scale 5, four workers, no caps | Exchanges across links, MB |
|---|---|
| Packed, in whole words | 1,775 |
| Lightly coded | 1,086 |
| With fingerprints first too | 792 |

In the last run, all encoding of blocks had 2.2% of the workers' samples, compilers apart, and all reading of exchanges 1.9%. Packed rows need a part of both. The machine was too busy to time the difference, and made some links seem full.
Copies were about 1,250 MB in each run, so free links are far from a third of the bytes. That would need computed copies, which triple their tasks' processor time.

**Small blocks.** With 600 partitions, `ExchangeBenchmark.receive` takes 297 ns and 27 bytes a row for a free link, and 592 ns and 22 bytes at `STANDARD`. With 16 it takes 133 and 169 ns. These are the least of 40 passes.
Coding small blocks more lightly was dropped: `STANDARD` saves a byte in 59 ns, and a full link of 100 Mbit/s takes 80 to carry it.

## Cores that only seemed idle
A worker counted only its own tasks. On [260 machines](groups-on-260-machines.md) four workers, their compilers and a tunnel shared one core, so each seemed idle, and took late answers for a slow link.
It now takes the machine's load if that is higher. [Twelve machines](twelve-hard-disks.md) showed the same fault. The 260 have not been profiled again.

## Temporary bytes
A sort or an aggregate that spills writes rows which their senders have written already. Receivers are now cut into splits that fit memory, up to 32, and senders choose their buckets for that.
A table with a declared layout is left out, since its readers would merge the further files for ever.

| 10 million rows, two workers of 300 MB: `spilled_bytes` over `wire_bytes` | Before | After | Processor s, before and after | Files |
|---|---|---|---|---|
| Aggregate | 1.71 | **0.93** | 8.3; 7.0 | 2; 32 |
| Window | 1.95 | **0.97** | 9.3; 5.6 | 2; 64 |
| Merge join, one of whose senders is sorted | 1.73 | 1.74 | 8.8; 7.5 | 2; 64 |

The times include other changes. **A sorted output still misses the goal of 1.3.** It is written in its order, in case the next plan reads it in place, and again when it is routed.

## Sharing a link
Requests went in the order in which they were due, so a user with many jobs had most of a full link. `FairLinkQueue` now divides each direction by pool and then by user, and keeps that order within a user.
Repair weighs as much as the largest pool, and the system's jobs a sixteenth. Only the receiver's end of an exchange is shared so, and only the sender's end of a copy. This has a test, and was not measured on real links.

## Other workloads
| 8 workers at 12 Mbit/s, one run each | Jobs an hour | The kernel's MB |
|---|---|---|
| The night, aware | 6,271 | 364 |
| The night, blind | 4,359 | 482 |
| 88 queries of TPC-H at scale 1, cbe1aa43 | 14,441 | 41.6 |
| The same at 2c4478c1, without training | 12,009 | 37.5 |

TPC-H fills under a sixth of these links, so its rates show only the busy machine and the missing training.
