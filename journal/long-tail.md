# The long tail of the engine's profile

**In short.** A dozen small changes save 6% of the workers' time on TPC-DS, and 2 to 7% on the night. The largest only undoes a loss: folds hashed sorted input that they could not shrink.
The goal of 1.35 times on large jobs was missed. No loop has much over 4% of either profile.

## How it was measured
Two workers of four cores ran the night at scale 10 (40 jobs, seed 421) and TPC-DS at scale 2, without an ahead-of-time cache, on a shared machine with a load of 30 to 130.
Two warm clusters took turns at each job, and one such comparison varies by about 3%. So single changes were judged by their share of async-profiler's samples, beside that of decoding, which did not change.

At the start the workers took 1.00 and 0.97 of the time of 04b6a0b5 on the night, although [the five kernels](five-kernels.md) were in. Three jobs had become slower:
`trip_loads` (1,880 to 2,796 ms), `customer_billing` (273 to 512) and `daily_cash` (138 to 292). All three had gained [folds](folded-joins.md) that removed at most 4% of their rows.

## Where the time goes now
The workers' time without their compilers. Floors are judgements: a few cycles for each value and pass, and the bandwidth of memory. They assume an idle machine, so the gaps are overstated.

| Phase | Night, ms a job | Floor | TPC-DS, % |
|---|---|---|---|
| Reading and page checksums | 24 | 15 | 7.0 |
| Decoding | 50 | 23 | 8.2 |
| Filters and other scan work | 27 | 11 | 9.9 |
| Expressions | 19 | 7 | 3.4 |
| Hash joins | 51 | 22 | 9.1 |
| Merge joins | 23 | 10 | 1.0 |
| Hash and partial aggregates | 45 | 19 | 17.7 |
| Stream aggregates, finding runs | 57 | 16 | 3.4 |
| Sorts and merges | 26 | 10 | 0.3 |
| Windows, top-N | 30 | 12 | 0.4 |
| Exchanges: packing 51, unpacking 23, fingerprints 23, serving 18 | 115 | 30 | 9.1 |
| Output checksum, metering, folds, coalescing | 60 | 8 | 9.1 |
| Encoding | 42 | 16 | 0.5 |
| Write checks and statistics | 28 | 9 | 0.5 |
| Files and copies | 44 | 16 | 4.5 |
| Calls and task setup | 91 | 20 | 13.1 |
| Collector | 29 | 8 | 2.9 |
| **All** | **761** | **252** | |

## What each change gained
| Share of the workers' samples, in percent | Night | TPC-DS |
|---|---|---|
| A fold of sorted input pauses too, and a sample of 128 rows a batch finds busy keys meanwhile | 2.7 to 0.6 | 1.8 to 2.0 |
| Expressions and aggregates skip a column that is all NULL, as most folds' counts are (the share of COALESCE) | 0.7 to 0.3 | 1.0 to 0.2 |
| A sum of mixed scales has one state, and small terms skip the test for wrapping around | 1.2 to 1.1 | 5.9 to 3.4 |
| Wide NUMERICs are packed without a call for each row | 0.5 to 0.6 | 1.4 to 0.8 |
| A build side's text is weighed by one array of bytes, and quotients without a branch | 1.2 to 1.2 | 3.6 to 2.2 |
| Fingerprints reuse the hashes of their sample | 3.9 to 3.5 | |
| A probe strikes NULL keys only if its table has some | | 0.5 to 0 |
| A scan's selection alternates between two arrays | 0.2 to 0 | 0.4 to 0 |
| **Together, new over old, in turns** | **0.985; 0.929** | **0.940; 0.940** |

These were timed alone, old and new in turns:

| Change | Before | After |
|---|---|---|
| The entropy encoder multiplies by reciprocals and looks up coarse symbols; pages of 4,096 and of 512 values. It had 7% of 130 workers' time on full links. | 30; 63 ns a value | 24; 45 |
| Virtual threads share their spare arrays. One thread encodes 500 values, which includes the change above. | 60 to 70 µs | 43 |
| Short texts are masked by a table | 2.5; 2.9 ns a word | 1.9; 2.4 |
| A regular expression's groups end where its shape says (`EvidentDivision`) | 1,237 ns a row | 619 |

## What failed
| Tried | Result |
|---|---|
| Finding a fold's busy keys by long runs of the sort key | Given up before it ran: a table sorted by day or by customer has long runs and no repeated row. |
| Entropy decoding in one loop, or with the meaning in the slot | Between 28% slower and 35% faster, and then within a tenth. |
| Not measuring a vector whose frame fits the page's layout | 0.37% to 0.30%, and nothing on TPC-DS |
| Pages of 1 MB for 4 | Not told from the noise: phases that it cannot affect moved as much. |
| Dividing a regular expression's match by the next character; two digits of `to_char` at once | 6%; 0 to 4% |
| In workers of 560 MB, where the collector has a fifth of the time: G1; no unloading of classes | The collector took 10 to 20% less than in the other worker, and the whole worker 10% more; no change |

**The Vector API** was timed alone, on AVX-512. It was left out: with an incubator module the JVM links no class ahead of time, and only the filter gains, which is about 2% of a profile.

| ns a row: scalar, and with vectors | Optimized | The first 10 million rows | Quick compiler only |
|---|---|---|---|
| Listing the rows in a range | 0.64; 0.14 | 8; 19 | 9; 224 |
| Gathering | 0.45; 0.83 | 2; 13 | 2; 125 |
| Running totals | 0.46; 0.33 | 4; 35 | 2; 582 |

## Not built
These gains are estimates from the profiles.

| | At most | Why not |
|---|---|---|
| A group-join operator | 1.3% of the night for `settlements`, and perhaps 3% in all | A merge join's repeated columns are already never gathered, and its output must still be weighed. |
| Senders that pack by a sorted probe's ranges | 1.2% | The ranges are known only once the rows have arrived. |
| One hash of a text key for routing and for the output's checksum | 0.6% | It ties the checksum to the planned exchange. |
| Mapping files in place of reading them | 3% of TPC-DS | A page fault on a hung disk would stop every safepoint. |

## Families of functions
Of the lines of `bench features` at two million rows, on cold workers, 26 took over twice DuckDB's time. The worst was a field of a Parquet struct (16 times), which [needs typed fields in the planner](nested-data.md).
Exact roots and logarithms (9 to 12) are computed as DOUBLEs by DuckDB, and `corr` and `stddev` (5 to 6) are exact here. Medians (5.5) sort all rows. Three DISTINCTs (5.2) are aggregated first, which removes nothing.
Reordering groups by a regular expression (4.8) was the worst kernel, and now takes half the time. JSON lines (4.8) and `to_timestamp` (3.7) are next.
