# Exchanges of packed rows

**In short.** A sender packs each row once, into a bucket of the planned exchange. Buckets get their receivers when those ask, blocks are coded only as hard as the link needs,
and what outgrows memory is written once. Bytes on disk fell by up to two thirds. Processor time fell by a quarter, which is far from the floor.

[A later entry](fewer-bytes.md) replaces the choice of coding on free links, and [fingerprints first](fingerprints-first.md) has since been built.

**How far to trust the figures.** The machine had 32 cores and a load of 30 to 140. Bytes are reliable. Processor times of one build differ by a fifth, and wall times settle nothing. "Before" is 7b34d893.

## The problem
An exchanged row cost 112 ns, over an estimated floor of 10. It was kept as a batch, copied into a builder, encoded, decoded, and divided again by the aggregate that read it.
Beyond memory it was written three times before any operator spilled: as an output, partitioned, and at the receiver. `spilled_bytes` counted none of those.

## Buckets before the plan is final
[The first design](exchange.md) partitioned nothing early, because the plan may change once a stage is measured. Now a task packs for the plan as it is, and one rule covers every change:
a bucket that lies within one of the reader's partitions is only listed, and the rows of any other are routed again. Even hash cuts nest, so halving a width costs nothing, nor does doubling it while there are spare buckets.

- Buckets are an even scheme of partitions times a power of two. Top bits of the hash were the plan, but with 600 receivers every bound would then cut a bucket.
- Only a hash aggregate gets fine buckets, from 512 to about 4,096. Other readers get as many as they may have splits, because the order in which rows come is what makes them compress. That was reasoned, not measured.
- An output that claims an order keeps it, and is routed when it is read. So are ranges, whose bounds come last.
- The receiver unpacks each bucket into batches, and the aggregate divides nothing. Handing it the pages themselves was dropped, since each page has its own layout. Joins do not read by bucket.
- **A wrong guess:** that 8,000 rows to a bucket suit every size. With hundreds of pages a bucket had some twenty rows in each, and visiting them cost twice as much as unpacking them. Neighbours are now merged up to 65,000 rows.

| Workers' ms for two jobs at scale 5, three alternating runs | Before | After, with the new operators and files too |
|---|---|---|
| `scanner_activity` | 6,462; 6,373; 5,507 | 3,383; 2,724; 2,446 |
| `reused_barcodes` | 4,493; 4,379; 3,621 | 4,122; 2,881; 2,867 |
| `ledger_export` | 3,993; 3,317; 3,197 | 3,896; 3,126; 3,198 |

**`scanner_activity` gains 2.3 times, not four.** In the last run's profile the exchange's own code went from 724 samples of 3,304 to 549 of 2,163: packing 200, routing ranges again 193, unpacking 107, and encoding and messages 49.
Sockets and checksums of messages add about 140, and the output's checksum 54. The prototype had none of these, knew its bounds beforehand, and hashed one packed word where we hash each key.
Ranges now look a dictionary's texts up once, which was not timed. Packed rows on a fast link are about 1.8 times the bytes of the former blocks (339 MB against 190, for 40 jobs at scale 3).

| `ExchangeBenchmark.receive`: ns for a whole line item, with errors of a fifth to two fifths | 16 partitions | 600 |
|---|---|---|
| For a fast link | 170 | 330 |
| At `STANDARD` | 210 | 910 |

The former code was not run beside it. Coding many small blocks is the cost to look at next on wide clusters.

## How hard to code
Blocks are coded when they are asked for, so one exchange can change its level on the way, and no coded copy is kept. `LinkPressure` decides, for files and copies too.

| The link | Rows travel |
|---|---|
| Has delivered one request at 40 MB/s, beyond a burst, and no late one since | Packed, unless their slices have under 256 rows |
| Has shown nothing | `FAST` |
| Is the limit, at either end | `PREDICTED` while cores are under 55% busy, `ENTROPY` under 80%, and else `STANDARD` |

Files and runs are also coded harder while tasks wait for a disk more than half of the time. That has not been measured on capped disks.

