# Rows in the cache

**In short.** Aggregates, joins, sorts, exchanges and their garbage now take 0.40 of cbe1aa43's processor time on the night, where the goal was a quarter. Aggregates reached it. Exchanges, joins and sorts did not.

Figures are from a shared Zen 5 machine with a load of 30 to 130 on 32 cores, where one run varied by up to half. Compare only within a line.
"The night" is 80 jobs at scale 5, seed 421, one at a time on two warm workers of two cores. "Alone" is one operator on generated rows in a throwaway program. "Before" is 2ee9f2dc.

## The problem
[Packed rows](packed-rows.md) and [bucketed exchanges](bucketed-exchange.md) had the prototypes' design, but a fraction of their speed. A profile with kernel frames showed three causes.

- Rows left the cache between passes. The packer copied batches, and read them twice more 4 MB later. Buckets were merged up to 65,000 rows, whose tables took 4 MB.
- Most loops were scalar, though they looked fit for vector instructions.
- Rare cases set the cost of each row: a tie of two rows had its own radix sort, and a key of fourteen words was compared row by row.

| Loop, in the cache | ns a value |
|---|---|
| Shifts, masks and multiplications between arrays, at equal indexes or of different types | 0.05 to 0.13 |
| The same from `long[]` to `long[]` at different indexes, with a stride, or with a `boolean[]` | 0.25 to 0.5 |
| Minimum and maximum of `a[i]`; of `a[i] ^ flip` | 0.04; 0.84 |
| A count or a maximum by group | 0.3; 0.7 |
| Finding or adding a key in a hash table | 2.5 to 5 |

## The roofline
Times are ns for each row that enters the phase, in the night. Rows are those of today's plans, with each exchanged row counted once, so the first two columns are approximate.
cbe1aa43 and now ran at a load of about 120, and "before" at about 30, which flatters it by a fifth.

| Phase | Million rows | cbe1aa43 | Before | Now | Now, alone | Estimated floor |
|---|---|---|---|---|---|---|
| Hash and partial aggregates | 75, of which fingerprints now spare 17 | 117 | 45 | 32 | 10 to 15 | 25 |
| Exchanges: routing, packing, coding and unpacking, without sockets | 96 | 67 | 38 | 39 | 9 without coding | 10 |
| Hash joins | 73 | 23 | 22 | 19 | 5 to 26 | 10 |
| Sorts | 21 | 81 | 58 | 51 | 16 to 40, and 105 for long text | 25 |
| Sorted merges, in ms | | 502 | 336 | 346 | 13 to 21 | |
| The collector, in ms | | 2,477 | 652 | 195 | | |

The whole night took 23.8 s against 46.7, and `scanner_activity` 1.66 against 5.48, a gain of 3.3 where 4 was the goal. These include all other changes to the engine.
Exchanges gained nothing in sum, because they now spend time on sending fewer bytes: fingerprints take 13 of their 39 ns, and light coding 4. Packing takes 11, and routing and unpacking 3 each.

## What each change gained
The first five were built together, and are told apart by the phases of a profile.

| Change | By itself |
|---|---|
| A batch is packed as it comes, in a layout with room to spare. One that does not fit ends the page, or has its few rows packed again. | Packing `scanner_activity` and `reused_barcodes`: 699 to 490 ms |
| A page is cleared before rows are scattered into it, which fetches it in order | Their scattering: 172 to 134 ms |
| Texts of one length are hashed a column of chunks at a time, and NULLs are replaced first | Their routing: 359 to 232 ms |
| Rows are transposed once and unpacked with vector instructions, buckets are merged up to 24,000 rows, and an extreme takes one word | Their reading: 453 to 316 ms. Their aggregates: 1,468 to 961. |
| Idle pages may fill a fifth of the heap beyond a gigabyte, softly | The collector's copying in those two and `ledger_export`: 384 to 15 ms |
| A DISTINCT whose largest bucket fits memory hashes its keys once, and keeps a bit for each of 64 values | Alone: 16.1 to 11.2 ns |
| A DISTINCT makes its own buckets if its exchange came coded | `scanner_activity` with 512 MB: 1,258 to 424 ms for aggregating |
| Buckets pass through a hash join | `service_levels`: 909 to 560 ms |
| A key and its id share a slot, and a sorted probe is joined range by range (`SortedProbeJoin`) | Alone, a million rows on each side: 36 to 22 ns, and 26 in 60 MB |
| Short ties are sorted together, by the bits that differ within a tie | Alone, 900,000 texts of 32 bytes that each occur five times: 271 to 154 ns |
| Large sorts go by ranges from 16 MB, and sort by 12 spare bits instead of 6 | Alone, for the bits: 37 to 34 ns with uneven keys, and 32 to 24 with even ones |
| Keys that are nearly all new take a branch | Alone: 5.4 to 3.1 ns |

