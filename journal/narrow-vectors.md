# Narrow vectors, lent arrays and shared runs

## The problem
[The night's profile](packed-rows.md) was flat because every whole number took eight bytes and every result a fresh array. Merge joins, stream aggregates and windows each found
their runs of keys again, and aggregated row by row through states. With expressions, metering and the collector they took about a quarter of the workers' time.

## What was built
- **Codes.** A `LongVector` is wide, or holds 32-bit codes with a base and a step. Either has bounds. A result's frame follows from its arguments' frames, which proves that no row overflows.
  Adding a constant or raising a scale changes only the frame. Where the proof fails, the checked loop over 64 bits runs as before.
- **Lent arrays.** A consumer that keeps nothing calls `allowReuse`. A vector knows its `VectorArena`, and whatever is computed from it draws from that arena too.
- **Dictionaries.** Text entries are never lent, so their identity keys the caches of hashes and lookup tables. Gathers, and concatenations of one dictionary, keep them.
- **Whole runs.** `WholeRunsOperator` ends batches where keys change. Counts and sums of runs or frames are then differences of running totals, and extremes are one scan.
  A partly sorted aggregate needs no hash table if its runs are distinct, and reads a join's runs from the row numbers that the join selected.

## What each change gains by itself
Nanoseconds of one thread for each input row: the best of 60 passes over 819,000 rows in runs of five on average. The machine was shared, and repeats differed by a tenth.
Each column adds one change to the column before it.

| | At 7b34d893 | New operators, wide values | Codes | Lent arrays |
|---|---|---|---|---|
| A date, an hour and `v * (v + 7)` | 4.8 | 5.5 | 1.9 | 1.5 |
| Merge join, with five columns gathered | 10.0 | 8.3 | 6.7 | 5.6 |
| Stream aggregate of three calls | 7.8 | 6.6 | 5.7 | 5.1 |
| That join, grouped by three of its left columns | 22.9 | 14.3 | 11.9 | 11.1 |
| A running sum and a sliding maximum | 62.1 | 15.1 | 15.3 | 14.8 |
| A bare division of NUMERICs | 24.5 | 19.3 | 18.9 | 17.0 |

The estimated floors are 3 for a merge join, 8 for a stream aggregate and 5 for a window, on a slower processor. So joins and windows are still two or three times above theirs.
A window copies each page that it borrows, and keeps four row numbers of 64 bits for each row. Expressions on wide values in fresh arrays became a seventh slower.

In the night at scale 5, as a percentage of the workers' samples. The second profile also has packed rows and the new pages, so the collector's gain is not from this change alone.

| | At 7b34d893 | At 646cf27c |
|---|---|---|
| Collector | 6.7 | 2.5 |
| Projections | 3.9 | 2.1 |
| Stream aggregates and merge joins | 6.7 | 5.5 |
| Windows | 4.2 | 3.9 |
| Metering, coalescing and the output checksum | 3.9 | 4.0 |

That is less than the first table promises. Much of what these operators are charged for is the first read of rows that a sort or a hash join selected lazily, which misses the cache.
The checksum still hashes every value, and all the bytes of text without a dictionary.

## Options
| Question | Rejected | Chosen |
|---|---|---|
| A class for each width? | Every kernel, and everything that reads vectors, would have changed at once. | One class. `values()` widens on first use, and hot kernels ask for codes. |
| Who may reuse an array? | The producer, always. Each operator that keeps rows would be wrong until it was found. | The consumer says so. One that says nothing gets lasting batches, with no copy. |
| How does `compact` know what is lent? | A flag, which is lost when a kernel wraps the array in a new vector. | The flag, and a length that only lent arrays are likely to have. |
| A run that spans two batches? | Looking one batch ahead forbids lending, and made a tiny batch at each seam. | Copy its rows, and put them before the next batch. |
| Where do spare arrays wait? | In each arena. Most tasks have a few batches, so allocating them still took about 2% of the night. | With the thread, behind a soft reference. |

The collector's flags were left alone, since it now takes 2.5%. After 320 jobs, under 4% of the samples were in code that the optimizing compiler had not reached. The Vector API was not tried.

## What went wrong
- **A merge join gave wrong answers** from ee44d124, where scans began to lend, to a8c9725d. Its run-time filter read ahead while the join still held the first batch.
  Arenas overwrite what they take back, yet no fuzzer noticed: their tables are small, and coalescing turned every small batch into a lasting copy. It now lends those too,
  and `engine-lent-batch-kept.patch` keeps the bug as a test of the fuzzer.
- Extremes first worked on codes only, so windows over times to the microsecond still took 37 ns. Ranks of 64 bits serve both widths, and cost codes about 0.3 ns.
- Dividing wide timestamps by a reciprocal was slower than leaving the constant divisor to the compiler.

## Smaller changes
- Run-time filters take NUMERIC keys, rounded down to the scale of the filtered column.
- NUMERICs of mixed scales, as `coalesce(discount, 0)` gives, are added, multiplied and rounded a vector at a time.
- `GROUP BY b - a` groups by microseconds, and makes one INTERVAL for each group. That was not timed.
- `bench night --wide-values` runs the same jobs on random 63-bit ids, long text, times to the microsecond, DOUBLEs and many NULLs.

## Values that pack badly: the goal was missed
The goal was 1.5 times the rate of cbe1aa43. The whole system at 886e4aaf gained nothing. The builds took turns on a machine of 32 cores, and every answer was right.

    ./stowage bench night --wide-values --scale 3 --jobs 80 --warmup 120 --seed 423 \
      --workers 8 --worker-cores 4 --worker-memory 6g --layout-budget 0 --concurrency 16

| | Jobs an hour | Processor seconds | Exchanges, MB | Copies, MB |
|---|---|---|---|---|
| cbe1aa43 | 25,000, 43,500, 48,800 | 161, 149, 145 | 2,458 | 1,404 |
| 886e4aaf | 45,700, 43,100, 50,900 | 161, 167, 148 | 2,850 | 1,008 |

The first run of cbe1aa43 waited long for the host's cores. A profile of the second 80 jobs at scale 2 gave scans 14%, writing tables 8%, hash and partial aggregates 11%, zstd 4%,
the collector 4%, and the compilers still 17%. The routing hash of long text took about 4%, since the checksum, the router and the hash table each computed it.
The checksum now uses `FastTextHash`, which was not timed. Long text is also still copied at every step, and carrying one hash with it was not tried.
