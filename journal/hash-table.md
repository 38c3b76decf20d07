# The hash table, and the joins and aggregates on it

**In short.** Keys of any types are packed into a few words, so one table serves all joins and aggregates without generated code.

One table design has to serve keys of any types and number, with no code generated per job, at DuckDB's speed.
All figures are ns a row on one thread of a shared 32-core EPYC machine under a load of 10 to 20. Cases that miss the cache moved
by up to 3x between runs of the same code, so read gaps under 1.5x as ties.

## Every key becomes a few words
Comparing rows column by column, by type, is what generated code is usually for. Instead each key is turned into *lanes* of
longs: a NULL flag, the low bits, and for wide DECIMALs the rest. Text is first numbered by a table of its own, once for each
dictionary entry. Lanes are packed by their observed ranges, so a flag that is never set takes no bits and most composite keys
are one word. What remains is an index over words. This shape was reasoned; no column-wise table was built to compare with.

| Index | When | Measured | Forced to hash |
|---|---|---|---|
| Array | The range is at most 16 (groups) or 4 (joins) times the keys | join on 500,000 keys: 8.5 | 42 |
| | | 1M groups: 40 | 72 |
| | | 100 groups: 6.6 | 6.7 |
| Bitmap with ranks | Joins, up to 256 times the keys | one probe in 20 matches: 20 | 24 |
| Linear probing | Otherwise | | |

The bitmap's lead is within the noise, and was measured before the Bloom filter below. It stays because it is 5 MB there against
16 MB, and because sorted probes walk it in order, which was not measured. It is the first thing to drop if that does not show.

## The wrong guess: a pass without branches is not a prefetch
Java has no prefetch instruction. The first version looked at each row's first slot in a loop with no branch, expecting the
processor to overlap the misses, and settled collisions in a second pass. It lost to DuckDB on most large tables. Huge pages
changed little (219 to 181 for a million sparse groups). Bare loops over random elements showed why:

| Array | Only load | Load, compare, store; no branch | One after the other |
|---|---|---|---|
| 1 MB | 0.8 | 2.7 | 3.0 |
| 8 MB | 4.2 | 34.3 | 7.3 |
| 64 MB | 8.2 | 37.2 | 12.8 |

A dozen instructions that wait for a load are enough to stop the run-ahead. So `CachePrefetcher` does nothing but load, and an ordinary
probing loop follows, which is also less code. Accumulators do the same for their states, and strings for slot, offset and bytes.

| | First version | With `CachePrefetcher` |
|---|---|---|
| 1M dense groups | 98 | 49 |
| 1M sparse groups | 195 | 111 |
| 100,000 text groups | 289 | 68 |
| Join on 500,000 sparse keys | 93 | 43 |

Probes that mostly miss were still behind DuckDB, 57 against 22: linear probing mispredicts on a miss. A one-word Bloom filter,
used only while the last batch mostly missed, took two runs from 51 and 43 to 14 and 19.

## Against DuckDB 2.0
`bench kernels AggregateBenchmark JoinBenchmark`: 4M rows in memory, one thread each, one run with JMH errors of 15% to over 100%.
DuckDB scans its own tables and also takes the maximum of each result column; we read ready batches and only compute the columns.
That favours us by a few ns. Its SUM of DOUBLE is the inexact one.

| COUNT and two SUMs by | Stowage | DuckDB | Join with 500,000 rows on | Stowage | DuckDB |
|---|---|---|---|---|---|
| 100 dense keys | 6.5 | 10 | dense keys | 7.2 | 11 |
| 1M dense keys | 39 | 69 | thin keys, 5% match | 10 | 19 |
| 10,000 sparse keys | 11 | 14 | sparse keys | 32 | 68 |
| 1M sparse keys | 78 | 94 | sparse keys, 5% match | 18 | 23 |
| two keys in one word | 45 | 55 | repeated keys | 40 | 139 |
| two keys in two words | 61 | 60 | text | 126 | 209 |
| 100,000 strings | 86 | 102 | **sorted, many to one** | **6.4** | 42 |
| **sorted, 4 rows a group** | **11** | 53 | **sorted, one to many** | **11** | 57 |

So hashing is level with DuckDB, and order is worth 5 to 6 times. A run before the last two changes had DuckDB ahead on text
(75 against 130, and 111 against 146), so do not read a win into those rows.

## Joins beyond memory (reasoned, and tested for correctness only)
Hash and merge join differ only in how they find a probe row's candidates; `JoinOutputProducer` does the rest for all six kinds. A build side
that does not fit is split 32 ways, and again while that at least halves a part. What does not shrink is a hot key, and is joined
in portions that each fit the hash table. A merge join hands such a key to the same code. To keep the probe's order, rows are
numbered and the output sorted: merging the parts' outputs would be cheaper, but would hold a file open for every part. No part
stays in memory while the others spill, so a build side just over the limit pays for writing all of both inputs.

## Can the tests fail?
Of eight faults planted by hand, the random tests let four through: a semi join that gave up on a row at a batch's end, segments
reordered after a spill, and two broken bounds in the partial aggregate. All need thousands of rows in a particular shape. With
three directed tests added, all eight fail.
