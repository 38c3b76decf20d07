# The partial aggregate's byte rule

**In short.** A partial aggregate sends states only while they are provably smaller than the rows that they replace.

A job may never shuffle more than its naive plan ([promise 4](../docs/guarantees.md#the-promises)), so at no moment may a partial
aggregate's output be larger than its input so far. An aggregation state is often larger than a row: for `SUM(double), COUNT(*)`
by a BIGINT, a row weighs 17 bytes and a state 31 or more. And a row that has gone into a state cannot be taken out again.

## Options
Output bytes over input bytes for that aggregate, on 4.1M rows with ample memory.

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

Always aggregating breaks the promise. The last line shows that an early look at the data does not help: a rule that judged by the
first rows would aggregate all of these. Buffering a fixed number of rows and sending the smaller form is safe, but gains nothing
once the keys outnumber the buffered rows.

The chosen method works in **trials**. A trial aggregates rows and also keeps them, but only until its states have saved more
bytes than the next batch could add in the worst case: every row a new group, every string a new maximum, every double stretching
an exact sum to its full length. Then it drops the rows, and takes each further batch only if the same test holds; otherwise it
sends its states and a new trial starts. A trial that never saves that much compares the real size of its states with the rows
that it still has, and sends the smaller. So the bound may be crude, since it decides only how long rows are held.

## What it costs
- A trial gives up after 65,536 rows if nine in ten made a new group, and at a million rows in any case. That misses the halving
  to be had from a million uniform keys. Finding it would mean holding and hashing far more rows on input that is truly distinct,
  and hashing them costs 39 to 78 ns a row, against 6 to 9 for giving up (`AggregateBenchmark.partial`).
- After a failed trial, eight times as many rows pass untouched, doubling to 128 times.
- A trial that has saved bytes spends the saving on distinct keys before it stops: 0.94 against 0.90 above.
- Savings are not carried from one trial to the next, although the promise would allow it: they would only be spent on states that
  are heavier than their rows.
- Weighing the input adds about 2.5 ns a row when there are 100 groups (9.2 against 6.7).
