# Fingerprints first

**Decision.** If an exchange feeds an aggregate whose groups of one row are dropped, the receiver first fetches a short hash of every key, and then only the rows whose hashes repeat.

## The problem
`GROUP BY barcode HAVING count(*) > 1` was over a quarter of the night's exchanged bytes, and all but 1.5% of its rows were dropped on arrival. No coding helps, since a barcode has 56 random bits.
The same query is dbt's test that a column is unique.

## Options
Bits for each row, calculated for 16 and for 600 senders. A row takes 86.

| | 16 | 600 | |
|---|---|---|---|
| A rule of the optimizer: group the hashes, broadcast those that repeat, and semi-join | 26 | 250 | Not built. It scans twice, needs two more stages, and makes the naive plan larger too. |
| **Each receiver asks its senders** | 16 | 22 | Built. The plan, the stages and the byte bound's accounts do not change. |

A receiver of n rows draws fingerprints from 64 n numbers. Each sender sorts its own, so one takes log2(64 e x senders) bits as a difference, through the ordinary page codec.
The receiver returns the fingerprints that it wants. Their ranks would be 0.4 bits a row shorter, but the sender would have to keep or repeat its sort.
Senders keep nothing between requests, and a task that is run again starts afresh, so it never mixes selections from two versions of a recomputed output.
A partial aggregate's state may stand for several rows, and is always fetched. So nothing is saved where a few frequent keys let it make states of single rows too.

**A sample decides.** Estimates cannot tell `reused_barcodes` from `lane_performance`, which has the same HAVING and few groups of one row. So the receiver first asks all senders for the least thousand fingerprints,
which shows every row of those keys. If the saving does not seem to exceed 60%, it downloads as usual, and has lost under 1% of the bytes (`RepeatedKeysTest`).
`shuffled_bytes` still counts the exchange in full, as it does when a reader stops early, and `wire_bytes` counts what travelled, fingerprints included.

## What it gains by itself
| `reused_barcodes`, MB across links | Before | After |
|---|---|---|
| Two jobs at scale 2, 8 workers at 12 Mbit/s | 62.7 | 12.3 |
| One job at scale 150, 12 machines at 100 Mbit/s | 2,374 | 497 |

In the first of these runs, background jobs also fell from 117 to 23 MB. A second layout's evidence is the rows that an exchange returned, so we take it that one by barcode no longer seemed to pay.

**A wrong guess:** that `Arrays.sort` and a binary search would be cheap beside the aggregate that they spare. The job's processor time rose from 2.0 to 3.6 s.
Senders now use a radix sort and unpack only the keys, and the receiver walks all lists through two bitmaps that fit its cache.
Two jobs at scale 5 then took 2.7 and 3.3 s of the workers' time, against 2.9 and 2.8 s without fingerprints, alternating on a busy machine. That is level within the noise, so free links use them too.

**Hashing once.** A sender unpacked all rows and hashed their keys again for the second question. It now keeps the first question's hashes for rows in memory, and unpacks only the wanted rows.
In profiles of that job at scale 5, measured against the time of its first stage, the second answer fell from 0.44 to 0.22. The job's whole time did not show it, at a load of 160: 1.72 and 2.07 s before, 1.81 and 1.98 after.

## Not built
- **Filters across the exchanges of joins.** The same requests could carry them, and would scale to 600 workers. But a fingerprint takes 12 to 17 bits and these rows 40 to 60, so a join gains only if most rows lack a partner.
  The night has about 2% to save there, by calculation. Where the other side is small, [a semi join](transformation-rules.md) does this already.
- **Pulling from each sender as it ends.** On the scoreboard's capped links the links carry 84% of their rate while jobs run, so at most a fifth is left, and widths, splits and hot keys could no longer be chosen from measurements.
