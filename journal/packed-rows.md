# Packed rows

**In short.** A row that must be kept is packed once, into a page that is ordered by bucket. Aggregates, spilled joins and large sorts then work one bucket at a time, within the cache.
[A later entry](rows-in-the-cache.md) replaces some of these choices.

Figures are processor time on a shared machine with a load of 15 to 90 on 32 cores, where the same run varied by up to two times. Compare only within a line.
"Before" is 7b34d893, whose operators are those of cbe1aa43. Operators alone ran in a throwaway program on four million rows, the best of five, collector included.

## The problem
A job of the night cost 1,950 ms at scale 10, over an estimated floor of 230. [No profile showed one large cost](flat-profile.md), because all operators shared three faults:
every value took eight bytes, every result was a fresh array, and a row was copied at each step. Hash aggregates and joins took 347 ms over a floor of 57, exchanges 221 over 20, and sorts 52 over 8.

| Option | Measured with prototypes | Verdict |
|---|---|---|
| Tune each operator | No single change gave over a fifth | Exhausted |
| Reuse arrays only | About 15% | A part of the design |
| Generate code for each stage | 15% faster than precompiled kernels, and over three times slower on its first run | Not worth a compiler |
| The Vector API | A fifth faster, but 15 to 60 times slower under C1, and it turns off part of the ahead-of-time cache | Not used |
| **Narrow codes, and rows that are packed once** | Seven templates took 641 ms against 6,047, without files, checks or spilling | Built |

## The page
`columns.row.RowPage` has rows of whole words, in which each column is `base + step * code`. Text of few values is a code, text of up to 32 bytes lies in the row, and longer text lies beside the rows in their order.

| Question | Chosen | Instead of |
|---|---|---|
| Where do bounds come from? | The packer buffers one page's batches, and reads their exact bounds. Nothing can fail to fit. | Bounds from statistics, carried through the plan; or guessing, and packing again after each miss |
| How are buckets kept? | One counting sort for each page. Memory does not grow with the buckets, and a receiver's share is one slice. | An open page for each bucket, which is mostly empty with a thousand receivers |
| Do operators read packed words? | No. They unpack a bucket into lent vectors, for about 0.7 ns a value, so each kernel exists once. | A second set of kernels, and one layout that all senders agree on |

**A wrong guess.** Each page first had the tightest layout of its own. But a bucket has only about fifty rows in a page, and the reader missed the cache on each page's layout once for each column.
Now a page keeps or widens the layout of the one before, equal layouts become one object, and their rows are copied together before they are unpacked.
With pages about twice as large, that took reading the exchange of `scanner_activity` from 21 to 11 ns a row.

## Aggregates
After an exchange, rows come bucket by bucket, and one table of some thousand groups serves all buckets. Other input goes into a table until that has 32,768 groups and most rows still open new ones.
Then its states and all later rows go into pages (`TableOverflow`). Running out of memory takes the same path, and only pages that do not fit are spilled. If keys prove to repeat, each bucket is reduced to its states from time to time.

| Change | By itself |
|---|---|
| Buckets in place of one large table, for 2.5 million groups | 102 to 23 ns a row; for random 64-bit keys 127 to 27 |
| Buckets that come from the exchange | The night's hash aggregates and DISTINCTs at scale 3: 48 to 21 ms a job, though scans had also begun to give codes |
| Buckets pass through grouping sets, and keys of four words have their own loop | The aggregates of three DISTINCT counts: 718 to 360 ms |

| ns a row, without an exchange | Before | Now |
|---|---|---|
| 100 groups | 6.3 | 4.6 |
| 200,000 random keys; a million dense ones | 35; 23 | 34; 23 |
| Two keys, 2.5 million groups | 34 | 21 |
| Random 64-bit keys, DOUBLEs and NULLs | 36 | 27 |
| The same with a key that has 30% of the rows | 63 | 31 |
| Distinct text of 14 bytes; of 60 bytes | 78; 273 | 66; 166 |

**Two indexes remain.** `CachedKeyIndex` has slots of 16 bits and no branch on whether a key is new. It first replaced the old index everywhere, but outside the cache it misses twice:
a join on two million random keys went from 59 to 87 ns a row. Joins and large tables therefore keep their keys in the slots.

## DISTINCT
The plan still has two aggregates, so the optimizer can put an exchange between them, split a hot key and prove the byte bound as before. Where nothing parts them, the worker runs
`MarkDistinctOperator` and one aggregate instead (`DistinctAggregateFusion`). In `scanner_activity` the lower aggregate had made 11.8 million groups of 13.7 million rows.
A function `COUNT_DISTINCT` in the plan was not built, since one large group could then be neither spilled nor split.