These were not timed by themselves: the table for keys of three words and more, which compares hashes first and then words; aggregates that share the rows of their FILTER;
ranges routed key by key; partial aggregates that give up by the rate of repeats; and semi joins that do not order their build rows.

## What did not help
| Idea | Result |
|---|---|
| Hash tables in several passes, with tags, or with keys in the slots | At most a fifth faster, and the passes lose the order of the ids |
| Batches of 1,000 rows within a bucket | 18.5 ns against 16.3 |
| Four counters for each of a few groups, to break their dependency | Slower: 1.0 ns against 0.8 |
| Sorting by ranges from 65,000 rows | 30 ns against 16 |
| Lending a merge's inputs, and rounds of one batch | No gain for 2 to 9 runs, and 33 ns against 21 for 30, whose arrays a thread cannot keep |
| One join table with a region for each range of keys (35d57aaef) | As fast as a table for each range, but a join that did not fit still spilled and sorted its probe rows |
| A sixth or a quarter of a 360 MB heap for idle pages | 12 and 24 full collections for ten jobs, against 7. A full old generation makes the collector skip young collections. |
| Keeping classes and code loaded, or a smaller young generation, in that heap | No change |
| Charging a merge of many runs what it measures | Ordered exchanges then beat local sorts, and moved more bytes. It was taken back. |

**Wrong guesses.** The hash table's loop seemed slow because of its stores; it was the size of the buckets. And [packed rows](packed-rows.md) had rejected guessed layouts, for fear of packing again.
That happens a few times in a task's first page, and then hardly ever.

## Other workloads
Single runs beside DuckDB with four threads, four jobs at a time, with every answer checked. Our workers had four cores to themselves and DuckDB did not, so trust the processor times.

| Workload | Jobs an hour, over DuckDB's | Processor time of each query alone, over DuckDB's | Goal |
|---|---|---|---|
| TPC-DS, scale 2, the queries for tuning | 1.74 for all | 0.63 | 1.5 times the jobs |
| The queries that were held out | | 0.65 | |
| TPC-H, scale 3, with only the first changes | 1.72 | 0.50 | 3 times the jobs, at scale 10 |

Three queries of TPC-DS take over twice DuckDB's processor time. The one that we may read, 41, has six stages over a few hundred rows.
Scans are half of TPC-H's time, and the operators of this entry a seventh.

With `--wide-values` at scale 1.5, 40 jobs took 10.6 s of the workers' time against cbe1aa43's 11.7, where the goal is a gain of 1.5. Without the compilers the gain is 1.24.
Aggregates went from 1,987 to 709 ms, but exchanges, joins and merges gained little, and nor did the rest.
Under the quick compiler, which small workers use and which has no vector instructions, the operators alone are about as fast as before.

## What is left
- An operator takes about twice as long in the cluster as alone. Other work evicts its tables, and the shared last cache holds almost nothing.
- A row that is sorted across the cluster is packed three times: before its ranges are known, into them, and into the sort's own.
- Workers of 512 MB take 1.36 times the time of those with 5,120 MB, where the goal is 1.3. Over a third of the excess is the collector, and a spilled sort still sorts again as it merges.
- A scan's merge of runs is costed on all its rows, even where a run-time filter will leave a tenth.
- Text beyond 32 bytes lies in arrays that are not pooled, and is copied four times.
