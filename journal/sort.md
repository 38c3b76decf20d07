# Sorting and merging

**In short.** Only the bits that vary in the keys are packed and radix-sorted, and merging uses the same sort.

## The problem
Where a layout does not help, sorting decides the job, and DuckDB is the system to beat. Keys are of any types, there may be
several, and no code is generated for them.

Figures are nanoseconds per row on one core: `SortBenchmark`, 2M rows of five columns, every column gathered. The machine was shared
and busy, and repeats of one benchmark differed by up to a factor of two. Each table comes from runs made side by side.

## In memory
| Keys | Merge sort of 64-bit prefixes, comparing on ties | Packed bits, `Arrays.sort` | Packed bits, radix | DuckDB 2.0, one thread |
|---|---|---|---|---|
| BIGINT, ten rows to a value | 344 | 76 | 64 | 134 |
| BIGINT and TIMESTAMP | 620 | 97 | 108 | 161 |
| DOUBLE | 193 | 76 | 77 | 187 |
| TEXT with seven bytes in common | 1,079 | 134 | 114 | 290 |

DuckDB's figures are `EXPLAIN ANALYZE` over a table in memory with the same distributions; its scan is 7 of them.

A fixed prefix fails exactly where jobs sort: on a key that repeats, and on text that starts alike. So only the bits that vary are
packed, from as many keys as fit, above the row's number in one word, and ties are packed again from the digits left.

The JDK's sort tied with the radix sort, which came as a surprise and nearly deleted it. But the JDK uses AVX-512 here. With
`-XX:UseAVX=2`, as on many servers, the first three rows were 107, 169 and 159 for the JDK and 43, 51 and 52 for radix, which stays.

With a tenth of the memory that the rows take, the two-key sort costs 320 to 460. That has not been profiled.
With ten rows to a presorted segment it costs 36 to 48: segments inside a batch are sorted in place by the same code.

## Merging
A round takes from each run its rows up to the earliest end of any current batch. To order those rows:

| Runs | A heap of comparators | The radix sort again |
|---|---|---|
| 2 | 27 | 29 |
| 32 | 111 | 42 |

Sorting what is already sorted looks wasteful, but is no slower for two runs, and needs no second algorithm. If only one run has
rows in a round its batch is passed on untouched: 32 runs that do not overlap merge at under 1 ns a row.

Each round finishes one batch and visits every run. For the hundreds of tiny runs of an exchange that is quadratic, so a run that
proves to be one short batch sets no bound. This was reasoned, not measured.

## The first rows
The first 100 by a DOUBLE cost 6 (DuckDB: 9): once there are enough candidates, a prefix comparison rejects most rows.

The first three of each group are found without sorting, from the least prefixes that each group has seen: 12 for 500 groups, and
33 for groups of ten rows. Candidates are buffered and filtered again, because "the latest three" over rows that arrive in time
order would otherwise all pass. Rows that tie in the first key's prefix are never dropped, so text that starts alike gains
nothing.
