# One encoding for tables, spills and the wire

**In short.** One kind of page, with four levels of effort, replaces Parquet for stored tables and the separate codec of blocks. Freight tables take 59% of their former bytes,
and outputs 42 to 57% when the link is the limit. Scans gained half again, and writes nothing: both were still far from their floors, and [a later entry](scans-and-writes.md) changes the frames and the NULLs. [The format](../docs/file-format.md) has its own page.

## The problem
With enough jobs waiting, capped links were 85% full, so only fewer bytes give more jobs. Of a round's 225 MB, 152 were copies of outputs and 60 exchanges.
Tables and blocks had separate encoders, of about 1,200 lines each. A hard disk cost 3.5 times the time while it moved a quarter of what it could, in requests of about 160 KB.

zstd over those files reached only 83 to 87% on freight. Keeping Parquet on disk and recoding it for the wire would save the same bytes on links, but nothing on disks, and would cost a third encoder.
Nobody else could read our files correctly anyway, because of deletion vectors and narrowed columns.

A throwaway program that tried every choice said what each idea is worth. Each line includes those above it, in percent of the Parquet files.

| | Freight outputs | Outputs of public flight data | ns a value |
|---|---|---|---|
| Frames of reference, differences, text dictionaries | 94 | 103 | 13 |
| Common divisors, and DOUBLEs as decimals | 79 | 68 | 14 |
| Dictionaries and runs for numbers | 68 | 51 | 63 |
| Entropy coding | 57 | 42 | 102 |
| Prediction from another column | 55 | 35 | 161 |

## What was built
One worker's Parquet files were read, written again by `TableWriter`, and compared by checksum. Sizes are whole files, in percent of those files, which cbe1aa43 wrote unless another build is named.
Freight is scale 1 with seed 421, and the encoder's thresholds were chosen on it. The flights, bird strikes and ZIP codes are from vega-datasets, and were not tuned on.

| | FAST | STANDARD | ENTROPY | PREDICTED |
|---|---|---|---|---|
| Freight tables | 65 | **59** | 53 | 45 |
| TPC-H tables | 94 | **74** | 71 | 66 |
| Public tables (7b34d893) | 69 | **62** | 56 | 56 |
| Freight outputs | 73 | 64 | 58 | **56** |
| Half of them with the new NUMERIC (7b34d893) | 82 | 68 | 58 | **57** |
| Outputs of the flights (7b34d893) | 70 | 55 | 48 | **42** |

Times are ns of one thread for a value, with statistics, checksums and a file in memory. They are the least of 8 to 25 passes on a shared machine, where equal runs differed by a third.

| | Parquet (7b34d893) | STANDARD | ENTROPY | PREDICTED |
|---|---|---|---|---|
| Freight tables: write; read | 6.6; 2.05 | 6.5; 1.37 | 16; 5.5 | 19; 7.2 |
| TPC-H with its comments: write; read | 13.4; 2.8 | 16.0; 4.2 | 23; 6.9 | 28; 8.5 |

In a real cluster of four workers with computed copies off, the copies of 40 jobs (scale 1, seed 7) took 96.5 MB on free links and 80.4 MB on links of 8 Mbit/s, with equal checksums. That is one run each.

| Decision | Why, and what it gave by itself |
|---|---|
| All numbers become 32-bit codes, and wider ones two lists of them | Frames and the entropy coder exist once, and decode into [coded vectors](packed-rows.md). |
| Transform and width come from 144 sampled codes | The same bytes on freight outputs as trying everything. 192 codes instead of 120 saved 0.6%. |
| Exceptions in frames | The plan had none. Skewed columns lose 2 to 4 of 16 to 20 bits, which is most of the step from FAST to STANDARD. Charging each two bits for its decoding costs 1% of the bytes. |
| Corrections instead of exceptions for DOUBLEs and quotients | NaN, -0.0 and sums of decimals need no case of their own. Coordinates went from 64 bits to 22. |
| Quotients as fractions | Averages took 64 bits whatever the level. Outputs fell from 60.2% to 56.7%. |
| Frames interleaved in 256 lanes | Unpacking 0.52 to 0.13 ns a code, from 27% of a scan to 12%. Under C1, which only workers below 512 MB use, it is 1.8 ns instead of 0.6. |
| NULLs as runs | Reading 1.54 to 1.37 ns. |
| zstd for the text of tables | TPC-H would stay near 90% with LZ4 (calculated). It is why a scan of every TPC-H column is slower than before. |
| Prediction by "the last value with this key" | A vehicle beside its trip takes 0.7 bits instead of 10.8. A source is never predicted itself, so a scan reads at most one more column for each. |
| Row groups of a million rows, split among tasks by pages | The plan had a column's pages of many row groups together. One large group is the same on disk, with one level fewer. |
| Pages end by their values, never with a batch | [Computed copies](computed-copies.md) need only each row group's size and level. |

## Wrong guesses
- We expected scalar unpacking to take a cycle a value. It took two, and the first version read no faster than Parquet.
- C2 vectorizes a loop from `byte[]` to `int[]`, but not one between two `int[]` at different offsets, which might overlap. That one was slower than scalar code.
- We expected sampling to make writes three times as fast. Their profile is now flat, with nothing above 8%: the file, dictionaries of numbers, the sketch, the sample and exceptions.

## What is left
A fifth of a scan is copying from the page cache, twice, and a quarter is exceptions and sums of differences, which are scalar. Free text wants a table of symbols, such as FSST, instead of zstd.
A flight's distance follows from two other columns, and takes a third of that table. Prediction from one cannot see that.

## Other ways to save copies
| Option | Gain by itself, calculated | Verdict |
|---|---|---|
| **[The other holders compute their copies](computed-copies.md)** | 1.70 | Chosen. It leaves three equal, synced files. |
| Two copies and lineage | 1.56 | Two losses would mean recomputing, from inputs that must be kept. |
| Stripes with parity | 1.37 | No second machine has the rows, so co-location is lost. |
| References to the input's columns | At most 1.36 | It pins the inputs, for the same bytes. |
