# NUMERIC in vectors, keys and files

## The problem
A DECIMAL's scale belonged to its type, so a vector held only unscaled values, and two columns hashed alike only if their scales were equal.
A computed column was stored with 16 places. A table of sums took 4 times the bytes of a declared one, `sum(p*k)` over it took 13 times the
processor time, and a key made by `max()` lost its layout. [The binder's side](numeric-arithmetic.md) now gives each value PostgreSQL's scale.
This entry is about carrying such values without slowing the usual column, which has one scale and fits 64 bits.

## The vector
`NumericVector` has unscaled values of 64 or 128 bits and one scale. It adds a byte of scale for each row where rows differ, and an object for
each *exceptional* row: NaN, an infinity, more than 128 bits, or more than 127 places. Every NUMERIC has this vector, declared or not, so nothing
needs a type to read it. BigDecimals throughout were the alternative. In a prototype they took 13 ns to add and 14 to multiply, against 2.0.

Operators unwrap a vector of one scale and run their loops for integers. The rest is reasoned:

| Part | With many scales | Why not otherwise |
|---|---|---|
| Hash tables | A key is written at the scale of the table's first key if it can be, and else without its trailing zeros | Stripping zeros always would cost the usual column a division for each row |
| Groups, MIN, MAX | Show the most places among equal values | The first row's scale would depend on the order of rows, so a repeated task could give other rows |
| SUM | One integer sum for each of up to 8 scales, joined in the result | One sum with a scale would need a multiplication and an overflow check for each row |
| Sorting | A batch is brought to its largest scale, or to strings of bytes if that overflows. Across batches, a prefix is a decimal float of 16 digits. | A double as the prefix can differ for 1.5 and 1.500..., unless it is rounded correctly, which is slow |
| The byte measure | 8 bytes for each long that the value itself needs | A measure of the vector's form would depend on batching. A flat 16 would double a computed column, and count 2,000 digits as nothing. |

## The hash
The word of a NUMERIC is its value modulo 2^61 - 1. Ten has an inverse there, so one multiplication gives 1.5 and 1.50 the same word.

We first thought of arithmetic modulo 2^64: shift out the twos, multiply by the inverse of the fives, and rotate. It is a few instructions
shorter. But it sees only the low 64 bits of the odd part, so IPv6 addresses that all end in `::1` would share one word. We did not build it.

Stored tables hash the unscaled value, and so do Iceberg's buckets. No new version number was needed for that. A stored routing already
has the key type DECIMAL(38,s), which now means "hash the unscaled value at scale s", and a new one has the plain NUMERIC. So they are unequal,
old metadata and file stamps read unchanged, and tables with other keys stay co-partitioned with new ones, which a version 2 of the whole hash
would have ended. The old routing takes any NUMERIC, so a join of an old table with a new one moves only one side.
Range tables are placed by a hash of their bounds, which had to stay the old one too (`KeyHash.ofWritten`).

## Stored files
A plain NUMERIC column is a Parquet DECIMAL(18,s) with the scale of its first page. A page that does not fit has an encoding of our own,
and Parquet's footer then leaves that column out. Our reader never used the footer, and other readers see the remaining columns.

| Option, reasoned | Why not |
|---|---|
| End the file and start one with a wider form, as timestamps do | `coalesce(sum(x), 0)` has two scales, so the slow form would be common |
| A BYTE_ARRAY of scale and digits | A byte of scale and a length for each value of about 20 bits, and as opaque to other readers |
| All values at the largest scale, with the shown scales on the side | That scale is not known when the file starts, and reading needs a division |

We expected the night's copies to shrink below those of 9b87dbd5 at once. They did not, because averages now have 16 to 20 digits. Listing a
page's repeated values once made up for that. Storing a quotient as a fraction would save more, but needs Euclid's algorithm for each value.

| Build | Copies, MB |
|---|---|
| 9b87dbd5 | 372.6 |
| cbe1aa43 | 400.0 |
| Own scales | 375.5 |
| And repeated values listed once | 371.3 |

## Files for other systems
Readers such as DuckDB take a folder's types from one file, so all files of a write need one scale, and each task sees only its own rows.
The write's input is therefore materialized in place, its tasks report their scales, and then the files are written. No row crosses the network
for that. Running the query twice would have doubled its cost, and deriving the scale from the plan fails for quotients and for stored columns.
A new Iceberg column gets at least 20 places, because its later rows are unknown, and refuses what it would have to round.

## Measurements
The machine had 32 cores and a load of 30 to 100, so these are processor times of builds that ran in turn. Figures for queries are the workers'
milliseconds without the JIT compiler's threads: medians of five rounds, with their ranges, on three workers of one core.

Six million sums of NUMERIC(12,2), stored with a cast to NUMERIC(14,2) and without:

| | Declared | Computed | Ratio |
|---|---|---|---|
| Bytes | 31,389,497 | 31,360,694 | 1.00 |
| CREATE TABLE AS | 777 (733-873) | 823 (763-897) | 1.06 |
| `sum(p*k)` | 54 (53-56) | 54 (52-56) | 0.98 |
| `sum(p/k)` | 430 (404-454) | 430 (410-464) | 1.00 |
| Filter and `max` | 42 (42-42) | 42 (40-44) | 1.00 |
| GROUP BY | 37 (33-40) | 37 (32-39) | 1.00 |
| Join | 78 (76-82) | 72 (70-88) | 0.92 |

Twelve million rows of NUMERIC(12,2), without second layouts:

| | cbe1aa43 | Now | Ratio |
|---|---|---|---|
| Filter and sum | 99 (93-106) | 107 (104-114) | 1.08 |
| Sum of products | 81 (77-83) | 83 (79-85) | 1.03 |
| GROUP BY | 117 (113-123) | 118 (115-120) | 1.01 |
| Join | 138 (120-148) | 132 (128-148) | 0.96 |
| Top 10 | 53 (51-55) | 54 (53-57) | 1.03 |
| Write by hash | 1,360 (650-1,395) | 1,195 (640-1,480) | 0.88 |
| Write in order | 855 (690-910) | 835 (790-960) | 0.98 |

An earlier run, in which second layouts were allowed, had 0.84 to 0.97 for the five queries, but 1.22 and 1.53 for the writes. Range routing then
computed the decimal prefix of every row. It now brings its bounds to the vector's scale instead, and the hash lost a few instructions.
The two changes were not measured apart, nor again with second layouts.

    ./stowage bench night --scale 1 --jobs 120 --seed 421 --workers 4 --worker-cores 2 --worker-memory 2g --layout-budget 0

Every answer was right. All nodes together took 42.3, 39.6 and 39.7 s at e294bf49, and 36.3, 42.6 and 39.6 s at cbe1aa43, which this method cannot
tell apart. That build has other changes too, such as the scheduler. Without its warm-start training it took 47 to 49 s, which we first took for a loss.

## What is left
- `UnscaledRegister` and the kernels' `DecimalRegister` both move a decimal point in 128 bits, and could be one class.
- Run-time join filters do not observe NUMERIC keys, as before.
- A page with an exceptional row has no minimum or maximum, so it is never skipped.