## Disks
When memory is refused, all of an output's pages become one run, ordered by bucket, whose blocks are sent as they lie. A run for open ranges is cut at its own quantiles, eight to a range, so about an eighth is routed again.
A receiver downloads what fits its memory, and streams the rest while it runs, from sixteen senders at a time. Neighbouring receivers read the same senders together, so a sender reads ahead in windows of 2 MB. That pattern was not traced on a real disk.

Streaming has a price: a task that is run again fetches its streamed blocks a second time, where a downloaded input was kept for it. Gathers were streamed at first too, and `SlowLinkTest.aTaskThatIsRunAgainFetchesNothingTwice` then waited for ever for half of one to arrive. Asking for coded blocks, so that memory holds more, did not cure that, since its rows hardly compress. A gather crosses a single link, so it is downloaded whole again, to disk if need be. A large repartition still pays the price, and no test measures it.

| 10 million rows, two workers of 300 MB | Hash join | Aggregate | Window | Global rank | Skewed join | Skewed window |
|---|---|---|---|---|---|---|
| `wire_bytes`, MB | 199 | 197 | 218 | 42 | 55 | 55 |
| Written before, by the kernel's count | 651 | 597 | 662 | 39 | 140 | 106 |
| Written now, with the operators' own spills | 242 | 343 | 391 | 30 | 42 | 63 |

`spilled_bytes` equalled the kernel's count in each. The joins' gain includes the hybrid hash join's. The price of streaming is that a task holds its place while it waits for the link, and starts again if a sender dies.
An ordered output on disk is still written twice, and so is one whose keys change, or whose cuts become finer than its buckets.

## Outputs that have been read
They are retired instead of freed: they leave the pool and the quota, and stay in memory that nobody uses. When the pool is three quarters full their pages are written as they lie, so the blocks' numbers stay the same for a reader that is under way.
They are dropped if that is too slow, or if they take over half of what the disk has free.

`bench late-fault --no-pin` kills a worker at 85%. What remained took 0.82 of a healthy run at scale 0.5 and 1.25 at scale 1.5, where the goal is 0.6. The jobs sent 1.17 and 1.15 times a healthy run's bytes. Before, at scale 1.5, the figures were 1.59 for the time and 1.47 for the bytes; stealing shares in that gain. These are single runs on the busy machine, and need repeating on a quiet one.

## By machine, and connections
Relays now first try to lie on their senders' machine. Rows then cross the network once, and a receiver calls each machine instead of each worker. That is chosen among more than 64 x 64 workers,
from 16 KB for each machine and receiver up to 128 KB for each pair of workers. Smaller exchanges [still cross twice](relays.md), and larger ones go directly. The limits are estimates, and this is tested but was not timed.
A node with over 128 connections closes those for rows after twenty idle seconds. A hard cap was rejected, since fetching from 600 senders in turn would then cost a TLS handshake for each request.

## Fewer bytes
| Idea | Evidence | Verdict |
|---|---|---|
| Sort a block that will be grouped, by the column that a trial finds best | 40 jobs at scale 1, eight workers at 4 Mbit/s: 59.1 MB of exchanges crossed links without, and 51.8 with. Nearly all is `scanner_activity`. `reused_barcodes` gains nothing. The rates, 3,373 and 3,232 jobs an hour, differ by less than this machine does. | Kept, at `ENTROPY` and above. The gain grows with the logarithm of a block's rows, so it needs no particular width. |
| Fingerprints first | Not built. `reused_barcodes` is 16.6 of those runs' 72 MB of `wire_bytes`. It needs two more stages and a new term in the byte bound. | The largest saving left |
| Filters across exchanges | Not built. By calculation they save 2% on eight workers, and lose on 600, since each filter goes to every sender. | No |
| Pulling from each sender as it ends | Not built. By calculation it gains at most 12% when jobs queue, and it gives up choosing widths, splits and hot keys from measurements. | No |

## A job's fixed cost
At scale 0.05 on sixteen cores, after 400 jobs, the workers spent 194 ms on a job. Compilers took 81, and creating, syncing and deleting files about 30. Parsing and decoding the stage took 6, and exchanges about 10.
The rest is flat, and nothing was changed. Fewer tasks and files for small jobs are what would help.
