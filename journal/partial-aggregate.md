# The partial aggregate's byte rule

Promise 4 allows a partial aggregate no moment at which its output outweighs its input. A state is often heavier than a row: for
`SUM(double), COUNT(*)` by a BIGINT, a row weighs 17 bytes and a state 31 or more. And a row that has gone into a state cannot be
taken out again.

## Options
Output weight over input weight for that aggregate, on 4.1M rows with ample memory.

| Keys | Always aggregate | The lighter of each 65,536 rows | Trials |
|---|---|---|---|
| 100, uniform | 0.0001 | 0.0035 | 0.0001 |
| 10,000 | 0.006 | 0.35 | 0.006 |
| 100,000 | 0.056 | 1.00 | 0.056 |
| 250,000 | 0.14 | 1.00 | 0.14 |
| 1M | 0.53 | 1.00 | **1.00** |
| Zipf over 10M | 0.49 | 0.96 | 0.49 |
| All distinct | **1.82** | 1.00 | 1.00 |
| 100 keys for a tenth of the rows, then distinct | **1.65** | 0.90 | 0.94 |

Always aggregating breaks the promise. The last line shows that an early look at the data does not mend it: a rule that judged by
the first rows would aggregate all of these. Holding a fixed stretch of rows and sending the lighter form is safe, but gains nothing
once the keys outnumber the stretch.

A **trial** holds its rows only until its states are ahead by more than the next batch could cost at the very worst: every row a
new group, every string a new maximum, every double stretching an exact sum to its full length. Then it drops the rows, and takes
each further batch only if the same test holds; otherwise it sends its states and a new trial starts. A trial that never gets that
far ahead weighs its real states against the rows it still has. So the bound may be crude, since it decides only how long rows are
held.

## What it costs
- A trial gives up after 65,536 rows if nine in ten made a new group, and at a million rows in any case. That misses the halving
  to be had from a million uniform keys. Finding it would mean holding and hashing far more rows on input that is truly distinct,
  and hashing them costs 39 to 78 ns a row, against 6 to 9 for giving up (`AggregateBenchmark.partial`).
- After a failed trial, eight times as many rows pass untouched, doubling to 128 times.
- A trial that is ahead spends its lead on distinct keys before it stops: 0.94 against 0.90 above.
- Savings are not carried from one trial to the next, although the promise would allow it: they would only be spent on states that
  are heavier than their rows.
- Weighing the input adds about 2.5 ns a row when there are 100 groups (9.2 against 6.7).
