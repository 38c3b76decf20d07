# Keys go first

## The problem
TPC-DS 16 measured 4,878 rows on one side of a semi join, and then moved 2.9 million to meet them. A few lost parcels made all two million move by barcode.
The side that a semi, anti or outer join keeps cannot be broadcast. `ReduceBySemiJoin` takes keys only from a second scan of one table, so it misses a partner that joins have made small.

## Options
| Option | Outcome |
|---|---|
| Add a semi join when the job is planned again | Tried as a prototype, which left 0.79 of held-out TPC-DS's bytes. The search may repartition that join, which nothing would pay for, and the large input was written out before it was filtered. |
| Receivers ask by fingerprints | Not built. It costs about 22 bits for each row on any cluster, so it saves at most three quarters of a narrow input, and none of the time. |
| Broadcast a Bloom filter | Not built. It would be about five times smaller than exact keys, but needs an operator, a message and a rule for the checker of its own. |
| Launch the input's stage with a semi join on top | Built. The keys are an ordinary broadcast, so retries, relays and the accounts need nothing new, and the join's run-time filter reaches the scan. |

**The invariant:** the filter has the join's own keys, and stands only on a side whose unmatched rows the join drops. It earns nothing, and its broadcast is paid from what the job has already saved.
If that is too little, nothing has moved, and the stage runs as planned. `KeysFirstTest` and the layout fuzzer force it, and compare rows and bytes with the naive plan's.

## What it gains by itself
MB shuffled, with those on the wire in brackets, on eight workers. The last column is calculated, with the measured keys sent 600 times and the rest of the plan unchanged.

| | Before | After | Keys | At 600 workers |
|---|---|---|---|---|
| TPC-DS 16, scale 2 | 51.7 (13.3) | 3.3 (1.5) | 0.044 | 29 |
| TPC-DS 94 | 25.8 (7.3) | 1.4 (0.5) | 0.002 | 2.8 |
| TPC-DS 69 | 3.0 (1.0) | 2.2 (1.0) | 0.011 | Not tried |
| Lost parcels' barcodes | 54.1 (24.2) | 0.24 (0.12) | 0.034 | 20 |
| All 45 held-out TPC-DS queries | 226 (74.3) | 154 (57.7) | | |

No other query of TPC-DS, and none of TPC-H, was filtered.

**A wrong guess:** that the keys should cost at most an eighth of the input. At 600 workers that would have refused all but query 94.
The rule now asks for a net saving of a third, and estimates the rows that are kept from the table's distinct keys.

**What failed:** a partner that was a union was run alone, with the exchanges below it that belong to the join. The checker or the budget then stopped the job, in three of about 2,500 fuzzed ones. Such a partner is no longer measured.

## What it misses
A job that has saved nothing yet cannot pay for the keys. Repeated keys are sent as often as the partner has them.
A plan that `ReduceBySemiJoin` has already filtered by a coarser set of keys is left with an input too small to be filtered again.
