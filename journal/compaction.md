# Compaction

**Decision.** One holder merges the runs of a partition, and copies the result to the others. It merges at least four runs at a time,
and only so that each of them at least doubles in size. A compaction changes no version that a plan relies on, and yields to users' jobs.

## The problem
Every INSERT adds a file to each partition that it touches, and nothing ever removed one. 200 small INSERTs into a table of six slices
left 1,200 files. After 90 daily INSERTs the freight tables had 7,085 files instead of 177. Each file costs memory in the catalog, a line in
every manifest and a step of every repair, and a sorted scan must merge all the runs of its partition.

## Which runs to merge
The policies were simulated on one partition, with a merge whenever the policy asked for one. Each cell gives the bytes rewritten for each
byte inserted, the mean number of runs, and the greatest number. Runs under 16 KB count as equally small.

| Policy | 90 days after a year's table | 10,000 equal INSERTs | 2,000 of very unequal sizes | 200 of 1 KB |
|---|---|---|---|---|
| Merge everything at 4 runs | 137.5 / 2.0 / 3 | 1,667 / 2.0 / 3 | 351 / 2.0 / 3 | 33.5 / 2.0 / 3 |
| Merge everything at 10 runs | 46.2 / 5.0 / 9 | 556 / 5.0 / 9 | 117 / 5.0 / 9 | 11.5 / 5.0 / 9 |
| Fixed tiers, a factor of 4 apart | 2.6 / 5.4 / 10 | 5.7 / 9.5 / 19 | 3.2 / 13.1 / 24 | 11.4 / 3.0 / 5 |
| Fixed tiers, a factor of 8 apart | 1.7 / 7.6 / 15 | 3.8 / 14.3 / 29 | 1.8 / 19.1 / 36 | 8.4 / 4.3 / 8 |
| At least 2 runs, and each doubles | 3.1 / 4.1 / 7 | 6.7 / 6.5 / 13 | 3.6 / 6.6 / 13 | 9.9 / 2.6 / 4 |
| **At least 4 runs, and each doubles** | 2.6 / 4.6 / 8 | 6.2 / 7.0 / 14 | 3.6 / 6.7 / 13 | 4.8 / 3.4 / 6 |
| At least 4 runs, and each triples | 2.1 / 5.2 / 9 | 5.5 / 8.4 / 17 | 2.5 / 9.9 / 21 | 4.7 / 3.8 / 7 |

Fixed tiers leave up to three runs in every tier, which hurts when sizes vary. The chosen rule takes the smaller runs along with any
merge, and so keeps half as many for about the same work. It also gives a plain bound: a row is rewritten at most once for each doubling.
One merge has at most 1 GB, so runs of over 256 MB may stay as they are. The system waits three seconds before it acts, so that a burst of INSERTs is
merged by one job.

## Where to merge
| | Network | CPU | Outcome |
|---|---|---|---|
| Each holder merges its own replicas | None | Three merges | Not built. Replicas have one id and one checksum, but a file's row groups depend on the memory that its task was given, and its bytes on the release. Holders would have to agree byte for byte, or the catalog would need different files for each holder. |
| **One holder merges, and copies the result** | Two copies | One merge | Built. It is an ordinary write, with the usual retries, receipts and garbage collection. |

On a slow network the first is the cheaper for each byte: a megabyte takes about 4 ms to merge (from [the format's figures](file-format.md)), and 160 ms to
send twice at 100 Mbit/s. But there are few such bytes. Over 90 days, compaction copied 367 MB, which is 4 MB a day. One round of 40 jobs copies 115 MB,
and a night has 225 rounds.

The job bypasses the optimizer. With a plan of the usual kind, the naive planner or a skewed key could add an exchange, and a long scan
could be cut into several tasks. Scans and writers check the layout as in any job, and the catalog checks that each partition keeps its row count.

## Races
| With | What happens |
|---|---|
| INSERT | Both commit. A compaction names the files that it replaces, and ignores those that were added since. |
| A reader | Its snapshot keeps the old files until it ends. The table keeps its data and layout versions, so no plan goes stale. |
| A job that reads and writes the table: re-split, SET, replace, a second layout's build | The compaction's commit waits for it, and starts again if its files are gone. |
| DROP, or a replacement from other tables | The compaction starts again, and fails or finds nothing to do. |
| A lost worker | Its merges run on another holder. The commit needs the new files on as many machines as the old ones, counting machines that are down. |

So a compaction waits for third replicas, which other jobs do not, and does not start while too few machines are up. One job never mixes files that a
second layout covers with files that it does not, because the layout could then neither be read nor refreshed.

Files that one job wrote into one partition are merged together or not at all, in their sequence. For a table made with ORDER BY on a
column that it does not store, that sequence is the only record of the order.

## What it gains
Six workers, 200 INSERTs into each table, and no statement but those:

| Table | Files that the INSERTs write | Files 12 s later | Jobs of `system` |
|---|---|---|---|
| Hash-partitioned and sorted, 100 rows an INSERT | 1,200 | 6 | 6 |
| Unpartitioned, 100 rows an INSERT | 1,200 | 24 | 4 |
| Unpartitioned, one row an INSERT | 200 | 3 | 3 |
| Replicated | 200 | 1 | 3 |

For the night, two clusters of three workers with two cores ran side by side on a busy machine, with the freight tables at scale 1. Thirteen tables got
their last 90 days by 90 INSERTs. One cluster ran `COMPACT MINOR` after each, and the other never compacted. Then both ran the same 160 jobs several
times, whose checksums agreed with those from before the INSERTs. Automatic layouts were off. In the second experiment, four layouts that
`advise` had proposed were refreshed every day.

| | Without compaction | With it |
|---|---|---|
| The tables' files, and their size | 7,085; 275 MB | 530; 261 MB |
| Rows rewritten for each row inserted | | 2.8 |
| Workers' CPU seconds, in two runs | 41.6, 40.1 | 40.5, 39.0 |
| With second layouts: their files | 2,184 | 123 |
| With second layouts: workers' CPU seconds, in three runs | 35.5, 36.5, 35.2 | 34.3, 33.6, 32.8 |

Compaction won every pair, by 3% without layouts and 6% with them. That is within this machine's noise: before the INSERTs, with equal tables, the two
clusters differed by 6% the other way. [Whole nights](earlier-runs-on-one-machine.md#whole-nights) has the figures with automatic layouts.

**Wrong guess: 91 runs would cost the night much more.** They had made three jobs over emulated second layouts 1.5 to 2.6 times as expensive. But most freight jobs
read a range of days, and daily files let a scan skip the others. Shipment ids also rise with time, so the runs of the largest tables hardly overlap,
and merging them copies nothing. Both explanations are reasoned, and were not profiled.

## Left alone
- Files are merged only where one worker holds them all. Small INSERTs into an unpartitioned table land on different workers, so each worker
  may keep three small files of each partition. Among 600 workers, 200 such INSERTs would hardly be compacted at all.
- Compactions run one at a time. One that waits for a long rewrite of its table holds up those of other tables.
- Its replicas are sent with a job's priority, because it may not be published without them.