**A wrong guess.** Fusing was expected to pay always. Without buckets or segments the set of keys cannot be cleared, and marking alone took 20 ms a job, against 4 with buckets. Both aggregates then run, each with buckets of its own.

## Joins
A build side that fits stays in vectors, which a probe gathers lazily. One that does not fit is packed into buckets, as many of which get one table as fit. Their probe rows are joined at once, and the others are packed.

| In a tenth of the memory | MB spilled before | Now | ns a row before | Now |
|---|---|---|---|---|
| Dense keys | 28 | 12 | 74 | 45 |
| Random 64-bit keys | 67 | 55 | 95 | 90 |
| Repeated keys; one with 30% of the rows | 41; 43 | 25; 24 | 60; 61 | 65; 63 |

Joins in memory are as fast as before: 4 to 8 ns a row in the cache, and 30 to 60 outside it. Joining two exchanges bucket by bucket was not built.

## Sorts
| Change | By itself |
|---|---|
| A bucket that fits the cache is sorted by two or three digits, the least significant first | The radix sort of 200 to 400,000 words: 7 to 18 ns a word, down to 4 to 11 |
| A sample sort that packs the rows into ranges, with the change above | Four million rows: narrow 59 to 35 ns, random keys 45 to 29, DOUBLEs 88 to 22, short text 198 to 115, long text 246 to 171, four keys 63 to 60 |

**A wrong guess.** The ranges were meant for 65,536 rows and more. At 400,000 rows they were slower (34 ns against 21, and 48 against 29), since the columns still fit the last cache.
They now start at a million rows, or at half that if cores are idle. Top-N and the runs of a spilled sort use the same code, and runs are merged as before.

## In a cluster
Two workers of two cores, seed 437, one job at a time, in builds without an ahead-of-time cache. The figures are the workers' processor time without their compilers, as medians of at least three warm runs.
They compare cbe1aa43 with the whole system, so they include narrow vectors, the new pages and better plans. The checksums of all 40 outputs agreed between the builds.

| ms | cbe1aa43 | Now | Gain | Target |
|---|---|---|---|---|
| `scanner_activity` for 294 days, at scale 3 | 3,320 | 1,220 | 2.7 | 4 |
| One job of each template, at scale 3 | 18,160 | 12,200 | 1.5 | 2.5 to 3 |
| The same with `--wide-values`, at scale 2 | 20,890 | 17,320 | 1.2 | 1.5 |

All three miss their targets. `credit_exposure` (130 to 150 ms) and `spoiled_cargo` (70 to 80) were slower, within the noise. With wide values, `spoiled_cargo` (240 to 350),
`new_markets` (1,360 to 1,800), `claim_rates` (290 to 360) and `stalled_shipments` (120 to 140) were slower. Their causes were not found.

**Why `scanner_activity` does not gain four times.** The prototype wrote no files and made no copies, which are now over a third of the job. It also counted hours in a bit set, where we use a second table.

| Phase, on about 12 million rows | ns for each of them | Estimated floor |
|---|---|---|
| Scan and expressions | 7 | 5 |
| Hashing, packing and unpacking | 24 | 10 |
| Marking and aggregating | 28 | 25 |
| Encoding and checking the output | 26 | 5 |
| Checksums, copies and files | 15 | |
| Collector | 8 | |

Workers of 512 MB took 1.3 times the processor time of those with 5,120 MB, at scale 3. Those of 410 MB took 2.7 times that of 4 GB, but they also have only the quick compiler,
under which our operators take between 0.6 and 1.7 times as long as before.
In one run of `bench skew` on that cluster, a key with 30% of the rows cost joins and aggregates 0.88 to 1.23 times the time, and `window_top` 1.20. The other windows cost 1.65 to 1.88, which misses the target of 1.5.

## What did not help
- Growing the groups of `string_agg` in fewer steps. Its time is cache misses on one array for each group.

## What is left
- Hash joins whose table is outside the cache are the largest gap. A match misses on the index, on the start of its key's rows, and on each column.
- Long text is copied into a page, into a block and out again, and is hashed on both sides.
- A partial aggregate still has one table, however far it outgrows the cache.
- A spilled sort takes two to three times as long as one in memory, because the merge sorts again.
- Several DISTINCTs of different columns still copy each row once for each column. One mark for each would do.
- Percentiles and `mode` are planned as windows, and so sort all rows.
